"""Five small gaps in operator commands. Name one; `--control` leaves its trigger out.

pause:   a restore in place resumes a paused fill.
tmpdir:  a restore in place of two small commits fails while TMPDIR is full.
quota:   `pagefill quota TENANT abc` exits with 1, not 2.
restart: a restart of the owner resumes a paused fill.
crash:   a crash of the owner resumes a paused fill.
"""

import ctypes
import subprocess
import sys

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [
    Case(bug=281, flags="tmpdir"),
    Case(bug=282, flags="quota"),
    Case(bug=283, flags="pause"),
    Case(bug=283, flags="restart"),
    Case(bug=283, flags="crash", expected_failure="expected fill_paused to be true"),
]

CLONE_NEWNS = 0x20000


def check_command(cluster: Cluster, is_control: bool) -> None:
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    temporary_directory = cluster.directory / "temporary"
    temporary_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", temporary_directory], check=True)
    try:
        cluster.start_store("--no-fsync")
        for node_id in ("s1", "s2", "s3"):
            cluster.start_server(node_id, environment={"TMPDIR": str(temporary_directory)})
        cluster.call_admin("PUT", "tenants/shop")
        for sql in ("CREATE TABLE orders(id)", "INSERT INTO orders VALUES (1)", "DELETE FROM orders"):
            cluster.execute_sql("shop", sql)
        owner = cluster.wait_for_group("shop")[0]
        if "quota" in sys.argv:
            arguments = ["usage", "--limit", "abc"] if is_control else ["quota", "shop", "abc"]
            result = cluster.run_cli(*arguments, "--url", owner.url, check=False)
            if result.returncode != 2:
                raise BugFound(f"expected exit status 2, got {result.returncode}: {result.stderr}")
        elif "tmpdir" in sys.argv:
            if not is_control:
                (temporary_directory / "ballast").write_bytes(bytes(1 << 20))
            try:
                cluster.call_admin("POST", "tenants/shop/restore", {"txid": 3})
            except RequestError as error:
                raise BugFound(f"expected the restore to succeed, got {error}") from error
        else:
            cluster.call_admin("POST", "tenants/shop/fill/pause")
            if not is_control and "restart" in sys.argv:
                owner.stop_process(15)
                cluster.start_server(owner.node_id)
            elif not is_control and "crash" in sys.argv:
                owner.stop_process()
                cluster.start_server(owner.node_id)
            elif not is_control:
                cluster.call_admin("POST", "tenants/shop/restore", {"txid": 3})
            cluster.execute_sql("shop", "INSERT INTO orders VALUES (2)")
            if not cluster.call_admin("GET", "tenants/shop")["fill_paused"]:
                raise BugFound("expected fill_paused to be true until fill/resume, got false")
    finally:
        cluster.stop_all()
        subprocess.run(["umount", temporary_directory], check=True)


run_case(check_command)
