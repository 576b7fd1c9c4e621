"""The added SQL functions convert some arguments with a loss, and return a wrong result without an error.

`blob`: `reverse`, `repeat`, `lpad` and `rpad` replace each byte of a blob that is not UTF-8 with U+FFFD.
`integer`: `bitxor` rounds an integer above 2^53 that is given as text, which SQLite's `|` reads exactly.
`real`: a real becomes other text than SQLite's own conversion gives.
An error is accepted too. `--control` uses ASCII bytes, a small integer, and a real without an exponent.
"""

import sys

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.tenant import start_tenant_server

CASES = [
    Case(bug=332, flags="blob"),
    Case(bug=332, flags="integer"),
    Case(bug=332, flags="real"),
]


def list_equal_expressions(is_control: bool) -> list[tuple[str, str]]:
    if "integer" in sys.argv:
        text = "'12'" if is_control else "'9007199254740993'"
        return [(f"bitxor({text}, 0)", f"{text} | 0")]
    if "real" in sys.argv:
        real = "0.5" if is_control else "0.00001"
        return [(call.format(real), call.format(f"CAST({real} AS TEXT)")) for call in ("rpad({}, 8, '_')", "md5({})")]
    byte = "7A" if is_control else "FF"
    return [
        (f"hex(reverse(x'{byte}0102'))", f"'0201{byte}'"),
        (f"hex(repeat(x'{byte}', 2))", f"'{byte}{byte}'"),
        (f"hex(lpad(x'{byte}', 3, x'01'))", f"'0101{byte}'"),
        (f"hex(rpad(x'01', 2, x'{byte}'))", f"'01{byte}'"),
    ]


def check_functions(cluster: Cluster, is_control: bool) -> str:
    start_tenant_server(cluster)
    differences = []
    for expression, reference in list_equal_expressions(is_control):
        [(expected,)] = cluster.execute_sql("app", f"SELECT {reference}")
        try:
            [(actual,)] = cluster.execute_sql("app", f"SELECT {expression}")
        except RequestError as error:
            if error.code.startswith("SQLITE_"):
                continue
            raise
        if actual != expected:
            differences.append(f"{expression}: expected {expected}, got {actual}")
    if differences:
        raise BugFound("; ".join(differences))
    return "no result differs"


run_case(check_functions)
