"""`import` accepts a table whose column default or trigger needs something that servers lack.

Trigger: `id TEXT DEFAULT (uuid7())` with an application-defined function, or a trigger that reads the
`generate_series` module. The import exits with 0, and every `INSERT` into the table then fails. With
`--cutover`, the source already refuses writes at that point.

Expected (M3): the import refuses the file and names the function or module.
`--control` uses `hex(randomblob(16))` and `json_each`, which servers have.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.migration import open_database
from support.sql import try_sql

CASES = [Case(bug=46)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1)
    default, module = (
        ("hex(randomblob(16))", "json_each('[1]')") if is_control else ("uuid7()", "generate_series(1, 2)")
    )
    schemas = {
        "default": f"CREATE TABLE orders (id TEXT PRIMARY KEY DEFAULT ({default}), total)",
        "trigger": f"""CREATE TABLE orders (total); CREATE TABLE items (position);
            CREATE TRIGGER add_items AFTER INSERT ON orders BEGIN INSERT INTO items SELECT value FROM {module}; END""",
    }
    failures = {}
    for tenant, schema in schemas.items():
        path = cluster.directory / f"{tenant}.db"
        open_database(path).executescript(schema)
        if cluster.run_cli("import", *cluster.store_flags, tenant, path, "--cutover", check=False).returncode == 0:
            result = try_sql(cluster, tenant, "INSERT INTO orders (total) VALUES (1)")
            if isinstance(result, RequestError):
                failures[tenant] = str(result)
    if failures:
        raise BugFound(f"expected a refused import or a working INSERT; the import exited with 0, and then {failures}")
    return "each import was refused, or its tenant accepts the INSERT"


run_case(run_scenario)
