"""The settings and the tests of the project that test_django_runner.py runs `test` for."""

import os
import sys

import django
from django.conf import settings
from django.core.management import execute_from_command_line

database = {
    "ENGINE": "pagefill_django",
    "NAME": os.environ["DATABASE_URL"],
    "AUTH_TOKEN": os.environ["AUTH_TOKEN"],
    "TEST": {"BINARY": os.environ["TEST_BINARY"]},
}
if not settings.configured:
    settings.configure(
        DATABASES={"default": database},
        INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth"],
    )
    django.setup()

from django.contrib.auth.models import Group
from django.db import OperationalError
from django.test import TestCase, TransactionTestCase


class RolledBackTest(TestCase):  # type: ignore[misc]
    def test_database_starts_empty(self) -> None:
        Group.objects.create(name="test")
        self.assertEqual(Group.objects.count(), 1)

    def test_query_fails_as_on_a_tenant(self) -> None:
        Group.objects.create(name="a")
        with self.assertRaisesRegex(OperationalError, "look-around"):
            Group.objects.filter(name__regex="(?=a)").count()


class FlushedTest(TransactionTestCase):  # type: ignore[misc]
    available_apps = ("django.contrib.contenttypes", "django.contrib.auth")

    def test_database_starts_empty(self) -> None:
        Group.objects.create(name="test")
        self.assertEqual(Group.objects.count(), 1)


if __name__ == "__main__":
    execute_from_command_line(sys.argv)
