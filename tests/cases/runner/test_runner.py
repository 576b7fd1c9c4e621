"""Tests of the runner itself. From tests/cases: `python3 -m unittest runner.test_runner`."""

import tempfile
import threading
import time
import unittest
from pathlib import Path

from harness import Case, Resources, wait_until
from runner.declarations import DeclaredCase, read_cases
from runner.execution import Outcome, classify_outcome, execute_case
from runner.scheduling import Budget, schedule_cases


def is_process_running(process_id: str) -> bool:
    try:
        return Path(f"/proc/{process_id}/stat").read_text().split()[2] != "Z"
    except OSError:
        return False


class RunnerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.directory / "sql").mkdir()

    def write_script(self, source: str) -> None:
        (self.directory / "sql/example.py").write_text(source)

    def test_outcome_must_equal_declaration(self) -> None:
        fixed, unfixed = Case(), Case(expected_failure="got 3$")
        intermittent = Case(expected_failure="got 3$", intermittent="a race")
        for case, status, output, expected in [
            (fixed, 0, "PASS:", Outcome.PASSED),
            (fixed, 1, "BUG: got 3", Outcome.FAILED),
            (unfixed, 1, "log\nBUG: expected 2, got 3\n", Outcome.EXPECTED_FAILURE),
            (unfixed, 1, "BUG: got 4", Outcome.FAILED),
            (unfixed, 2, "BUG: got 3", Outcome.FAILED),
            (unfixed, 1, "ImportError: got 3", Outcome.FAILED),
            (unfixed, 0, "PASS:", Outcome.UNEXPECTED_PASS),
            (intermittent, 0, "PASS:", Outcome.INTERMITTENT_PASS),
            (intermittent, 1, "BUG: got 4", Outcome.FAILED),
        ]:
            with self.subTest(case=case, status=status, output=output):
                self.assertEqual(classify_outcome(case, status, output), expected)
        self.assertEqual({each for each in Outcome if each.is_failure}, {Outcome.FAILED, Outcome.UNEXPECTED_PASS})

    def test_script_without_declaration_is_refused(self) -> None:
        self.write_script("print('PASS:')")
        with self.assertRaisesRegex(ValueError, "example.py must define CASES"):
            read_cases(self.directory)

    def test_failed_case_keeps_its_logs_and_leaves_no_process(self) -> None:
        self.write_script(
            "import os, subprocess, sys\n"
            "from harness import Case\n"
            "CASES = [Case(bug=7, flags='--large')]\n"
            "open(os.environ['TMPDIR'] + '/s1.log', 'w').write(str(subprocess.Popen(['sleep', '600']).pid))\n"
            "sys.exit(f'BUG: {sys.argv[1]}')\n"
        )
        (declared,) = read_cases(self.directory)
        result = execute_case(declared, self.directory, self.directory / "logs")
        self.assertEqual((result.outcome, result.output), (Outcome.FAILED, "BUG: --large\n"))
        process_id = (self.directory / "logs/sql-example-py-large/s1.log").read_text()
        wait_until(lambda: not is_process_running(process_id), "the exit of the case's child")

    def test_late_standard_error_does_not_hide_result_line(self) -> None:
        self.write_script(
            "import sys\n"
            "from harness import Case\n"
            "CASES = [Case(expected_failure='got 3$')]\n"
            "print('BUG: got 3', flush=True)\n"
            "sys.exit('Traceback of another thread')\n"
        )
        (declared,) = read_cases(self.directory)
        result = execute_case(declared, self.directory, self.directory / "logs")
        self.assertEqual(result.outcome, Outcome.EXPECTED_FAILURE)

    def test_running_cases_fit_budget_and_oversized_case_runs_alone(self) -> None:
        resources = [Resources(1, 1, 1), Resources(9, 1, 3), Resources(5, 8, 1), Resources(2, 1, 3), Resources(3, 2, 1)]
        cases = [DeclaredCase(Path("sql/example.py"), Case(), each) for each in resources]
        running, running_at_starts, lock = [], [], threading.Lock()

        def execute(declared: DeclaredCase) -> Resources:
            with lock:
                running.append(declared.resources)
                running_at_starts.append(list(running))
            time.sleep(0.5)
            with lock:
                running.remove(declared.resources)
            return declared.resources

        self.assertCountEqual(schedule_cases(cases, Budget(cores=3, memory_gib=4), execute), resources)
        for group in running_at_starts:
            fits = sum(each.cores for each in group) <= 3 and sum(each.memory_gib for each in group) <= 4
            self.assertTrue(fits or len(group) == 1, group)
