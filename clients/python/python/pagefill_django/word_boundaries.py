r"""Replaces a `\b` at either end of a pattern, because that of REGEXP has other word characters.

Nothing else matches the character beyond such a boundary, so the pattern may consume it.
"""

import importlib
import re
import sys
from collections.abc import Sequence
from typing import Any

# Python's own parser. A node is an opcode and its argument.
PARSER = importlib.import_module("re._parser" if sys.version_info >= (3, 11) else "sre_parse")
Node = tuple[Any, Any]

REPETITIONS = ("MAX_REPEAT", "MIN_REPEAT")
FIRST, LAST = 0, -1
BOUNDARY = PARSER.parse(r"\b")[0]
REPLACEMENTS = {FIRST: PARSER.parse(r"\A|\W")[0], LAST: PARSER.parse(r"\W|\Z")[0]}


def split_nodes(nodes: Sequence[Node], end: int) -> tuple[Node, list[Node]]:
    """Returns the node at `end`, which is `FIRST` or `LAST`, and the others."""
    others = list(nodes)
    return others.pop(end), others


def has_word_character_at(nodes: Sequence[Node], end: int) -> bool:
    """Returns whether every match of `nodes` is certain to have a word character at `end`."""
    if not nodes:
        return False
    (opcode, argument), others = split_nodes(nodes, end)
    match opcode.name:
        case "LITERAL" | "RANGE":
            first, last = argument if opcode.name == "RANGE" else (argument, argument)
            return all(re.match(r"\w", chr(code)) for code in range(first, last + 1))
        case "CATEGORY":
            return argument.name in ("CATEGORY_DIGIT", "CATEGORY_WORD")
        case "IN":
            return all(has_word_character_at([member], end) for member in argument)
        case "BRANCH":
            # The parser moves a common prefix out, which can leave an empty branch.
            return all(has_word_character_at(branch or others, end) for branch in argument[1])
        case "SUBPATTERN":
            return has_word_character_at(argument[3], end)
        case name if name in REPETITIONS:
            minimum, _, body = argument
            return has_word_character_at(body, end) and (
                minimum > 0 or has_word_character_at(others, end)
            )
    return False


def replace_boundary(nodes: Sequence[Node], end: int) -> Sequence[Node]:
    if not nodes:
        return nodes
    node, others = split_nodes(nodes, end)
    opcode, argument = node
    if node == BOUNDARY and has_word_character_at(others, end):
        node = REPLACEMENTS[end]
    elif opcode.name == "BRANCH":
        node = opcode, (argument[0], [replace_boundary(branch, end) for branch in argument[1]])
    elif opcode.name == "SUBPATTERN" and not argument[1] & re.ASCII:
        node = opcode, (*argument[:3], replace_boundary(argument[3], end))
    return [node, *others] if end == FIRST else [*others, node]


def replace_outer_boundaries(nodes: Sequence[Node]) -> Sequence[Node]:
    return replace_boundary(replace_boundary(nodes, FIRST), LAST)
