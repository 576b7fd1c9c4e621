"""The tests of CPython's `sqlite3` that may fail, with their symptoms. See docs/python.md."""

from typing import NamedTuple


class Difference(NamedTuple):
    # Regular expressions for the test's name, and for each of its tracebacks.
    tests: str
    symptom: str
    reason: str


UNSUPPORTED = r"NotSupportedError: pagefill does not support "
DIFFERENCES = [
    Difference(
        "",
        UNSUPPORTED + r"(create_\w+|set_\w+)\(|no attribute 'enable_callback_tracebacks'",
        "the server cannot call Python",
    ),
    Difference(
        "",
        UNSUPPORTED + r"(backup|serialize|deserialize|blobopen)\(",
        "no access to the file or to a blob's pages",
    ),
    Difference(
        "",
        UNSUPPORTED + r"([gs]etlimit|[gs]etconfig|interrupt|\w*load_extension)\(",
        "the server controls limits, options and interrupts",
    ),
    Difference(
        r"\.(test_pragma)$",
        "PRAGMA count_changes is not allowed",
        "the server refuses the pragma",
    ),
    Difference(
        r"OpenTests\.|MultiprocessTests\.|\.test_(failed_open|error_code_on_exception)$"
        r"|\.test_connection_bad_reinit$",
        r"AssertionError|unexpected keyword argument 'uri'|multiple values|missing 1 required",
        "the test is about a file, which a URL replaces",
    ),
    Difference(
        r"_positional_arg(uments)?$",
        "TypeError",
        "the second argument of connect is the token, and options are keyword-only",
    ),
    Difference(
        r"\.test_table_dump$",
        "IntegrityError: FOREIGN KEY constraint failed",
        "foreign keys are on by default",
    ),
    Difference(
        r"\.test_(execute_named_param_and_sequence|connection_resource_warning)$"
        r"|DateTimeTests\.test_sqlite_(date|timestamp)$",
        r"Warning not triggered|assertEqual\(cm\.filename, __file__\)",
        "a warning is missing, or names a file of the driver",
    ),
    Difference(
        "",
        r"TypeError: .*Connection.* is not (a )?callable|module 'sqlite3' has no attribute "
        r"'(enable_shared_cache|OptimizedUnicode|version|version_info)'",
        "the interface is undocumented, or removed from later versions of sqlite3",
    ),
]
