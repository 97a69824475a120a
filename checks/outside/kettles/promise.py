"""How a rule for kettles is declared."""

from collections.abc import Callable
from types import SimpleNamespace as Entry
from typing import Any

from .record import Kettle, Record

Rule = Callable[[Record, Kettle, Any], None]
RULES: list[Entry] = []


def promise(name: str, unit: str, after: str | None = None) -> Callable[[Rule], Rule]:
    """A rule is applied to each kettle. It must judge something in every run, or in each that plays the episode `after`."""

    def register(check: Rule) -> Rule:
        RULES.append(Entry(promise=name, unit=unit, after=after, check=check))
        return check

    return register
