r"""Django's `__regex` returns other rows than on SQLite for a pattern with `\<` or `&&`, without an error.

With `--date`, a `__date` lookup fails once any row has the date 9999-12-31. `--control` uses a pattern without
backslashes, and the year 9998.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import run_python
from support.tenant import list_seed_urls, start_group

CASES = [Case(bug=333), Case(bug=333, flags="--date")]

PROGRAM = """
import datetime, json, os
import django
from django.conf import settings

settings.configure(USE_TZ=True, TIME_ZONE="America/New_York", DATABASES={
    "default": {"ENGINE": "django.db.backends.sqlite3", "NAME": ":memory:"},
    "pagefill": {"ENGINE": "pagefill_django", "NAME": os.environ["URL"]},
})
django.setup()
from django.db import Error, connections, models

class Note(models.Model):
    body = models.TextField()
    expires_at = models.DateTimeField()

    class Meta:
        app_label = "notes"

def list_bodies(alias):
    with connections[alias].schema_editor() as editor:
        editor.create_model(Note)
    notes = Note.objects.using(alias)
    for body, year in [("<b>bold</b>", 2030), ("plan b", int(os.environ["YEAR"]))]:
        notes.create(body=body, expires_at=datetime.datetime(year, 12, 31, tzinfo=datetime.timezone.utc))
    try:
        return [note.body for note in notes.filter(**json.loads(os.environ["LOOKUP"])).order_by("id")]
    except Error as error:
        return str(error)

print(json.dumps([list_bodies("default"), list_bodies("pagefill")]))
"""


def check_lookup(cluster: Cluster, is_control: bool) -> str:
    start_group(cluster)
    if "--date" in sys.argv:
        lookup = '{"expires_at__date__gte": "2029-01-01"}'
    else:
        lookup = '{"body__regex": "<b>"}' if is_control else r'{"body__regex": "\\<b\\>"}'
    year = "9999" if "--date" in sys.argv and not is_control else "9998"
    expected, actual = run_python(cluster, PROGRAM, URL=list_seed_urls(cluster), LOOKUP=lookup, YEAR=year)
    is_refused_pattern = "--date" not in sys.argv and isinstance(actual, str)
    if actual != expected and not is_refused_pattern:
        raise BugFound(f"expected {expected} for {lookup}, as on SQLite, got {actual}")
    return f"the result is {actual}"


run_case(check_lookup)
