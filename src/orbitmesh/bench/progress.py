"""The progress display of a run, on standard error."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn

LINE_INTERVAL_S = 20.0

ProgressCallback = Callable[[float, str], None]
"""Receives the emulated time since the run began, and a summary of the counters."""


@contextmanager
def show_progress(duration_s: float) -> Iterator[ProgressCallback]:
    """Draw a bar on a terminal, and otherwise print a line every LINE_INTERVAL_S."""
    console = Console(stderr=True)
    next_line_s = LINE_INTERVAL_S
    # A refresh thread would compete for the interpreter lock with the thread that times the tokens.
    progress = Progress(
        BarColumn(),
        TextColumn("{task.description}"),
        console=console,
        auto_refresh=False,
        transient=True,
        disable=not console.is_terminal,
    )
    task = progress.add_task("", total=duration_s)

    def update_progress(time_s: float, summary: str) -> None:
        nonlocal next_line_s
        description = f"{time_s:.0f} of {duration_s:.0f} s: {summary}"
        progress.update(task, completed=time_s, description=description, refresh=True)
        if not console.is_terminal and time_s >= next_line_s:
            next_line_s += LINE_INTERVAL_S
            console.print(description)

    with progress:
        yield update_progress
