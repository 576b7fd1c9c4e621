"""Inside Django's `atomic()`, a conditional `update()` that matches no row returns 1, and the rest of its group commits.

The block has only writes, so it is the one buffered group that docs/orms.md calls atomic. A guarded debit fails
unnoticed and the credit commits. `--control` leaves `atomic()` out.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=104)]

CLIENT_SOURCE = """
import contextlib, json, os
import django
from django.conf import settings

settings.configure(
    DATABASES={"default": {"ENGINE": "django_libsql", "NAME": os.environ["URL"], "AUTH_TOKEN": os.environ["TOKEN"]}},
)
django.setup()
from django.db import models, transaction

class Account(models.Model):
    id = models.IntegerField(primary_key=True)
    balance = models.IntegerField()

    class Meta:
        app_label, db_table = "bank", "accounts"

row_count = None
with contextlib.suppress(django.db.Error):
    with contextlib.nullcontext() if os.environ["IS_CONTROL"] == "True" else transaction.atomic():
        row_count = Account.objects.filter(id=1, balance__gte=500).update(balance=models.F("balance") - 500)
        if row_count:
            Account.objects.filter(id=2).update(balance=models.F("balance") + 500)
print(json.dumps(row_count))
"""


def check_balances(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    schema = "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER)"
    cluster.execute_sql("acme", schema, "INSERT INTO accounts VALUES (1, 100), (2, 100)", token=token)
    command = build_python_command(cluster, CLIENT_SOURCE)
    row_count = run_client(command, URL=f"{server.url}/t/acme/", TOKEN=token, IS_CONTROL=str(is_control))
    balances = [row[0] for row in cluster.execute_sql("acme", "SELECT balance FROM accounts ORDER BY id", token=token)]
    if balances != [100, 100]:
        raise BugFound(
            f"expected balances [100, 100], got {balances}; update() returned {row_count} for 0 changed rows"
        )
    return f"update() returned {row_count}"


run_case(check_balances)
