"""In the seconds after a rack's loss on 16 busy servers, requests are slow or refused.

Expected: none of the other tenants' reads fails, and their p99 is under 500 ms. `--lost-tenants` expects that of the
lost tenants' reads.
`--control` has a quarter of the requests.
It needs 32 cores, and `pagefill-bench` in the directory of `PAGEFILL_BINARY`.
"""

import json
import subprocess
import sys
from pathlib import Path

from harness import BINARY, BugFound, Case, Cluster, Resources, run_case

CASES = [
    Case(bug=480, excluded="It measures rates, and needs a quiet machine"),
    Case(
        bug=480,
        flags="--lost-tenants",
        expected_failure="expected no failed read",
        intermittent="the delays depend on the speed of the machine",
        excluded="It measures rates, and needs a quiet machine",
    ),
]
RESOURCES = Resources(seconds=240, cores=32, memory_gib=48)


def check_reads(cluster: Cluster, is_control: bool) -> str:
    directory = cluster.directory
    command = [
        Path(BINARY).with_name("pagefill-bench"), "rack-loss", "--pagefill", BINARY, "--preset", "full",
        "--tenants", "512", "--rate", "1050" if is_control else "4200", "--rounds", "1", "--seed", "2",
        "--faults", "crash,silent,crash,silent,crash",
        "--applications", "tracker:200MB,shop:200MB,chat:200MB,mail:200MB",
        "--work-directory", directory / "work", "--template-directory", directory / "templates",
        "--json", directory / "report.json",
    ]  # fmt: skip
    subprocess.run(command, check=True, capture_output=True)
    samples = json.loads((directory / "report.json").read_text())["samples"]
    group = "lost tenants' reads" if "--lost-tenants" in sys.argv else "other tenants' reads"
    reads = [sample for name, values in samples.items() if group in name and "before" not in name for sample in values]
    failure_count = sum(sample["outcome"] != "Correct" for name in samples if group in name for sample in samples[name])
    latencies = sorted(sample["latency_ms"] for sample in reads)
    p99_ms = latencies[len(latencies) * 99 // 100]
    summary = f"{failure_count} of {len(reads)} {group} failed, and their p99 was {p99_ms:.0f} ms"
    if failure_count or p99_ms > 500:
        raise BugFound(f"expected no failed read and a p99 of 500 ms; {summary}")
    return summary


run_case(check_reads)
