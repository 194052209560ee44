"""A station's part in the bands: its generations, and the scheduler that places them."""
