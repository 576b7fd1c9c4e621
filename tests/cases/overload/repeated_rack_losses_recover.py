"""A cluster under load loses one of six racks every 28 s, six times. It must recover and finish its fills.

Runs `pagefill-bench campaign`, from the directory of `PAGEFILL_BINARY`, with loopback addresses as its hosts.
Each rack returns with empty disks after 12 s, and the last one stays down while the recovery is checked.
Control: only the last loss. `--help` lists the sizes; the defaults need a quiet machine, so `run` leaves it out.
"""

import argparse
import json
import subprocess
from pathlib import Path
from typing import Any

from harness import BINARY, BugFound, Case, Cluster, run_case

CASES = [Case(excluded="a soak test that needs a whole machine")]


RACK_COUNT, FIRST_LOSS_SECONDS, LOSS_INTERVAL_SECONDS, DOWN_SECONDS = 6, 15, 28, 12
FAULTS = ["crash", "silent", "crash", "silent", "silent", "crash"]
STORE_HOSTS = ["127.0.0.2", "127.0.0.3"]
CLIENT_HOST = "127.0.0.4"
SERVER_HOSTS = [f"127.0.1.{index + 1}" for index in range(RACK_COUNT)]

parser = argparse.ArgumentParser()
parser.add_argument("--servers-per-rack", type=int, default=10)
parser.add_argument("--tenants", type=int, default=600)
parser.add_argument("--bucket-reads-per-s", type=int, default=0)
parser.add_argument("--recovery-seconds", type=int, default=190)
options = parser.parse_known_args()[0]


def format_losses(faults: list[str]) -> str:
    losses = []
    for index, fault in enumerate(faults):
        start = FIRST_LOSS_SECONDS + index * LOSS_INTERVAL_SECONDS
        duration = options.recovery_seconds if index == len(faults) - 1 else DOWN_SECONDS
        losses.append(f"{fault}:{start}-{start + duration}")
    return ",".join(losses)


def check_report(report: dict[str, Any], loss_count: int) -> str:
    counts, summary, last_loss = report["counts"], report["summary"], f"loss {loss_count:02}"
    if counts.get("losses that a client could not measure"):
        raise RuntimeError("a loss was not measured; see the client's log")
    if wrong_rows := [name for name, row in summary.items() if row["wrong_count"]]:
        raise BugFound(f"expected no wrong answer; got some in {wrong_rows}")
    final_rows = [name for name in summary if name.startswith("read-back") or name.endswith("seconds 60 and later")]
    if errors := {name: summary[name]["error_count"] for name in final_rows if summary[name]["error_count"]}:
        raise BugFound(f"expected no error from 60 s after the last loss; got {errors}")
    if incomplete_count := counts[f"{last_loss}: lost tenants incomplete at its end"]:
        raise BugFound(f"expected every fill to end within {options.recovery_seconds} s; {incomplete_count} did not")

    rows = [row for name, row in summary.items() if name.startswith("traffic, ")]
    fill_seconds = report["values"][f"{last_loss}: seconds to hydration"]
    false_failover_count = counts["false failovers"]
    return (
        f"{len(fill_seconds)} fills ended within {max(fill_seconds):.0f} s; {false_failover_count} false failovers; "
        f"failed requests: {sum(row['error_count'] for row in rows)} of {sum(row['count'] for row in rows)}; "
        f"{counts['throttled store requests']} throttled store requests"
    )


def lose_racks(cluster: Cluster, is_control: bool) -> str:
    faults, key_file = FAULTS[-1:] if is_control else FAULTS, cluster.directory / "cluster.key"
    subprocess.run([BINARY, "keygen", key_file], check=True, capture_output=True)
    command = [
        Path(BINARY).with_name("pagefill-bench"), "campaign", "--pagefill", BINARY, "--key-file", key_file,
        "--store-hosts", ",".join(STORE_HOSTS), "--server-hosts", ",".join(SERVER_HOSTS),
        "--client-hosts", CLIENT_HOST, "--servers-per-host", options.servers_per_rack, "--racks", RACK_COUNT,
        "--tenants", options.tenants, "--applications", "tracker:20MB,chat:20MB", "--aging-writes", 100,
        "--history", 10, "--rate", options.tenants, "--total-mb-per-s", 500, "--serve-arg=--worker-threads=2",
        f"--store-arg=--bucket-reads-per-s={options.bucket_reads_per_s}", "--read-back-timeout", "30s",
        "--coordinator-host", CLIENT_HOST, "--losses", format_losses(faults),
        "--template-directory", cluster.directory / "templates",
    ]  # fmt: skip
    processes = {}
    for host in [*STORE_HOSTS, *SERVER_HOSTS, CLIENT_HOST]:
        paths = ["--work-directory", cluster.directory / host, "--json", cluster.directory / f"{host}.json"]
        processes[host] = cluster.start_process(host, [*command, "--host", host, *paths])
    statuses = {host: process.wait() for host, process in processes.items()}
    report_path = cluster.directory / f"{CLIENT_HOST}.json"
    result = report_path.exists() and check_report(json.loads(report_path.read_text()), len(faults))
    if not result or any(statuses.values()):
        raise RuntimeError(f"expected every host to exit with 0; got {statuses}")
    return result


run_case(lose_racks)
