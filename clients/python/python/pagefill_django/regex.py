"""Translates the patterns of `__regex` and `__iregex` from Python's syntax to that of REGEXP."""

import re
from collections.abc import Sequence
from typing import Any

from django.db import OperationalError
from django.db.models import Value
from django.db.models.lookups import Regex

from .word_boundaries import PARSER, REPETITIONS, Node, replace_outer_boundaries

# The members of each class for Unicode, and under `re.ASCII`.
CLASSES = {
    "DIGIT": (r"\d", "0-9"),
    "SPACE": (r"\s\x1c-\x1f", r" \t-\r"),
    "WORD": (r"\pL\pN_", "0-9A-Za-z_"),
}
# Without case, Python takes these four letters for one.
I_LETTERS = "iI\u0130\u0131"
# Finds what the two syntaxes read differently: `\<`, `\>`, `\b{`, and in a class `[` or an operator.
AMBIGUOUS_SYNTAX = r"(?s)^(?:[^\\]|\\.)*?(?:\\[<>]|\\b\{|\[\^?\]?(?:[^\]\\]|\\.)*?(?:\[|&&|--|~~))"
INVALID_PATTERN = "(this pattern has another meaning than in Python; pass it as a string"
# Word characters for only one of the two, such as combining marks and superscript digits.
AMBIGUOUS_CHARACTER = r"[\w~~[\pL\pN_]]"
INVALID_BOUNDARY = r"(this \b or \B cannot be evaluated as in Python on a text with combining marks"
UNICODE_BOUNDARY_PATTERN = re.compile(r"\(\?u:\\[bB]\)")
# The parts of an untranslated pattern, each with the texts in which it has another meaning.
AMBIGUOUS_COMBINATIONS = (
    (r"\$", r"\n$"),
    (r"\\[bBwW]", AMBIGUOUS_CHARACTER),
    (r"\\[sS]", r"[\x1c-\x1f]"),
    (r"\\B", "^$"),
    (r"\(\?[a-z]*i", "[\u0130\u0131]"),
    ("(?s)\\(\\?[a-z]*i.*[\u0130\u0131]", "[iI]"),
)
# Truth values, for which `min` is AND and `max` is OR.
NEVER, MAYBE, ALWAYS = range(3)
# Whether the rest of a pattern matches before the text's final newline, and at the text's end.
Outcomes = tuple[int, int]
# SQL and its parameters.
Expression = tuple[str, Sequence[object]]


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


def matches_newline(node: Node, flags: int) -> bool:
    """`node` is a character, a class, or a member of a class."""
    opcode, argument = node
    match opcode.name:
        case "LITERAL" | "NOT_LITERAL":
            return bool((argument == ord("\n")) == (opcode.name == "LITERAL"))
        case "RANGE":
            return bool(argument[0] <= ord("\n") <= argument[1])
        case "CATEGORY":
            return bool(argument.name.endswith("SPACE") != ("_NOT_" in argument.name))
        case "IN":
            is_negated: bool = argument[0][0].name == "NEGATE"
            return any(matches_newline(member, flags) for member in argument) != is_negated
    return opcode.name == "ANY" and bool(flags & re.DOTALL)


def combine_alternatives(alternatives: Sequence[Outcomes]) -> Outcomes:
    return max(first for first, _ in alternatives), max(second for _, second in alternatives)


def compute_outcomes(nodes: Sequence[Node], flags: int, rest: Outcomes) -> Outcomes:
    """Returns the outcomes of `nodes`, followed by a pattern whose outcomes are `rest`."""
    for opcode, argument in reversed(list(nodes)):
        match opcode.name:
            case "AT" if argument.name == "AT_END":
                pass
            case "AT" if argument.name == "AT_END_STRING":
                rest = NEVER, rest[1]
            case "AT":
                rest = min(rest[0], MAYBE), min(rest[1], MAYBE)
            case "BRANCH":
                rest = combine_alternatives(
                    [compute_outcomes(branch, flags, rest) for branch in argument[1]]
                )
            case "SUBPATTERN":
                rest = compute_outcomes(argument[3], (flags | argument[1]) & ~argument[2], rest)
            case name if name in REPETITIONS:
                minimum, maximum, body = argument
                # At most one character is left, so further iterations change nothing.
                counts = range(min(minimum, 2), min(maximum, 2) + 1)
                iterations = list_iteration_outcomes(body, flags, rest)
                rest = combine_alternatives([iterations[count] for count in counts])
            case _:
                rest = rest[1] if matches_newline((opcode, argument), flags) else NEVER, NEVER
    return rest


def list_iteration_outcomes(body: Sequence[Node], flags: int, rest: Outcomes) -> list[Outcomes]:
    """Returns the outcomes of 0, 1 and 2 iterations of `body`, followed by `rest`."""
    once = compute_outcomes(body, flags, rest)
    return [rest, once, once if once == rest else compute_outcomes(body, flags, once)]


def translate_anchor(name: str, flags: int, rest: Outcomes) -> str:
    if name == "AT_END" and not flags & re.MULTILINE:
        # Python's `$` also matches before a final newline, which this has to consume.
        if rest == (ALWAYS, ALWAYS):
            return r"\n?$"
        if rest[0] == NEVER:
            return "$"
        raise re.error("`$` is followed by an anchor or by a part that must match a newline")
    unicode_flag = "-u" if flags & re.ASCII else "u"
    return {
        "AT_BEGINNING": "(?m:^)" if flags & re.MULTILINE else "^",
        "AT_BEGINNING_STRING": "^",
        "AT_END": "(?m:$)",
        "AT_END_STRING": "$",
        "AT_BOUNDARY": rf"(?{unicode_flag}:\b)",
        "AT_NON_BOUNDARY": rf"(?{unicode_flag}:\B)",
    }[name]


def translate_node(node: Node, flags: int, rest: Outcomes) -> str:
    """`rest` has the outcomes of the pattern after `node`."""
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
            return translate_anchor(argument.name, flags, rest)
        case "BRANCH":
            return f"({'|'.join(translate_nodes(nodes, flags, rest) for nodes in argument[1])})"
        case "SUBPATTERN":
            _, added_flags, removed_flags, nodes = argument
            flags &= ~re.ASCII if added_flags & re.UNICODE else -1
            text = translate_nodes(nodes, (flags | added_flags) & ~removed_flags, rest)
            case_flag = "-i" * bool(removed_flags & re.IGNORECASE) + "i" * bool(
                added_flags & re.IGNORECASE
            )
            return f"(?{case_flag}:{text})" if case_flag else f"({text})"
        case name if name in REPETITIONS:
            minimum, maximum, nodes = argument
            # What follows an iteration depends on its number.
            iterations = list_iteration_outcomes(nodes, flags, rest)
            required = iterations[: max(minimum, 1)]
            possible = iterations[: max(maximum, 1)]
            best = combine_alternatives(possible)
            before_newline, at_end = (
                best[index] if all(item[index] == best[index] for item in required) else MAYBE
                for index in range(2)
            )
            text = translate_nodes(nodes, flags, (before_newline, at_end))
            is_atom = len(nodes) == 1 and nodes[0][0].name not in ("AT", *REPETITIONS)
            bounds = f"{{{minimum},{'' if maximum == PARSER.MAXREPEAT else maximum}}}"
            bounds = {"{0,}": "*", "{1,}": "+", "{0,1}": "?"}.get(bounds, bounds)
            return (text if is_atom else f"({text})") + bounds
    raise re.error("look-around, backreferences and atomic or possessive forms are not supported")


def translate_nodes(nodes: Sequence[Node], flags: int, rest: Outcomes) -> str:
    if flags & re.ASCII and flags & re.IGNORECASE:
        raise re.error("the flag `a` is not supported in a pattern that ignores case")
    parts = []
    for node in reversed(list(nodes)):
        parts.append(translate_node(node, flags, rest))
        rest = compute_outcomes([node], flags, rest)
    return "".join(reversed(parts))


def translate_pattern(pattern: str) -> str:
    """Returns a pattern that REGEXP finds in the texts in which `re.search` finds `pattern`.

    `compile_match` handles the texts on which the two disagree about an inner word boundary.
    """
    try:
        nodes = PARSER.parse(pattern)
        flags = nodes.state.flags
        if not flags & re.ASCII:
            nodes = replace_outer_boundaries(nodes)
        text = translate_nodes(nodes, flags, (ALWAYS, ALWAYS))
        return "(?i)" * bool(flags & re.IGNORECASE) + text
    except (re.error, OverflowError, ValueError) as error:
        raise OperationalError(f"cannot use the pattern {pattern!r}: {error}") from error


def compile_match(pattern: str, text_sql: str, text_params: Sequence[object]) -> Expression:
    """Returns a condition that equals `re.search`, and fails on a text for which it cannot."""
    translation = translate_pattern(pattern)
    # The server compiles a pattern once only if it is constant.
    match_sql = f"{text_sql} REGEXP %s"
    sql, params = match_sql, [*text_params, translation]
    if (unbounded := UNICODE_BOUNDARY_PATTERN.sub("()", translation)) != translation:
        sql = f"iif({match_sql} AND {match_sql}, {match_sql}, {sql})"
        patterns = AMBIGUOUS_CHARACTER, unbounded, INVALID_BOUNDARY
        params[:0] = [param for pattern in patterns for param in (*text_params, pattern)]
    # Before Python 3.14, `\B` does not match the empty text.
    if r"u:\B)" in translation and not re.search(pattern, ""):
        sql = f"({sql} AND {text_sql} != '')"
        params += text_params
    return sql, params


def compile_computed_pattern(
    sql: str, params: Sequence[object], text_sql: str, text_params: Sequence[object]
) -> Expression:
    """Only the server knows this pattern, so it is invalid wherever it would need a translation."""
    condition, condition_params = f"{sql} REGEXP %s", [*params, AMBIGUOUS_SYNTAX]
    for syntax, ambiguous_text in AMBIGUOUS_COMBINATIONS:
        condition += f" OR ({text_sql} REGEXP %s AND {sql} REGEXP %s)"
        condition_params += [*text_params, ambiguous_text, *params, syntax]
    return f"iif({condition}, %s, {sql})", [*condition_params, INVALID_PATTERN, *params]


def compile_lookup(lookup: Regex, compiler: Any, connection: Any) -> Expression:
    """Compiles a lookup for any SQLite backend."""
    if connection.display_name != "pagefill":
        return lookup.as_sql(compiler, connection)  # type: ignore[no-any-return]
    text_sql, text_params = lookup.process_lhs(compiler, connection)
    prefix = "(?i)" if lookup.lookup_name == "iregex" else ""
    pattern = lookup.rhs.value if isinstance(lookup.rhs, Value) else lookup.rhs
    if isinstance(pattern, str) and not lookup.bilateral_transforms:
        return compile_match(prefix + pattern, text_sql, text_params)
    sql, params = lookup.process_rhs(compiler, connection)
    sql, params = compile_computed_pattern(
        f"(%s || {sql})", [prefix, *params], text_sql, text_params
    )
    return f"{text_sql} REGEXP {sql}", [*text_params, *params]
