"""`import --cutover` cannot move a database with a table name that is not UTF-8, although `import` and servers can.

Trigger: a table named `caf\\xe9`. The fence decodes the name lossily and creates a trigger on a table that does not
exist. The error advises running the command again, which fails in the same way.

Expected (M12, and CHANGELOG.md: "schemas with names that are not UTF-8 work"): exit status 0.
`--control` writes the name in UTF-8. Needs the `sqlite3` program.
"""

import subprocess

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=24)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    path = cluster.directory / "acme.db"
    script = 'PRAGMA journal_mode = WAL; CREATE TABLE "café" (total);'.encode("utf-8" if is_control else "latin-1")
    subprocess.run(["sqlite3", path], input=script, check=True, stdout=subprocess.DEVNULL)
    cluster.run_cli("import", *cluster.store_flags, "plain", path)
    result = cluster.run_cli("import", *cluster.store_flags, "acme", path, "--cutover", check=False)
    if result.returncode != 0:
        raise BugFound(f"expected exit status 0, as without --cutover; got {result.stderr.strip()!r}")
    return "the cutover succeeded"


run_case(run_scenario)
