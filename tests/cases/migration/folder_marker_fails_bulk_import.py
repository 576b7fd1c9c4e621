"""`import --all s3://...` refuses a correctly ordered listing that has a folder marker.

Trigger: Litestream replicas at `prod/acme` and `prod/acme-2`, and the empty object `prod/acme/`, which the S3
console creates for a folder. S3 lists `prod/acme-2/...` before `prod/acme/`. `object_store` strips the final slash,
so the keys no longer ascend.

Expected: both tenants are imported. `--control` creates no marker. `LITESTREAM_BINARY` names Litestream 0.5.
"""

import os
import sqlite3

from harness import STORE_URL, BugFound, Case, run_case, send_request, wait_until

CASES = [Case(bug=90)]

LITESTREAM_CONFIG = """
dbs:
  - path: {path}
    replica:
      type: s3
      bucket: backups
      path: prod/{tenant}
      endpoint: {endpoint}
      region: us-east-1
      access-key-id: litestream
      secret-access-key: any
      force-path-style: true
"""


def create_replica(cluster, tenant):
    path, config_path = cluster.directory / f"{tenant}.db", cluster.directory / f"{tenant}.yml"
    connection = sqlite3.connect(path)
    connection.executescript("PRAGMA journal_mode = WAL; CREATE TABLE notes(body); INSERT INTO notes VALUES (1)")
    connection.close()
    config_path.write_text(LITESTREAM_CONFIG.format(path=path, tenant=tenant, endpoint=STORE_URL))
    command = [os.environ.get("LITESTREAM_BINARY", "litestream"), "replicate", "-config", config_path]
    process = cluster.start_process("litestream", command)
    listing_url = f"{STORE_URL}/backups?list-type=2&prefix=prod/{tenant}/"
    wait_until(lambda: ".ltx" in send_request("GET", listing_url)[1], f"the replica of {tenant}")
    process.terminate()
    process.wait()


def run_test(cluster, is_control):
    cluster.start_store()
    for tenant in ("acme", "acme-2"):
        create_replica(cluster, tenant)
    if not is_control:
        assert send_request("PUT", f"{STORE_URL}/backups/prod/acme/", b"")[0] == 200
    result = cluster.run_cli(
        "import", "--all", "s3://backups/prod", "--accept-missing-commits", *cluster.store_flags, check=False
    )
    if result.returncode != 0:
        raise BugFound(f"expected two imported tenants, got status {result.returncode}: {result.stderr.strip()}")
    return result.stdout.strip()


run_case(run_test)
