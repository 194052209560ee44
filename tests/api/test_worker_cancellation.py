"""A cancelled caller of FairWorker leaves no job and no unretrieved exception."""

import asyncio
import gc
from unittest.mock import Mock

from orbitmesh.api.http.fair_sharing import FairWorker


def test_cancelled_jobs_leave_the_queue_and_log_no_error():
    queued_function, exception_handler = Mock(side_effect=ValueError), Mock()

    async def cancel_jobs():
        asyncio.get_running_loop().set_exception_handler(exception_handler)
        worker = FairWorker()
        tasks = [
            asyncio.create_task(worker.run_function("client", function))
            for function in (lambda: int("started"), queued_function)
        ]
        await asyncio.sleep(0)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        assert await worker.run_function("client", int, "1") == 1

    asyncio.run(cancel_jobs())
    gc.collect()
    queued_function.assert_not_called()
    exception_handler.assert_not_called()
