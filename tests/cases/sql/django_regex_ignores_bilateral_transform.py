"""Django's `__regex` after a bilateral transform finds other rows than on SQLite, without an error.

The transform is the `UpperCase` of Django's guide to custom lookups. `--control` makes it unilateral.
"""

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import run_python
from support.tenant import start_tenant

CASES = [Case(bug=448)]

PROGRAM = """
import json, os
import django
from django.conf import settings

settings.configure(DATABASES={
    "default": {"ENGINE": "django.db.backends.sqlite3", "NAME": ":memory:"},
    "pagefill": {"ENGINE": "pagefill_django", "NAME": os.environ["URL"]},
})
django.setup()
from django.db import connections, models

@models.TextField.register_lookup
class UpperCase(models.Transform):
    lookup_name, function, bilateral = "upper", "UPPER", not os.environ["IS_CONTROL"]

class Author(models.Model):
    name = models.TextField()

    class Meta:
        app_label = "books"

def list_names(alias):
    with connections[alias].schema_editor() as editor:
        editor.create_model(Author)
    authors = Author.objects.using(alias)
    authors.bulk_create([Author(name="Doe"), Author(name="Roe")])
    return [author.name for author in authors.filter(name__upper__regex="^doe|^ROE").order_by("id")]

print(json.dumps([list_names("default"), list_names("pagefill")]))
"""


def check_lookup(cluster: Cluster, is_control: bool) -> str:
    expected, actual = run_python(cluster, PROGRAM, URL=start_tenant(cluster), IS_CONTROL="1" if is_control else "")
    if actual != expected:
        raise BugFound(f"expected {expected}, as on SQLite, got {actual}")
    return f"the result is {actual}"


run_case(check_lookup)
