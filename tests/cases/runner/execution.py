"""Runs one case as a process, measures it, and compares its result with its declaration."""

import contextlib
import enum
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from harness import Case
from runner.declarations import CASES_DIRECTORY, DeclaredCase

BUG_STATUS = 1
MIN_TIMEOUT_SECONDS = 600
SAMPLE_INTERVAL_SECONDS = 1
GIB = 1 << 30


class Outcome(enum.Enum):
    PASSED = "passed"
    EXPECTED_FAILURE = "failed as expected"
    INTERMITTENT_PASS = "passed with an open, intermittent bug"
    UNEXPECTED_PASS = "FAILED (passed, but has an expected_failure)"
    FAILED = "FAILED"

    @property
    def is_failure(self) -> bool:
        return self in (Outcome.UNEXPECTED_PASS, Outcome.FAILED)


@dataclass(frozen=True)
class Result:
    declared: DeclaredCase
    outcome: Outcome
    status: int
    output: str
    seconds: float
    cpu_seconds: float
    peak_memory_gib: float


def get_last_line(output: str) -> str:
    return (output.strip() or "no output").splitlines()[-1]


def classify_outcome(case: Case, status: int, output: str) -> Outcome:
    """Only a final `BUG:` line that matches `case.expected_failure` is an expected failure."""
    if case.expected_failure is None:
        return Outcome.PASSED if status == 0 else Outcome.FAILED
    if status == 0:
        return Outcome.INTERMITTENT_PASS if case.intermittent else Outcome.UNEXPECTED_PASS
    has_symptom = status == BUG_STATUS and re.match(f"BUG: .*{case.expected_failure}", get_last_line(output))
    return Outcome.EXPECTED_FAILURE if has_symptom else Outcome.FAILED


def measure_process_tree_bytes(process_id: int) -> int:
    """Return the anonymous resident memory of `process_id` and its descendants."""
    byte_count = 0
    with contextlib.suppress(OSError, ValueError):
        _, resident_pages, shared_pages, *_ = Path(f"/proc/{process_id}/statm").read_text().split()
        byte_count += (int(resident_pages) - int(shared_pages)) * os.sysconf("SC_PAGE_SIZE")
        for child_id in Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split():
            byte_count += measure_process_tree_bytes(int(child_id))
    return byte_count


def measure_directory_bytes(directory: Path) -> int:
    byte_count = 0
    for parent, _, file_names in os.walk(directory):
        for file_name in file_names:
            with contextlib.suppress(OSError):
                byte_count += os.lstat(f"{parent}/{file_name}").st_blocks * 512
    return byte_count


def save_logs(case_directory: Path, output_directory: Path) -> None:
    shutil.rmtree(output_directory, ignore_errors=True)
    output_directory.mkdir(parents=True)
    for path in [*case_directory.glob("*.log"), *case_directory.glob("*/*.log")]:
        shutil.copy(path, output_directory)


def execute_case(declared: DeclaredCase, temporary_directory: Path, log_directory: Path) -> Result:
    """Run the case with its files below `temporary_directory`. If it fails, copy its logs below `log_directory`."""
    case_directory = Path(tempfile.mkdtemp(prefix="", dir=temporary_directory))
    case_directory.chmod(0o755)
    variables = {
        "PYTHONPATH": str(CASES_DIRECTORY),
        "PYTHONDONTWRITEBYTECODE": "1",
        "TMPDIR": str(case_directory),
        "CASE_KEEPS_FILES": "1",
    }
    timeout = max(MIN_TIMEOUT_SECONDS, 3 * declared.resources.seconds)
    python = os.environ.get("CLIENT_PYTHON", sys.executable)
    # `timeout` forwards the signal at the runner's death to the case's process group.
    command = ["setpriv", "--pdeathsig=TERM", "timeout", "--verbose", "--kill-after=30", str(timeout)]
    # A case's threads can print tracebacks at its exit, which must not follow its result line.
    output_path, error_path = case_directory / "case-stdout.log", case_directory / "case-stderr.log"
    started_at, peak_bytes = time.monotonic(), 0
    with open(output_path, "wb") as output_file, open(error_path, "wb") as error_file:
        process = subprocess.Popen(
            [*command, python, declared.script_path, *declared.case.flags.split()],
            env=os.environ | variables,
            stdin=subprocess.DEVNULL,
            stdout=output_file,
            stderr=error_file,
            # Linux divides the CPU between sessions first, so a case with many threads cannot starve the others.
            start_new_session=True,
        )
    while not os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
        peak_bytes = max(peak_bytes, measure_process_tree_bytes(process.pid) + measure_directory_bytes(case_directory))
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    os.killpg(process.pid, signal.SIGKILL)
    _, wait_status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(wait_status)
    seconds = time.monotonic() - started_at
    output = "".join(
        f"{text}\n" for path in (error_path, output_path) if (text := path.read_text(errors="replace").strip())
    )
    outcome = classify_outcome(declared.case, process.returncode, output)
    if outcome.is_failure:
        save_logs(case_directory, log_directory / re.sub(r"\W+", "-", declared.name))
    shutil.rmtree(case_directory, ignore_errors=True)
    cpu_seconds = usage.ru_utime + usage.ru_stime
    return Result(declared, outcome, process.returncode, output, seconds, cpu_seconds, peak_bytes / GIB)
