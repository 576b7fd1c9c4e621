"""Drives pagefill with its Django backend. See test_failovers.py for the protocol."""

import os
import unittest
from typing import Any

import django
from django.apps import apps
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, connection, models, transaction


def main() -> None:
    database = {
        "ENGINE": "pagefill_django",
        "NAME": os.environ["DATABASE_URL"],
        "AUTH_TOKEN": os.environ["AUTH_TOKEN"],
    }
    settings.configure(
        DATABASES={"default": database},
        INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth"],
    )
    django.setup()
    # The later migrations of `auth` rebuild its tables, which then have rows and children.
    call_command("migrate", "auth", "0008", verbosity=0)
    user_model, group_model = apps.get_model("auth.User"), apps.get_model("auth.Group")
    user = user_model.objects.create(username="first")
    user.groups.add(group_model.objects.create(name="staff"))

    print("failover", flush=True)
    input()

    call_command("migrate", verbosity=0)
    rows = user_model.objects.values_list("username", "groups__name")
    assert list(rows) == [("first", "staff")]

    fields = {"score": models.FloatField(), "data": models.BinaryField()}
    sample_model: Any = type(
        "Sample", (models.Model,), {"__module__": "django.contrib.auth"} | fields
    )
    with connection.schema_editor() as editor:
        editor.create_model(sample_model)
    sample_model.objects.create(score=0.1, data=b"\x00\xff")
    assert list(sample_model.objects.values_list("score", "data")) == [(0.1, b"\x00\xff")]

    assert_raises = unittest.TestCase().assertRaises
    with assert_raises(IntegrityError):
        user_model.objects.create(username="first")
    user_model.objects.create(username="second")
    with unittest.TestCase().assertRaisesRegex(IntegrityError, "UNIQUE"), transaction.atomic():
        sample_model.objects.update(score=1)
        user_model.objects.update(username="same")
    assert sample_model.objects.get().score == 0.1


if __name__ == "__main__":
    main()
