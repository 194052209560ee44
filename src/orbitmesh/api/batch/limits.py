"""The limits of files and batches. Times are in wall-clock seconds."""

MAX_FILE_BYTES = 64 * 2**20
MAX_LINE_COUNT = 50_000
"""The lines of an input file that are not blank."""
MAX_NAME_LENGTH = 512
"""Of a filename and of a custom_id."""

MAX_STORED_BYTES = 2 * 2**30
"""The content of all files. One API key gets at most half."""
MAX_QUOTA_SHARE = 0.25
"""Of the store's quota. It replaces MAX_STORED_BYTES if that is more."""
RESERVED_BYTES_PER_LINE = 1024
"""A line without a result counts with this size, so that a batch can always stop with an error for each."""
MAX_FILE_COUNT = 8192
"""One API key gets at most half."""
MAX_UNFINISHED_BATCH_COUNT = 128
"""One API key gets at most half."""
MAX_RETAINED_BATCH_COUNT = 1000
"""Per API key."""

COMPLETION_WINDOW_S = 24 * 3600
MIN_RETENTION_S = 3600
MAX_RETENTION_S = 30 * 24 * 3600
"""Also the default."""
