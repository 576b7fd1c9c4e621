"""`pagefill-bench campaign` counts a tenant that left a rack shortly before its loss as lost, and as never taken over.

It lists the owners 12 s before the fault. Here a server of that rack stalls for 1 s, about 10 s before the fault, so
some of its tenants fail over. Expected: every tenant that the report counts as lost has a takeover after the fault.
`--control` has no stall. `pagefill-bench` must be in the directory of `PAGEFILL_BINARY`.
"""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

from harness import BINARY, BugFound, Case, Cluster, Resources, run_case, wait_until

CASES = [Case(bug=385, excluded="It measures rates, and needs a quiet machine")]
RESOURCES = Resources(seconds=90, cores=2, memory_gib=4)

STORE_HOST, CLIENT_HOST = "127.0.0.2", "127.0.0.3"
SERVER_HOSTS = [f"127.0.1.{index + 1}" for index in range(4)]


def find_server_process(parent_id: int) -> int:
    children = [
        child for path in Path(f"/proc/{parent_id}/task").glob("*/children") for child in path.read_text().split()
    ]
    return next(int(child) for child in children if b"\0serve\0" in Path(f"/proc/{child}/cmdline").read_bytes())


def check_report(cluster: Cluster, is_control: bool) -> str:
    directory = cluster.directory
    cluster.run_cli("keygen", directory / "cluster.key")
    command = [
        Path(BINARY).with_name("pagefill-bench"), "campaign", "--pagefill", BINARY, "--key-file", directory / "cluster.key",
        "--store-hosts", STORE_HOST, "--server-hosts", ",".join(SERVER_HOSTS), "--client-hosts", CLIENT_HOST,
        "--racks", 4, "--tenants", 60, "--applications", "tracker:20MB", "--aging-writes", 20, "--history", 3,
        "--rate", 120, "--serve-arg=--worker-threads=2", "--log-requests", "--losses", "crash:14-22",
        "--template-directory", directory / "templates", "--log-directory", directory / "logs",
    ]  # fmt: skip
    processes = {}
    for host in [STORE_HOST, *SERVER_HOSTS, CLIENT_HOST]:
        paths = ["--work-directory", directory / host, "--json", directory / f"{host}.json"]
        processes[host] = cluster.start_process(host, [*command, "--host", host, *paths])
    # The first such line comes 4 s into the timetable.
    wait_until(lambda: "in_flight_count" in (directory / f"{CLIENT_HOST}.log").read_text(), "the traffic", 180)
    if not is_control:
        process_id = find_server_process(processes[SERVER_HOSTS[0]].pid)
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(1)
        os.kill(process_id, signal.SIGCONT)
    if any(process.wait(120) for process in processes.values()):
        raise RuntimeError(f"a host failed: {(directory / f'{CLIENT_HOST}.log').read_text()[-500:]}")

    report_paths = [directory / f"{host}.json" for host in processes]
    merge_command = [command[0], "merge", *report_paths, "--work-directory", directory, "--json", directory / "all"]
    subprocess.run(merge_command, check=True, capture_output=True)
    report = json.loads((directory / "all").read_text())
    lost_tenants = {answer["tenant"] for answer in report["first_answers"]}
    events = [event for event in report["server_events"] if event["time_ms"] >= 0]
    missing_tenants = lost_tenants - {event["tenant"] for event in events if "takeover_ms" in event}
    lines = [line for path in (directory / "logs").glob("server-*.log") for line in path.read_text().splitlines()]
    moved_tenants = {json.loads(line)["tenant"] for line in lines if '"previous_owner":"server-0-0"' in line}
    if missing_tenants:
        raise BugFound(
            f"expected a takeover for each of {len(lost_tenants)} lost tenants; the report has none for "
            f"{len(missing_tenants)}, of which {len(missing_tenants & moved_tenants)} had left before the fault"
        )
    return f"each of {len(lost_tenants)} lost tenants has a takeover"


run_case(check_report)
