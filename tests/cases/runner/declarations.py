"""Reads `CASES` and `RESOURCES` from each script. Importing a script would run it, so they are read from its source."""

import ast
from dataclasses import dataclass
from pathlib import Path

from harness import Case, Resources

CASES_DIRECTORY = Path(__file__).resolve().parents[1]
LIBRARY_PACKAGES = {"runner", "support"}


@dataclass(frozen=True)
class DeclaredCase:
    script_path: Path
    case: Case
    resources: Resources

    @property
    def name(self) -> str:
        return f"{self.script_path.parent.name}/{self.script_path.name} {self.case.flags}".strip()

    def matches_selector(self, selector: str) -> bool:
        """`selector` is a bug number, a range such as `1-30`, or a part of the path and flags."""
        first, _, last = selector.partition("-")
        if first.isdigit():
            return self.case.bug is not None and int(first) <= self.case.bug <= int(last or first)
        return selector.removeprefix("tests/cases/") in self.name


def read_script_cases(script_path: Path) -> list[DeclaredCase]:
    values = {
        name: eval(ast.unparse(node.value), {"Case": Case, "Resources": Resources})
        for node in ast.parse(script_path.read_text(), script_path).body
        if isinstance(node, ast.Assign) and (name := ast.unparse(node.targets[0])) in ("CASES", "RESOURCES")
    }
    if not values.get("CASES"):
        raise ValueError(f"{script_path} must define CASES, a list of at least one harness.Case")
    return [DeclaredCase(script_path, case, values.get("RESOURCES", Resources())) for case in values["CASES"]]


def read_cases(directory: Path = CASES_DIRECTORY) -> list[DeclaredCase]:
    script_paths = [path for path in sorted(directory.glob("*/*.py")) if path.parent.name not in LIBRARY_PACKAGES]
    return [case for path in script_paths for case in read_script_cases(path)]
