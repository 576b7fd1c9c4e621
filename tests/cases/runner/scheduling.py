"""Runs cases concurrently, as far as their declared resources fit in a budget."""

from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from typing import TypeVar

from runner.declarations import DeclaredCase

# A case uses the most CPU while its servers start, so starts are spread out.
START_INTERVAL_SECONDS = 0.2

T = TypeVar("T")


@dataclass(frozen=True)
class Budget:
    cores: float
    memory_gib: float

    def admits_cases(self, cases: list[DeclaredCase]) -> bool:
        """A single case always fits, so that one which exceeds the budget runs alone."""
        return len(cases) == 1 or (
            sum(case.resources.cores for case in cases) <= self.cores
            and sum(case.resources.memory_gib for case in cases) <= self.memory_gib
        )


def schedule_cases(cases: list[DeclaredCase], budget: Budget, execute: Callable[[DeclaredCase], T]) -> Iterator[T]:
    """Call `execute` for each case, and yield each result when it is ready.

    The longest case that fits starts first, so that the run does not end with a long case alone.
    """
    pending = sorted(cases, key=lambda case: (case.resources.seconds, case.resources.cores), reverse=True)
    running: dict[Future[T], DeclaredCase] = {}
    with ThreadPoolExecutor(max_workers=len(cases) or 1) as pool:
        while pending or running:
            admitted = next((case for case in pending if budget.admits_cases([*running.values(), case])), None)
            if admitted:
                pending.remove(admitted)
                running[pool.submit(execute, admitted)] = admitted
            completed, _ = wait(running, START_INTERVAL_SECONDS if admitted else None, FIRST_COMPLETED)
            for future in completed:
                del running[future]
                yield future.result()
