"""One paired line's record, and what its racks' logs show."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from types import SimpleNamespace as Entry
from typing import Any

from .tools import PAIRS

MS = 1_000_000
# In the order of their addresses.
ACTUATORS = ["INTEGRAL", "RAMP", "SETTING", "MOTOR", "DOSE"]


class Record:
    def __init__(self, entries: list[dict[str, Any]]) -> None:
        self.all: dict[str, list[Entry]] = defaultdict(list)
        for entry in entries:
            self.all[entry["kind"]].append(Entry(**entry))
        cycles = defaultdict(list)
        for cycle in self.all["gateway_cycle"]:
            cycles[cycle.node].append(cycle)
        for write in self.all["rack_write"]:
            write.outputs = dict(zip(ACTUATORS[getattr(write, "first", 0):], getattr(write, "values", ()), strict=False))
            count = bisect_right(cycles[write.gateway], write.t, key=lambda cycle: cycle.t)
            write.command = cycles[write.gateway][count - 1] if count else None
        for trip in self.all["rack_watchdog"]:
            trip.outputs = {name: 0 for name in ACTUATORS if name != "SETTING"}

    def at_rack(self, pair: str, *kinds: str) -> list[Entry]:
        entries = (entry for kind in kinds for entry in self.all[f"rack_{kind}"] if entry.node == f"{pair}-rack")
        return sorted(entries, key=lambda entry: entry.t)

    def moves(self, pair: str, actuator: str) -> list[Entry]:
        return [entry for entry in self.at_rack(pair, "write", "watchdog") if actuator in entry.outputs]

    def commands(self, pair: str) -> list[Entry]:
        """The writes that take a permit, as all do but one that only closes a dose."""
        return [write for write in self.at_rack(pair, "write") if write.outputs != {"DOSE": 0}]

    def episodes(self, *faults: str) -> list[Entry]:
        return [episode for episode in self.all["episode"] if episode.faults in faults]

    def openings(self) -> Iterator[Entry]:
        """Each time that a dosing valve stood open. One that the run's end found open ends there."""
        for pair in PAIRS:
            value, since = 0.0, 0
            moves = [(move.t, move.outputs["DOSE"]) for move in self.moves(pair, "DOSE")]
            for t, output in [*moves, (self.all["end"][0].t, 0)]:
                if output != value:
                    if value:
                        yield Entry(dose=name_of(pair, value), begun=since, ended=t)
                    value, since = output, t


def name_of(pair: str, value: float) -> tuple[str, int]:
    return pair, round(value * 128)
