"""A size quota as the Python driver sees it, before and after a failover."""

import json
import sqlite3
from typing import Any

from cluster import send_request
from tenant_case import TenantTestCase


class QuotaTest(TenantTestCase):
    def call_admin_api(self, method: str, path: str, body: object = None) -> Any:
        url = f"http://{self.address}/admin/v1/{path}"
        return json.loads(send_request(method, url, self.cluster.admin_token, body))

    def test_quota_and_usage_hold_through_a_failover(self) -> None:
        self.create_tenant("CREATE TABLE t (value)")
        self.call_admin_api("PATCH", f"tenants/{self.tenant}", {"size_quota": "1MB"})
        connection = self.connect()
        connection.execute("INSERT INTO t VALUES (zeroblob(600000))")
        connection.commit()

        for is_owner_lost in [False, True]:
            if is_owner_lost:
                self.cluster.destroy_server(self.owner)
            connection = self.connect()
            connection.execute("INSERT INTO t VALUES (zeroblob(600000))")
            with self.assertRaisesRegex(sqlite3.OperationalError, "size quota of 1000000 bytes"):
                connection.commit()
            connection.rollback()
            connection.execute("INSERT INTO t VALUES ('small')")
            connection.commit()
            (usage,) = self.call_admin_api("GET", f"usage?tenant={self.tenant}")["tenants"]
            self.assertEqual(usage["written_row_count"], 5 if is_owner_lost else 3)

        self.assertEqual(self.query_rows("SELECT length(value) FROM t"), [(600000,), (5,), (5,)])
