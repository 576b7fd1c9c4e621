"""The program of test_transfers.py on Django."""

import os
from typing import Any

import django
from django.conf import settings
from django.db import connection, models, transaction

from transfer_program import report_progress, run_commands

database = {
    "ENGINE": "pagefill_django",
    "NAME": os.environ["DATABASE_URL"],
    "AUTH_TOKEN": os.environ["AUTH_TOKEN"],
}
settings.configure(DATABASES={"default": database})
django.setup()


def create_model(table: str, field_name: str) -> Any:
    meta = type("Meta", (), {"app_label": "bank", "db_table": table})
    attributes = {"__module__": __name__, "Meta": meta, field_name: models.BigIntegerField()}
    return type(table, (models.Model,), attributes)


Account, Transfer = create_model("account", "balance"), create_model("transfer", "transfer_id")


def add_amount(account_id: int, amount: int) -> Any:
    return Account.objects.filter(pk=account_id).update(balance=models.F("balance") + amount)


def run_transfer(transfer_id: int, source: int, target: int, amount: int) -> None:
    with transaction.atomic():
        account = Account.objects.get(pk=source)
        balance = account.balance
        transfer = Transfer.objects.create(transfer_id=transfer_id)
        account.balance -= amount
        account.save()
        report_progress(f"debited {balance} {transfer.pk}")
        savepoint_id = transaction.savepoint()
        add_amount(target, 1)
        transaction.savepoint_rollback(savepoint_id)
        report_progress(f"credited {add_amount(target, amount)}")


run_commands(run_transfer, lambda sql: connection.cursor().execute(sql).fetchone()[0])
