"""A creation gets `TENANT_EXISTS` for a name that an interrupted import has reserved, although no tenant exists.

Trigger: `import --cutover` is killed after its first upload. The name is then created, or with `--undelete` undeleted.

Expected (docs/http-api.md): "`TENANT_EXISTS` changes nothing, and means that the tenant is complete".

`--control` lets the import finish.
"""

import sys

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until
from support.backup import SOURCE_BUCKET
from support.cluster import SMALL_SERVER_FLAGS
from support.migration import open_database, start_import
from support.store import list_keys

CASES = [Case(bug=436), Case(bug=436, flags="--undelete")]


def check_creation(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    request = ("PUT", "tenants/acme")
    if "--undelete" in sys.argv:
        cluster.call_admin("PUT", "tenants/acme")
        cluster.call_admin("DELETE", "tenants/acme")
        request = ("POST", "tenants/acme/undelete")
    path = cluster.directory / "acme.db"
    source = open_database(path)
    source.execute("CREATE TABLE t(value)")
    # The application's transaction makes the cutover wait after the first upload.
    source.execute("BEGIN IMMEDIATE")
    importer = start_import(cluster, "import", "acme", path, "--cutover")
    wait_until(lambda: list_keys(SOURCE_BUCKET, "/acme/import"), "the import's checkpoint")
    if not is_control:
        importer.kill()
    source.execute("ROLLBACK")
    importer.wait()

    try:
        cluster.call_admin(*request)
    except RequestError as error:
        if error.code != "TENANT_EXISTS":
            return f"the request was refused with {error}"
        try:
            cluster.execute_sql("acme", "SELECT count(*) FROM sqlite_schema")
        except RequestError as query_error:
            raise BugFound(f"expected a complete tenant after {error}; a query got {query_error}") from None
    return "the tenant exists"


run_case(check_creation)
