"""The load for which both layouts are planned."""

STREAMS_PER_SATELLITE = 0.32
"""The design load: decoding streams per satellite of the shell."""
MAX_BOARD_SHARE = 0.955
"""The share of a board's time up to which streams are admitted."""
