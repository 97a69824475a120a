"""One line's record, and what its racks' logs show of its kettles."""

from collections import defaultdict
from itertools import pairwise
from types import SimpleNamespace as Entry
from typing import Any

from paired.tools import PAIRS

# In the order of their addresses.
ACTUATORS = ["FIRST", "SECOND", "LAST", "MIXER", "COUNT", "EDITION", "QUOTIENT", "FORCED"]
SAFE = {name: 0.0 for name in ACTUATORS if name not in ("COUNT", "EDITION")}
FEEDS = {"FEED1": "FIRST", "FEED2": "SECOND", "FEED3": "LAST"}
ENDED = ("complete", "stopped", "aborted")
KG_PER_PERCENT_NS = 0.2e-9
# Each tank's inlet and dose follow the kettle's actuators, in this order.
TANKS = "TU"
# What each train adds to its batches' marks.
TRAINS = {"X": 0, "Y": 25}


def mark_of(number: int) -> float:
    """The position by which a rack's log names a batch or a force."""
    return 50 + number / 1024


def number_of(mark: float) -> int:
    return round((mark - 50) * 1024) if mark else 0


def trains_of(pair: str) -> list[str]:
    return [pair + train for train in TRAINS]


class Record:
    def __init__(self, entries: list[dict[str, Any]]) -> None:
        self.all: dict[str, list[Entry]] = defaultdict(list)
        for entry in entries:
            self.all[entry["kind"]].append(Entry(**entry))
        self.kettles = [Kettle(self, unit) for unit in PAIRS]

    def is_mild(self, begun: int, ended: int) -> bool:
        """Whether the line had one fault at most at any time in between."""
        return not any(it.faults == "several" and it.begun < ended and begun < it.ended for it in self.all["episode"])

    def episode_at(self, t: int) -> str:
        return next((str(it.name) for it in reversed(self.all["episode"]) if it.begun < t), "the beginning")


class Unit:
    """One that makes batches, as its clients have seen it."""

    def __init__(self, record: Record, unit: str) -> None:
        self.unit, self._record = unit, record
        self.records = {it["batch"]["number"]: it for it in self._records_as_read()}

    def all(self, kind: str) -> list[Entry]:
        return [entry for entry in self._record.all[kind] if entry.unit == self.unit]

    def orders(self, order: str, number: int) -> list[Entry]:
        return [it for it in self.all("order") if (it.order, it.number) == (order, number)]

    def _records_as_read(self) -> list[Any]:
        read = [(it.begun, it.record) for it in self.all("shown")]
        read += [(audit.begun, it) for audit in self.all("audit") for it in audit.records if "batch" in it]
        return [it for _, it in sorted(read, key=lambda pair: pair[0])]

class Kettle(Unit):
    def __init__(self, record: Record, unit: str) -> None:
        super().__init__(record, unit)
        # How much went through each valve for each batch.
        self.charged: dict[tuple[int, str], float] = defaultdict(float)
        self.moves = self._follow_rack()
        # Other writes only keep the outputs where they are, while nobody computes.
        self.scans = [after for before, after in pairwise(self.moves) if before.count != after.count]
        self.trains = [Unit(record, name) for name in trains_of(unit)]
        self.pours = {unit + tank: self._follow_tank(len(ACTUATORS) + 2 * place) for place, tank in enumerate(TANKS)}

    def _follow_tank(self, inlet: int) -> list[Entry]:
        """Each write that has the tank's inlet open. Amounts go in steps of 1/256, which the log has rounded."""
        pours, outputs = [], defaultdict[int, float](float)
        for write in self._record.all["rack_write"]:
            if write.node == f"{self.unit}-rack":
                outputs.update(enumerate(write.values, write.first))
                if outputs[inlet]:
                    train = "Y" if outputs[inlet] > 50 + TRAINS["Y"] else "X"
                    batch = self.unit + train, number_of(outputs[inlet] - TRAINS[train])
                    pours.append(Entry(t=write.t, batch=batch, amount=round(outputs[inlet + 1] * 256) / 256))
        return pours

    def _follow_rack(self) -> list[Entry]:
        logged = (it for kind in ("rack_write", "rack_watchdog") for it in self._record.all[kind]
                  if it.node == f"{self.unit}-rack")
        moves, outputs, since = [], dict.fromkeys(ACTUATORS, 0.0), 0
        for entry in sorted(logged, key=lambda it: it.t):
            for valve in FEEDS.values():
                self.charged[number_of(outputs[valve]), valve] += outputs[valve] * (entry.t - since) * KG_PER_PERCENT_NS
            written = zip(ACTUATORS[getattr(entry, "first", 0):], getattr(entry, "values", ()), strict=False)
            outputs, since = outputs | (SAFE if entry.kind == "rack_watchdog" else dict(written)), entry.t
            opened = {valve: number_of(outputs[valve]) for valve in (*FEEDS.values(), "MIXER") if outputs[valve]}
            moves.append(Entry(
                t=entry.t, gateway=getattr(entry, "gateway", None), opened=opened, count=round(outputs["COUNT"] * 8192),
                edition=round(outputs["EDITION"] * 128), quotient=outputs["QUOTIENT"], forced=number_of(outputs["FORCED"]),
                charged={valve: self.charged[number, valve] for valve, number in opened.items()}))
        return moves


def lines_of(record: Any, kind: str, text: str | None = None) -> list[Entry]:
    return [Entry(**line) for line in record["lines"] if line["kind"] == kind and text in (None, line["text"])]
