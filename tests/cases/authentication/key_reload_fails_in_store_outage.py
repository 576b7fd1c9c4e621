"""`pagefill key reload` reloads no server while the store is down. `--control` leaves the outage out."""

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=122)]


def check_reload(cluster: Cluster, is_control: bool) -> str:
    key_path = cluster.enable_authentication()
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    old_key_path = cluster.directory / "old.key"
    old_key_path.touch(0o600)
    old_key_path.write_text(key_path.read_text())
    cluster.run_cli("key", "add", key_path)
    if not is_control:
        cluster.set_store_faults({"kind": "down"})
    flags = ["--url", server.url, "--key-file", old_key_path]
    result = cluster.run_cli("key", "reload", *flags, check=False)
    listing = cluster.run_cli("key", "list", *flags).stdout
    if "," not in listing:
        raise BugFound(f"expected two loaded keys, got {listing!r} after {result.stderr[:150]!r}")
    return listing


run_case(check_reload)
