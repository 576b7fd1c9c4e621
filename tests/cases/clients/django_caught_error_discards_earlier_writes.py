"""A Django `atomic()` block succeeds without its first write, after it catches an error of a nested `atomic()`.

This is Django's documented way to handle `IntegrityError`. The driver sends the outer block's buffered debit in one
group with the inner INSERT, and the server rolls back both. `--control` inserts no duplicate.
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
from django.db import IntegrityError, models, transaction

class Account(models.Model):
    name = models.TextField(unique=True)
    balance = models.IntegerField(default=0)

    class Meta:
        app_label, db_table = "bank", "accounts"

is_committed = False
with contextlib.suppress(django.db.Error):
    with transaction.atomic():
        Account.objects.filter(name="a").update(balance=models.F("balance") - 50)
        with contextlib.suppress(IntegrityError), transaction.atomic():
            Account.objects.create(name=os.environ["NAME"])
        Account.objects.filter(name="b").update(balance=models.F("balance") + 50)
    is_committed = True
print(json.dumps(is_committed))
"""


def check_balances(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    schema = "CREATE TABLE accounts (id INTEGER PRIMARY KEY, name TEXT UNIQUE, balance INTEGER)"
    cluster.execute_sql("acme", schema, "INSERT INTO accounts VALUES (1, 'a', 100), (2, 'b', 100)", token=token)
    command = build_python_command(cluster, CLIENT_SOURCE)
    is_committed = run_client(command, URL=f"{server.url}/t/acme/", TOKEN=token, NAME="c" if is_control else "b")
    query = "SELECT balance FROM accounts WHERE id <= 2 ORDER BY id"
    balances = [row[0] for row in cluster.execute_sql("acme", query, token=token)]
    if balances != (expected := [50, 150] if is_committed else [100, 100]):
        raise BugFound(f"expected balances {expected} with is_committed={is_committed}, got {balances}")
    return f"balances {balances}"


run_case(check_balances)
