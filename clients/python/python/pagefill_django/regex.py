"""Translates the patterns of `__regex` and `__iregex` from Python's syntax to that of REGEXP."""

import importlib
import re
import sys
from collections.abc import Sequence
from typing import Any

from django.db import OperationalError
from django.db.models import Value
from django.db.models.lookups import Regex

# Python's own parser. A node is an opcode and its argument.
PARSER = importlib.import_module("re._parser" if sys.version_info >= (3, 11) else "sre_parse")
Node = tuple[Any, Any]

# The members of each class for Unicode, and under `re.ASCII`.
CLASSES = {
    "DIGIT": (r"\d", "0-9"),
    "SPACE": (r"\s\x1c-\x1f", r" \t-\r"),
    "WORD": (r"\pL\pN_", "0-9A-Za-z_"),
}
# Without case, Python takes these four letters for one.
I_LETTERS = "iI\u0130\u0131"
REPETITIONS = ("MAX_REPEAT", "MIN_REPEAT")
# Finds what the two syntaxes read differently: `\<`, `\>`, `\b{`, and in a class `[` or an operator.
AMBIGUOUS_SYNTAX = r"(?s)^(?:[^\\]|\\.)*?(?:\\[<>]|\\b\{|\[\^?\]?(?:[^\]\\]|\\.)*?(?:\[|&&|--|~~))"
INVALID_PATTERN = "(this pattern has another meaning than in Python; pass it as a string"


def escape_character(code: int) -> str:
    character = chr(code)
    if character in r"\.+*?()|[]{}^$#&-~":
        return "\\" + character
    return character if character.isprintable() else rf"\x{{{code:x}}}"


def translate_member(node: Node, flags: int) -> str:
    """Returns a part of a character class."""
    opcode, argument = node
    if opcode.name == "NEGATE":
        return "^"
    if opcode.name == "CATEGORY":
        members = CLASSES[argument.name.rpartition("_")[2]][bool(flags & re.ASCII)]
        return f"[^{members}]" if "_NOT_" in argument.name else members
    first, last = argument if opcode.name == "RANGE" else (argument, argument)
    members = escape_character(first) + (f"-{escape_character(last)}" if last != first else "")
    has_i = flags & re.IGNORECASE and any(first <= ord(letter) <= last for letter in I_LETTERS)
    return members + (I_LETTERS if has_i else "")


def translate_anchor(name: str, flags: int, is_last: bool) -> str:
    if name == "AT_END" and not flags & re.MULTILINE:
        # Python's `$` also matches before a final newline, which this has to consume.
        if not is_last:
            raise re.error("`$` must end the pattern or one of its alternatives")
        return r"\n?$"
    unicode_flag = "-u" if flags & re.ASCII else "u"
    return {
        "AT_BEGINNING": "(?m:^)" if flags & re.MULTILINE else "^",
        "AT_BEGINNING_STRING": "^",
        "AT_END": "(?m:$)",
        "AT_END_STRING": "$",
        "AT_BOUNDARY": rf"(?{unicode_flag}:\b)",
        "AT_NON_BOUNDARY": rf"(?{unicode_flag}:\B)",
    }[name]


def translate_node(node: Node, flags: int, is_last: bool) -> str:
    """`is_last` says that a match which has got past `node` to the text's last newline succeeds."""
    opcode, argument = node
    match opcode.name:
        case "LITERAL":
            members = translate_member(node, flags)
            return f"[{members}]" if members.endswith(I_LETTERS) else members
        case "NOT_LITERAL":
            return f"[^{translate_member(node, flags)}]"
        case "IN":
            return f"[{''.join(translate_member(member, flags) for member in argument)}]"
        case "ANY":
            return "(?s:.)" if flags & re.DOTALL else "."
        case "AT":
            return translate_anchor(argument.name, flags, is_last)
        case "BRANCH":
            return f"({'|'.join(translate_nodes(nodes, flags, is_last) for nodes in argument[1])})"
        case "SUBPATTERN":
            _, added_flags, removed_flags, nodes = argument
            flags &= ~re.ASCII if added_flags & re.UNICODE else -1
            text = translate_nodes(nodes, (flags | added_flags) & ~removed_flags, is_last)
            case_flag = "-i" * bool(removed_flags & re.IGNORECASE) + "i" * bool(
                added_flags & re.IGNORECASE
            )
            return f"(?{case_flag}:{text})" if case_flag else f"({text})"
        case name if name in REPETITIONS:
            minimum, maximum, nodes = argument
            text = translate_nodes(nodes, flags, is_last and minimum <= 1)
            is_atom = len(nodes) == 1 and nodes[0][0].name not in ("AT", *REPETITIONS)
            bounds = f"{{{minimum},{'' if maximum == PARSER.MAXREPEAT else maximum}}}"
            bounds = {"{0,}": "*", "{1,}": "+", "{0,1}": "?"}.get(bounds, bounds)
            return (text if is_atom else f"({text})") + bounds
    raise re.error("look-around, backreferences and atomic or possessive forms are not supported")


def translate_nodes(nodes: Sequence[Node], flags: int, is_last: bool) -> str:
    if flags & re.ASCII and flags & re.IGNORECASE:
        raise re.error("the flag `a` is not supported in a pattern that ignores case")
    parts = []
    for opcode, argument in reversed(list(nodes)):
        parts.append(translate_node((opcode, argument), flags, is_last))
        is_optional = opcode.name in REPETITIONS and argument[0] == 0
        is_last &= is_optional or (opcode.name == "AT" and argument.name == "AT_END")
    return "".join(reversed(parts))


def translate_pattern(pattern: str) -> str:
    """Returns a pattern that REGEXP finds in the texts in which `re.search` finds `pattern`."""
    try:
        nodes = PARSER.parse(pattern)
        flags = nodes.state.flags
        return "(?i)" * bool(flags & re.IGNORECASE) + translate_nodes(nodes, flags, True)
    except (re.error, OverflowError, ValueError) as error:
        raise OperationalError(f"cannot use the pattern {pattern!r}: {error}") from error


def compile_lookup(lookup: Regex, compiler: Any, connection: Any) -> tuple[str, Sequence[object]]:
    """Compiles a lookup for any SQLite backend."""
    if connection.display_name != "pagefill":
        return lookup.as_sql(compiler, connection)  # type: ignore[no-any-return]
    text_sql, text_params = lookup.process_lhs(compiler, connection)
    prefix = "(?i)" if lookup.lookup_name == "iregex" else ""
    pattern = lookup.rhs.value if isinstance(lookup.rhs, Value) else lookup.rhs
    if isinstance(pattern, str):
        return f"{text_sql} REGEXP %s", [*text_params, translate_pattern(prefix + pattern)]
    # Only the server knows this pattern, so it cannot be translated.
    sql, params = lookup.process_rhs(compiler, connection)
    return (
        f"{text_sql} REGEXP iif({sql} REGEXP %s, %s, %s || {sql})",
        [*text_params, *params, AMBIGUOUS_SYNTAX, INVALID_PATTERN, prefix, *params],
    )
