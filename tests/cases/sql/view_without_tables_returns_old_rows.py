"""A SELECT returns the rows of a view that was replaced or dropped before it began.

Trigger: a view that reads no table, such as `WITH rates(...) AS (VALUES ...) SELECT * FROM rates`, is replaced.
SQLite compiles a query of such a view without a check of the schema cookie. The old program stays in the
statement cache of the pooled connection, and another pooled connection keeps the old schema.

Expected: every read that begins after the acknowledged change sees it, as on one connection of stock SQLite.
`--control` gives the view a condition that reads a table.
"""

from harness import BugFound, Case, RequestError, run_case

CASES = [Case(bug=34)]

VIEW_SQL = "CREATE VIEW tax_rates AS WITH rates(country, percent) AS (VALUES ('DE', {})) SELECT * FROM rates"
RATE_QUERY = "SELECT percent FROM tax_rates WHERE country = 'DE'"


def run_test(cluster, is_control):
    view_sql = VIEW_SQL + " WHERE EXISTS (SELECT 1 FROM sqlite_schema)" * is_control
    cluster.start_store()
    servers = cluster.start_servers(3)
    violations = []

    def create_tenant(tenant):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE invoices(percent)", view_sql.format(16))
        cluster.wait_for_group(tenant)

    def replace_view(tenant, percent):
        cluster.execute_sql(tenant, "BEGIN IMMEDIATE", "DROP VIEW tax_rates", view_sql.format(percent), "COMMIT")

    def read_rate(tenant, server):
        try:
            return cluster.execute_sql(tenant, RATE_QUERY, via=server)[0][0]
        except RequestError as error:
            return str(error)

    # One client, one request at a time. The query is in the statement cache before the change.
    create_tenant("cached")
    replace_view("cached", 17)
    assert read_rate("cached", servers[0]) in (16, 17)
    replace_view("cached", 19)
    cluster.execute_sql("cached", "SELECT count(*) FROM invoices")
    actual = [read_rate("cached", server) for server in servers * 3]
    if set(actual) != {19}:
        violations.append(f"after the view was replaced, expected 19 from every server, got {actual}")
    writer = cluster.open_stream("cached")
    [(percent,)] = writer.execute_sql("BEGIN IMMEDIATE", RATE_QUERY)
    writer.execute_sql(f"INSERT INTO invoices VALUES ({percent})", "COMMIT", close=True)
    if percent != 19:
        violations.append(f"a BEGIN IMMEDIATE transaction read {percent}, expected 19, and committed it")
    cluster.execute_sql("cached", "DROP VIEW tax_rates")
    if "no such table" not in str(actual := read_rate("cached", servers[0])):
        violations.append(f"after the view was dropped, expected an error, got {actual}")

    # The query has never run. Another client's read transaction holds a second connection during the change.
    create_tenant("pooled")
    reader = cluster.open_stream("pooled")
    reader.execute_sql("BEGIN", "SELECT count(*) FROM invoices")
    replace_view("pooled", 19)
    reader.execute_sql("COMMIT", close=True)
    if (actual := read_rate("pooled", servers[0])) != 19:
        violations.append(f"the first query on another pooled connection returned {actual}, expected 19")
    if violations:
        raise BugFound("; ".join(violations))
    return "every read saw the current view"


run_case(run_test)
