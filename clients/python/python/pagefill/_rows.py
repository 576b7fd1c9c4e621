"""Turns a result's tuples into what converters, `text_factory` and `row_factory` ask for."""

from __future__ import annotations

import math
import re
import sqlite3
from collections.abc import Callable
from contextlib import closing
from functools import lru_cache
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from typing_extensions import Self

# A column's name and declared type.
Column = tuple[str, str | None]
Converter = Callable[[bytes], Any]
Description = tuple[tuple[str, None, None, None, None, None, None], ...]

COLUMN_TYPE_PATTERN = re.compile(r"\[([^][]*)]")
COLUMN_SUFFIX_PATTERN = re.compile(r" ?\[.*", re.DOTALL)
DECLARED_TYPE_PATTERN = re.compile(r"[ (].*", re.DOTALL)


class Row(sqlite3.Row):
    """`sqlite3.Row`, whose constructor also accepts the cursors of this package."""

    __slots__ = ()

    def __new__(cls, cursor: Any, values: tuple[Any, ...], /) -> Self:
        if hasattr(cursor, "_description"):
            cursor = create_local_cursor(cursor.description)
        return super().__new__(cls, cursor, values)


def is_row_class(factory: object) -> bool:
    return isinstance(factory, type) and issubclass(factory, sqlite3.Row)


@lru_cache(maxsize=256)
def create_local_cursor(description: Description | None) -> sqlite3.Cursor:
    """Returns a cursor with `description`, as `sqlite3.Row` reads its names only from its own."""
    names = (column[0].replace('"', '""') for column in description or ())
    columns = ", ".join(f'NULL AS "{name}"' for name in names)
    with closing(sqlite3.connect(":memory:", check_same_thread=False)) as connection:
        return connection.execute(f"SELECT {columns} WHERE 0" if columns else "")


@lru_cache(maxsize=256)
def create_description(columns: tuple[Column, ...], detect_types: int) -> Description | None:
    names = [name for name, _ in columns]
    if detect_types & sqlite3.PARSE_COLNAMES:
        names = [COLUMN_SUFFIX_PATTERN.sub("", name) for name in names]
    return tuple((name, None, None, None, None, None, None) for name in names) or None


@lru_cache(maxsize=4096)
def list_type_names(column: Column, detect_types: int) -> list[str]:
    """Returns the keys under which `sqlite3` looks for the converter of `column`, in order."""
    name, declared_type = column
    type_names = []
    if detect_types & sqlite3.PARSE_COLNAMES:
        type_names += COLUMN_TYPE_PATTERN.findall(name)[:1]
    if detect_types & sqlite3.PARSE_DECLTYPES and declared_type is not None:
        type_names.append(DECLARED_TYPE_PATTERN.sub("", declared_type))
    return [type_name.upper() for type_name in type_names]


def find_converters(columns: tuple[Column, ...], detect_types: int) -> dict[int, Converter]:
    """Returns the converters by the index of their column."""
    converters = {}
    for index, column in enumerate(columns):
        for type_name in list_type_names(column, detect_types):
            if type_name in sqlite3.converters:
                converters[index] = sqlite3.converters[type_name]
                break
    return converters


def format_float(value: float) -> str:
    """Follows SQLite's conversion of a float to text, with more digits if 15 would round it."""
    if math.isinf(value):
        return "Inf" if value > 0 else "-Inf"
    text = f"{value:.15g}"
    mantissa, separator, exponent = (text if float(text) == value else repr(value)).partition("e")
    return mantissa + ("" if "." in mantissa else ".0") + separator + exponent


def apply_converter(converter: Converter, value: object) -> Any:
    if isinstance(value, bytes | bytearray):
        data = bytes(value)
    else:
        data = (format_float(value) if isinstance(value, float) else str(value)).encode()
    return converter(data) if data else None


def convert_text(value: str | bytearray, text_factory: Converter, column_name: str) -> Any:
    """A `bytearray` holds text that is not valid UTF-8."""
    if text_factory is not str:
        return text_factory(value.encode() if isinstance(value, str) else bytes(value))
    if isinstance(value, str):
        return value
    text = value.decode(errors="replace")
    raise sqlite3.OperationalError(
        f"Could not decode to UTF-8 column '{column_name}' with text '{text}'"
    )
