"""Errors that the command line reports as one line."""


class UsageError(Exception):
    """A bad option, file or host setting. The message names the key, the value and the fix."""
