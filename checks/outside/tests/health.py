"""Answers of `baton status` for the sound record, and ways to doctor them."""

from checker.health import OVERRIDDEN
from checker.record import MS

from .doctored import add

OVERRIDE, FETCHING = f"{OVERRIDDEN}P", "it is fetching the records that the other copies have"


def said(health, reasons=(), before=(), after=(), ms=23_000):
    return {"kind": "health", "whole_since": 21_000 * MS, "begun": ms * MS, "ended": (ms + 10) * MS, "health": health,
            "reasons": {"a": list(reasons), "b": []}, "overrides": [{"a": list(it), "b": []} for it in (before, after)]}


SOUND_HEALTH = add(
    "faults",
    said("degraded", [FETCHING], ms=22_900),
    said("degraded", [OVERRIDE], "P", "P"),
    said("degraded", [OVERRIDE], before="P"),
    said("healthy", before="P"),
    said("healthy"),
)

DOCTORED_HEALTH = [
    ("S4", story, add("faults", entry)) for story, entry in [
        ("a whole line is degraded", said("degraded", [FETCHING])),
        ("it is degraded, and no copy says why", said("degraded", [], "P", "P")),
        ("an override is given as the reason, and none is listed", said("degraded", [OVERRIDE])),
        ("an override hides another complaint", said("degraded", [OVERRIDE, FETCHING], "P", "P")),
        ("an override makes it worse than degraded", said("survivor", [OVERRIDE], "P", "P")),
        ("it is healthy with an override", said("healthy", [], "P", "P")),
    ]
]
