"""The drivers that run one node in its own process, in real time."""
