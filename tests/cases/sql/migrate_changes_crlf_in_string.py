"""`migrate` replaces CRLF with LF inside string literals, so it stores other text than the file has.

Trigger: a file with LF line ends inserts a calendar template, whose format requires CRLF.
Expected: the literal's bytes, as `sqlite3_exec` and a pipeline store them, or a refusal of the file.
`--control` writes the line end as `char(13, 10)`.
"""

from harness import BugFound, Case, Cluster, run_case
from support.sql_tools import apply_migration
from support.tenant import start_tenant_server

CASES = [Case(bug=330)]

TEMPLATE = "BEGIN:VCALENDAR\r\nEND:VCALENDAR"


def check_literal(cluster: Cluster, is_control: bool) -> str:
    start_tenant_server(cluster, "CREATE TABLE templates(body TEXT)")
    literal = TEMPLATE.replace("\r\n", "' || char(13, 10) || '") if is_control else TEMPLATE
    result = apply_migration(cluster, f"-- Adds a template.\nINSERT INTO templates\nVALUES ('{literal}');\n")
    rows = cluster.execute_sql("app", "SELECT body FROM templates")
    expected_rows = [(TEMPLATE,)] if result.returncode == 0 else []
    if rows != expected_rows:
        raise BugFound(f"expected {expected_rows} after exit status {result.returncode}, got {rows}")
    return f"the rows are {rows}"


run_case(check_literal)
