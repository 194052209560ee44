"""Overlaps the store's round trips for the pages of a file."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Callable, Coroutine, Iterable
from typing import Any, TypeVar

from orbitmesh.api.openai.choices import cancel_tasks

PIPELINE_DEPTH = 8

Item = TypeVar("Item")
Result = TypeVar("Result")


async def map_pipelined(
    function: Callable[[Item], Coroutine[Any, Any, Result]], items: Iterable[Item]
) -> AsyncGenerator[Result, None]:
    """Yield the results in order, while up to PIPELINE_DEPTH calls run. Closing cancels those."""
    tasks: deque[asyncio.Task[Result]] = deque()
    try:
        for item in items:
            tasks.append(asyncio.create_task(function(item)))
            if len(tasks) == PIPELINE_DEPTH:
                yield await tasks.popleft()
        while tasks:
            yield await tasks.popleft()
    finally:
        await cancel_tasks(tasks)
