"""A shutdown cancels a long migration, forwards its repetition to the next owner, and then fails at its own timeout.

`pagefill migrate` runs a schema change that never ends, and the tenant's owner gets SIGTERM.
`--control` stops `migrate` before the shutdown.
"""

import signal
import time

from harness import BINARY, BugFound, Case, Cluster, Resources, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS
from support.sql import generate_series
from support.tenant import start_group

CASES = [Case(bug=531)]
RESOURCES = Resources(seconds=60, cores=1)
SCHEMA_CHANGE = f"CREATE TABLE copy AS {generate_series(10**12)} SELECT count(*) FROM series"


def check_shutdown(cluster: Cluster, is_control: bool) -> str:
    owner, standby, _ = start_group(cluster, *SMALL_SERVER_FLAGS, "--shutdown-timeout", "45s")
    (input_directory := cluster.directory / "migrations").mkdir()
    (input_directory / "1_copy.sql").write_text(f"{SCHEMA_CHANGE};\n")
    migration = cluster.start_process("migrate", [BINARY, "migrate", input_directory, "--url", standby.url])

    def get_schema_change() -> dict[str, int] | None:
        return cluster.call_admin("GET", "tenants/app", via=standby)["schema_change"]

    wait_until(lambda: (get_schema_change() or {}).get("sql") == SCHEMA_CHANGE, "the schema change")
    if is_control:
        migration.kill()
    started_at = time.monotonic()
    owner.stop_process(signal.SIGTERM)
    duration = time.monotonic() - started_at
    if owner.process.returncode != 0:
        time.sleep(5)
        elapsed_ms = wait_until(get_schema_change, "the repeated schema change")["elapsed_ms"]
        raise BugFound(
            f"expected exit status 0, got {owner.process.returncode} after {duration:.0f} s: "
            f"{owner.log_path.read_text().splitlines()[-1]}; 5 s later the schema change has run for {elapsed_ms} ms"
        )
    return f"the shutdown took {duration:.0f} s"


run_case(check_shutdown)
