"""A function that an automatic extension defines is silently replaced by the server's of the same name.

The program defines a Unicode-aware `lower`. A statement that names it must use it, or fail.
`--control` defines it after the open instead of in `sqlite3_auto_extension`.
"""

import ctypes
from typing import Any

from harness import BugFound, Case, Cluster, run_case
from support.c_library import Database, SqliteError, load_library
from support.tenant import start_tenant

CASES = [Case(bug=338)]

SQLITE_UTF8 = 1
SQLITE_TRANSIENT = ctypes.c_void_p(-1)
ScalarFunction = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_int, ctypes.POINTER(ctypes.c_void_p))
EntryPoint = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_void_p)


def check_function(cluster: Cluster, is_control: bool) -> str:
    url, library = start_tenant(cluster), load_library()
    library.sqlite3_value_text.restype = ctypes.c_char_p

    @ScalarFunction
    def convert_to_lowercase(context: int, _: int, arguments: Any) -> None:
        text = library.sqlite3_value_text(ctypes.c_void_p(arguments[0])).decode().lower().encode()
        library.sqlite3_result_text(ctypes.c_void_p(context), text, -1, SQLITE_TRANSIENT)

    @EntryPoint
    def define_function(handle: int, *_: Any) -> int:
        arguments = (b"lower", 1, SQLITE_UTF8, None, convert_to_lowercase, None, None)
        return library.sqlite3_create_function(ctypes.c_void_p(handle), *arguments)

    def find_user(name: Any) -> Any:
        database = Database(name)
        if is_control:
            define_function(database.handle, None, None)
        database.execute_script("CREATE TABLE users (name); INSERT INTO users VALUES ('ÉMILE')")
        return database.query_rows("SELECT name FROM users WHERE lower(name) = 'émile'")

    if not is_control:
        library.sqlite3_auto_extension(define_function)
    expected = find_user(cluster.directory / "local.db")
    try:
        actual = find_user(url)
    except SqliteError as error:
        return f"the tenant refuses it with {error}"
    if actual != expected:
        raise BugFound(f"a file returns {expected}, and the tenant returns {actual} without an error")
    return "the tenant uses the function"


run_case(check_function)
