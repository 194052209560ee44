"""Errors that the command line reports as one line."""


class UsageError(Exception):
    """A bad option, file or host setting. The message names the key, the value and the fix."""


class NumericRangeError(UsageError):
    """The model's activations overflowed. The arithmetic is exact, so every retry would overflow too."""

    def __init__(self, step_name: str) -> None:
        super().__init__(
            f"The model's {step_name} produced a value that is NaN, infinite or out of range; "
            "use another prompt, or check the checkpoint's weights."
        )
