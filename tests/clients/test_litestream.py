"""Moves a database from Litestream under a writer, and prints how long writes were unavailable.

LITESTREAM_BINARY names Litestream 0.5. MIGRATION_SIZE_MB sets the database's initial size.
"""

import json
import os
import re
import shutil
import signal
import sqlite3
import subprocess
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from cluster import CREDENTIALS, TIMEOUT_SECONDS
from tenant_case import TenantTestCase

LITESTREAM = shutil.which(os.environ.get("LITESTREAM_BINARY", "litestream")) or ""
ROW_COUNT = 1000 * int(os.environ.get("MIGRATION_SIZE_MB", "10"))


def wait_until(predicate: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + 2 * TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline, f"timeout: {description}"
        time.sleep(0.02)


def create_database(path: Path, row_count: int) -> None:
    with closing(sqlite3.connect(path)) as database:
        database.executescript(f"""
            CREATE TABLE writes (sequence INTEGER PRIMARY KEY);
            CREATE TABLE items (id INTEGER PRIMARY KEY, version INTEGER, body BLOB);
            WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT {row_count})
            INSERT INTO items SELECT id, 0, randomblob(1000) FROM ids;
            -- LZ4 cannot compress these pages, so they are stored uncompressed.
            INSERT INTO items VALUES (0, 0, randomblob(20000));
            PRAGMA journal_mode = WAL;
        """)


def execute_script(path: Path, script: str) -> None:
    with closing(sqlite3.connect(path, timeout=TIMEOUT_SECONDS)) as database:
        database.executescript(script)


def is_checkpointed(path: Path) -> bool:
    """Returns whether the file itself, without its WAL, has the write version of a cutover."""
    with path.open("rb") as file:
        return file.read(19)[18] > 2


def count_differing_rows(path: Path, source_path: Path) -> int:
    with closing(sqlite3.connect(path)) as database:
        database.execute("ATTACH ? AS source", [str(source_path)])
        sql = """SELECT (SELECT count(*) FROM source.items), (SELECT count(*) FROM main.items),
                        (SELECT count(*) FROM source.items NATURAL JOIN main.items)"""
        source_count, row_count, equal_count = database.execute(sql).fetchone()
        return int(max(source_count, row_count) - equal_count)


def write_until_refused(path: Path, is_stopped: Callable[[], bool]) -> tuple[int, float]:
    """Returns the number of commits and the time of the last."""
    commit_count, commit_time = 0, 0.0
    with closing(sqlite3.connect(path, timeout=TIMEOUT_SECONDS, isolation_level=None)) as database:
        database.execute("PRAGMA synchronous = NORMAL")
        while not is_stopped():
            try:
                database.executescript(f"""
                    BEGIN IMMEDIATE;
                    INSERT INTO writes VALUES ({commit_count + 1});
                    UPDATE items SET version = version + 1, body = randomblob(1000)
                    WHERE id = {commit_count * 7919 % ROW_COUNT + 1};
                    COMMIT;
                """)
            except sqlite3.OperationalError as error:
                assert "readonly database" in str(error)
                break
            commit_count, commit_time = commit_count + 1, time.monotonic()
            time.sleep(0.01)
    return commit_count, commit_time


@unittest.skipUnless(LITESTREAM or "LITESTREAM_BINARY" in os.environ, "Litestream is not installed")
class LitestreamTest(TenantTestCase):
    def start_process(self, name: str, arguments: list[str]) -> subprocess.Popen[bytes]:
        directory = self.cluster.directory
        log = self.enterContext((directory / f"{name}.log").open("w"))
        environment = CREDENTIALS | {"TMPDIR": str(directory), "AWS_EC2_METADATA_DISABLED": "true"}
        process = subprocess.Popen(
            arguments, cwd=directory, env=environment, stdout=log, stderr=log
        )
        self.enterContext(process)
        self.addCleanup(process.kill)
        return process

    def read_log(self, name: str) -> str:
        return (self.cluster.directory / f"{name}.log").read_text()

    def start_litestream(self, replicas: dict[Path, dict[str, object]], **settings: object) -> None:
        """Compacts within seconds, and deletes the compacted files of level 0."""
        self.socket_path = self.cluster.directory / f"{self._testMethodName[:12]}.sock"
        configuration = {
            "socket": {"enabled": True, "path": str(self.socket_path)},
            "levels": [{"interval": "2s"}, {"interval": "4s"}],
            "l0-retention": "1s",
            "l0-retention-check-interval": "1s",
            "dbs": [
                {"path": str(path), "replica": replica} | settings
                for path, replica in replicas.items()
            ],
        }
        (self.cluster.directory / "litestream.yml").write_text(json.dumps(configuration))
        self.spawn_litestream()
        # Before 0.5.18, a `litestream sync` that precedes the first sync makes it lose commits.
        local_directories = [path.with_name(f".{path.name}-litestream") for path in replicas]
        wait_until(
            lambda: all(any(directory.glob("ltx/0/*.ltx")) for directory in local_directories),
            "Litestream reads each database",
        )
        wait_until(self.socket_path.exists, "Litestream listens")
        for path in replicas:
            self.sync_replica(path)

    def spawn_litestream(self) -> None:
        arguments = [LITESTREAM, "replicate", "-config", "litestream.yml"]
        self.litestream = self.start_process("litestream", arguments)

    def sync_replica(self, path: Path) -> None:
        arguments = [LITESTREAM, "sync", "-wait", "-socket", str(self.socket_path), str(path)]
        subprocess.run(arguments, env={}, check=True, stdout=subprocess.DEVNULL)

    def describe_bucket_replica(self, prefix: str) -> dict[str, object]:
        return {
            "type": "s3",
            "bucket": "replicas",
            "path": prefix,
            "endpoint": self.cluster.store_url,
            "region": "us-east-1",
            "force-path-style": True,
            "access-key-id": "test",
            "secret-access-key": "test",
        }

    def start_import(self, *arguments: str) -> subprocess.Popen[bytes]:
        flags = [*self.cluster.store_flags.split(), "--log", "info", *arguments]
        return self.start_process("import", [self.cluster.binary, "import", *flags])

    def wait_for_import_output(self, process: subprocess.Popen[bytes], expected: str) -> None:
        wait_until(
            lambda: process.poll() is not None or expected in self.read_log("import"), expected
        )
        self.assertIn(expected, self.read_log("import"))

    def build_cutover_command(self, *paths: Path) -> list[str]:
        token = re.findall(r"--token (\w+)", self.read_log("import"))[-1]
        return [self.cluster.binary, "cutover", "--token", token, *map(str, paths)]

    def run_cutover(self, *paths: Path) -> None:
        subprocess.check_output(self.build_cutover_command(*paths))
        for path in paths:
            self.sync_replica(path)

    def check_tenant(self, tenant: str, source_path: Path) -> None:
        restored_path = self.cluster.directory / f"{tenant}.restored"
        self.cluster.run_backup_command("restore", restored_path, tenant)
        self.assertEqual(count_differing_rows(restored_path, source_path), 0)
        with closing(sqlite3.connect(restored_path)) as database:
            self.assertEqual(database.execute("PRAGMA integrity_check").fetchall(), [("ok",)])

    def restore_replica(self, path: Path) -> Path:
        restored_path = path.with_suffix(".litestream")
        arguments = ["restore", "-config", "litestream.yml", "-o", str(restored_path), str(path)]
        restore = self.start_process("restore", [LITESTREAM, *arguments])
        self.assertEqual(restore.wait(TIMEOUT_SECONDS), 0, self.read_log("restore"))
        return restored_path

    def check_replica_has_lost_commits(self, path: Path) -> None:
        """Litestream can omit a commit that races with a checkpoint, which no test can prevent."""
        self.assertIn("Litestream has lost commits", self.read_log("import"))
        row_count = count_differing_rows(self.restore_replica(path), path)
        self.assertGreater(row_count, 0, "the import refused an intact replica")
        print(f"Litestream's own restore has {row_count} wrong rows")

    def start_source(self, tenant: str, replica: dict[str, object]) -> Path:
        self.tenant, self.token = tenant, self.cluster.create_token(tenant)
        self.address, path = self.cluster.addresses["a"], self.cluster.directory / f"{tenant}.db"
        create_database(path, ROW_COUNT)
        self.start_litestream({path: replica})
        is_finished: list[bool] = []
        executor = self.enterContext(ThreadPoolExecutor())
        self.addCleanup(is_finished.append, True)
        self.writer = executor.submit(write_until_refused, path, lambda: bool(is_finished))
        return path

    def move_database(self, tenant: str, replica: dict[str, object], location: str) -> None:
        path = self.start_source(tenant, replica)
        follower = self.start_import(tenant, location, "--follow")
        self.wait_for_import_output(follower, "Following")
        follower.kill()
        follower.wait()
        # The second deletion from now removes files that the follower has not read.
        for _ in range(2):
            self.wait_for_level_0_deletion()
        follower = self.start_import(tenant, location, "--follow")
        self.wait_for_import_output(follower, "Following")
        self.assertIn("resuming", self.read_log("import"))
        self.wait_for_level_0_deletion()
        with self.assertRaisesRegex(OSError, "404"):
            self.query_rows("CREATE TABLE early (id)")

        self.run_cutover(path)
        if follower.wait(TIMEOUT_SECONDS) != 0:
            self.check_replica_has_lost_commits(path)
            repair = self.start_import(tenant, str(path), "--cutover")
            self.assertEqual(repair.wait(TIMEOUT_SECONDS), 0, self.read_log("import"))
        self.check_cutover(path)

    def check_cutover(self, path: Path) -> None:
        import_time = time.monotonic()
        self.query_rows("INSERT INTO writes VALUES (NULL)")
        first_write_time = time.monotonic()
        commit_count, last_write_time = self.writer.result(TIMEOUT_SECONDS)
        print(
            f"{commit_count} commits; after the last, the import ended in"
            f" {import_time - last_write_time:.2f} s and the tenant had committed in"
            f" {first_write_time - last_write_time:.2f} s"
        )
        self.assertGreater(commit_count, 0)
        self.assertEqual(
            self.query_rows("SELECT count(*), max(sequence) FROM writes"),
            [(commit_count + 1, commit_count + 1)],
        )
        self.check_tenant(self.tenant, path)

    def wait_for_level_0_deletion(self) -> None:
        def count_deletions() -> int:
            return self.read_log("litestream").count("l0 retention enforced")

        initial_count = count_deletions()
        wait_until(lambda: count_deletions() > initial_count, "Litestream deletes compacted files")

    def test_bucket_replica_is_followed_through_compactions_and_a_restart(self) -> None:
        self.move_database("bucket", self.describe_bucket_replica("one"), "s3://replicas/one/")

    def test_directory_replica_is_followed_through_compactions_and_a_restart(self) -> None:
        directory = self.cluster.directory / "replica"
        self.move_database("directory", {"path": str(directory)}, f"file://{directory}")

    def test_cutover_is_uploaded_although_litestream_cannot_checkpoint(self) -> None:
        path, directory = self.cluster.directory / "long.db", self.cluster.directory / "long"
        create_database(path, 5000)
        self.start_litestream({path: {"path": str(directory)}})
        follower = self.start_import("long", str(directory), "--follow")
        self.wait_for_import_output(follower, "Following")
        # From 1,000 pages, each sync attempts a checkpoint.
        with closing(self.begin_long_read(path)):
            subprocess.check_output(self.build_cutover_command(path))
            self.assertEqual(follower.wait(TIMEOUT_SECONDS), 0, self.read_log("import"))
        self.check_tenant("long", path)

    def begin_long_read(self, path: Path) -> sqlite3.Connection:
        """Returns a reader that keeps over 1,000 pages in the WAL."""
        reader = self.enterContext(closing(sqlite3.connect(path, isolation_level=None)))
        reader.execute("BEGIN")
        reader.execute("SELECT count(*) FROM items").fetchall()
        execute_script(path, "UPDATE items SET version = version + 1")
        self.sync_replica(path)
        return reader

    def test_replica_has_the_commits_that_follow_an_undone_cutover(self) -> None:
        path, directory = self.cluster.directory / "undone.db", self.cluster.directory / "undone"
        create_database(path, 5000)
        self.start_litestream({path: {"path": str(directory)}})
        follower = self.start_import("undone", str(directory), "--follow")
        self.wait_for_import_output(follower, "Following")
        follower.kill()

        # A checkpoint within a `litestream sync` ends its read lock, with or without a cutover.
        def commit_and_wait_for_upload() -> None:
            def find_last_file() -> str:
                return max(file.name for file in directory.glob("ltx/0/*.ltx"))

            previous_file = find_last_file()
            execute_script(path, "INSERT INTO writes VALUES (NULL)")
            wait_until(lambda: find_last_file() > previous_file, "Litestream uploads a commit")

        with closing(self.begin_long_read(path)):
            subprocess.check_output(self.build_cutover_command(path))
        wait_until(lambda: is_checkpointed(path), "Litestream checkpoints behind the fence")
        undo_flags = ["--undo", *self.cluster.store_flags.split(), str(path)]
        undo = self.start_process("undo", [self.cluster.binary, "cutover", *undo_flags])
        self.assertEqual(undo.wait(TIMEOUT_SECONDS), 0, self.read_log("undo"))
        for _ in range(3):
            commit_and_wait_for_upload()
        # Without Litestream's read lock, the third commit resets the WAL over the first two.
        self.litestream.send_signal(signal.SIGSTOP)
        execute_script(path, "UPDATE items SET version = 7")
        execute_script(path, "INSERT INTO items VALUES (-1, 0, 0); PRAGMA wal_checkpoint")
        execute_script(path, "INSERT INTO writes VALUES (NULL)")
        self.litestream.send_signal(signal.SIGCONT)
        self.sync_replica(path)
        self.assertEqual(count_differing_rows(self.restore_replica(path), path), 0)

    def test_cutover_is_uploaded_by_a_restarted_litestream(self) -> None:
        path, directory = self.cluster.directory / "restart.db", self.cluster.directory / "restart"
        create_database(path, 5000)
        # The first process uploads only on request.
        self.start_litestream({path: {"path": str(directory), "sync-interval": "1h"}})
        follower = self.start_import("restart", str(directory), "--follow")
        self.wait_for_import_output(follower, "Following")
        self.begin_long_read(path)
        subprocess.check_output(self.build_cutover_command(path))
        self.litestream.kill()
        self.litestream.wait()
        self.assertIsNone(follower.poll())
        self.spawn_litestream()
        self.assertEqual(follower.wait(TIMEOUT_SECONDS), 0, self.read_log("import"))
        self.check_tenant("restart", path)

    def test_cutover_reports_a_wal_that_litestream_must_truncate(self) -> None:
        path, directory = self.cluster.directory / "large.db", self.cluster.directory / "large"
        create_database(path, 5000)
        self.start_litestream({path: {"path": str(directory)}}, **{"truncate-page-n": 1100})
        follower = self.start_import("large", str(directory), "--follow")
        self.wait_for_import_output(follower, "Following")
        self.begin_long_read(path)
        arguments = self.build_cutover_command(path)
        cutover = subprocess.run(arguments, capture_output=True, text=True, check=False)
        if cutover.returncode != 0:
            self.assertIn("truncate-page-n", cutover.stderr)
            self.litestream.terminate()
        self.assertEqual(follower.wait(TIMEOUT_SECONDS), 0, self.read_log("import"))
        self.check_tenant("large", path)

    def test_file_is_cut_over_while_litestream_replicates_it(self) -> None:
        path = self.start_source("direct", self.describe_bucket_replica("unused"))
        process = self.start_import("direct", str(path), "--cutover")
        self.assertEqual(process.wait(TIMEOUT_SECONDS), 0, self.read_log("import"))
        self.check_cutover(path)

    def test_prefix_of_replicas_is_cut_over_one_tenant_at_a_time(self) -> None:
        paths = [self.cluster.directory / f"many-{index}.db" for index in range(3)]
        for path in paths:
            create_database(path, 100)
        self.start_litestream(
            {path: self.describe_bucket_replica(f"many/{path.name}") for path in paths}
        )
        follower = self.start_import("--all", "s3://replicas/many", "--follow", "--jobs", "2")
        for path in paths:
            self.wait_for_import_output(follower, f"Following {path.stem}")
        self.run_cutover(paths[0])
        self.wait_for_import_output(follower, "[1/3] Imported many-0")
        with closing(sqlite3.connect(paths[1], timeout=TIMEOUT_SECONDS)) as database:
            database.executescript("DELETE FROM items WHERE id > 50")
        self.run_cutover(*paths[1:])
        self.assertEqual(follower.wait(TIMEOUT_SECONDS), 0, self.read_log("import"))
        for path in paths:
            self.check_tenant(path.stem, path)
