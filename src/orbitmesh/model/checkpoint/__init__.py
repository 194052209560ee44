"""Reading, packing and identifying checkpoints, and the stand-in."""
