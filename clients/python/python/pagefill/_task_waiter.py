"""Awaits the native tasks of `pagefill.aio`, which run on a thread that never takes the GIL."""

import asyncio
import contextvars
from typing import Any
from weakref import WeakValueDictionary

from ._native import CompletionQueue, Task


class TaskWaiter:
    """Serves one event loop, whose reader keeps it alive until the loop is closed."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._queue = CompletionQueue()
        self._events: dict[int, asyncio.Event] = {}
        self._last_task_id = 0
        # The reader would otherwise retain the context variables of the first call.
        contextvars.Context().run(loop.add_reader, self._queue.fileno(), self._wake_callers)

    def _wake_callers(self) -> None:
        for task_id in self._queue.take_task_ids():
            if (event := self._events.get(task_id)) is not None:
                event.set()

    async def run_task(self, task: Task) -> Any:
        task_id = self._last_task_id = self._last_task_id + 1
        is_finished = self._events[task_id] = asyncio.Event()
        try:
            if not task.start(self._queue, task_id):
                await is_finished.wait()
        except BaseException:
            task.cancel()
            raise
        finally:
            del self._events[task_id]
        return task.take_result()


# A waiter refers to its loop, so no other loop has that id while the entry exists.
WAITERS_BY_LOOP_ID: WeakValueDictionary[int, TaskWaiter] = WeakValueDictionary()


def get_task_waiter() -> TaskWaiter:
    """Returns the waiter of the running event loop."""
    loop = asyncio.get_running_loop()
    if (waiter := WAITERS_BY_LOOP_ID.get(id(loop))) is None:
        waiter = WAITERS_BY_LOOP_ID[id(loop)] = TaskWaiter(loop)
    return waiter
