"""One function for each promise about lots, formulas and shared vessels."""

from itertools import groupby, pairwise
from types import SimpleNamespace as Entry
from typing import Any

from paired.record import MS
from paired.rules import require

from .promise import promise
from .record import ENDED, Kettle, Record, Unit, lines_of


def turns(pours: list[Entry]) -> list[Entry]:
    """The first pour of each unbroken run of one batch's."""
    return [next(run) for _, run in groupby(pours, lambda it: it.batch)]


def records_of(kettle: Kettle) -> dict[tuple[str, int], Any]:
    return {(train.unit, number): it for train in kettle.trains for number, it in train.records.items()}


@promise("B11 A tank has one batch at a time, from its first step there to its last", "turns at a tank")
def tanks_take_turns(record: Record, kettle: Kettle, tally: Any) -> None:
    for tank, pours in kettle.pours.items():
        seen = set()
        for turn in turns(pours):
            tally.exercised += 1
            require(tally, turn.batch not in seen, turn.t, tank, record.episode_at(turn.t), "is come back to by", turn.batch)
            seen.add(turn.batch)


@promise("B12 A waiting batch holds before it takes a tank that another has abandoned", "changes of a tank's batch")
def leftovers_hold(_: Record, kettle: Kettle, tally: Any) -> None:
    records = records_of(kettle)
    for tank, pours in kettle.pours.items():
        for before, after in pairwise(turns(pours)):
            if before.batch in records and after.batch in records:
                tally.exercised += 1
                old, new = records[before.batch], records[after.batch]
                ends = lines_of(old, "state", "stopping") + lines_of(old, "state", "aborting")
                if end := min(ends, key=lambda it: it.line, default=None):
                    done = lines_of(old, "phase", "complete")
                    was_given_back = any(it.name == f"{tank}.POUR" and it.step != "FIRST" for it in done)
                    was_told = any(tank in it.text and it.unix_ms >= end.unix_ms for it in lines_of(new, "cause"))
                    is_later = new["batch"]["began_ms"] >= end.unix_ms
                    require(tally, was_given_back or is_later or was_told, after.t, after.batch, "took", tank, "of", before.batch)


@promise("B13 A batch has its lot, and the amount of its start or of its formula as last saved", "batches of trains")
def starts_are_obeyed(_: Record, kettle: Kettle, tally: Any) -> None:
    for train in kettle.trains:
        for number, it in train.records.items():
            tally.exercised += 1
            starts, batch = train.orders("start", number), it["batch"]
            start, amount = starts[0], batch["parameters"]["Amount"]
            require(tally, (batch["lot"], batch["formula"]) == (start.lot, start.formula), start.begun, start, "became", batch)
            wanted = start.parameters.get("Amount")
            if start.formula:
                version = int(lines_of(it, "formula")[0].text.removeprefix("version "))
                require(tally, version >= saved_before(train, start.begun), start.begun, start, "has only version", version)
                departs = "Amount" in (line.name for line in lines_of(it, "departure"))
                require(tally, departs == bool(wanted), start.begun, start, "is recorded as a departure:", departs)
                require(tally, wanted or amount in amounts_of(train, version), start.begun, start, "has", amount, "of", version)
            require(tally, wanted in (None, amount), start.begun, start, "has", amount)
            poured = {pour.amount for pours in kettle.pours.values() for pour in pours if pour.batch == (train.unit, number)}
            is_poured = poured == {amount} or not poured and batch["state"] != "complete"
            require(tally, is_poured, start.begun, start, "has", amount, "and the rack got", poured)


def sights(train: Unit) -> list[Entry]:
    """Each answer that a majority stood behind."""
    return [it for it in train.all("formula_change") + train.all("formula_read") if it.is_sure]


def saved_before(train: Unit, t: int) -> int:
    return max((int(it.version) for it in sights(train) if it.ended < t), default=0)


def amounts_of(train: Unit, version: int) -> set[float]:
    """A version that nobody has seen comes from a change that failed."""
    seen = {it.amount for it in sights(train) if it.version == version}
    return seen or {it.sent for it in train.all("formula_change") if not it.is_sure}


@promise("B14 A saved formula is never lost, and each version has one amount", "changes and confirmed reads")
def formulas_are_kept(record: Record, kettle: Kettle, tally: Any) -> None:
    for train in kettle.trains:
        sent = {it.sent for it in train.all("formula_change")}
        newest = Entry(version=0, amount=None)
        for it in sorted(sights(train), key=lambda it: it.begun):
            tally.exercised += 1
            if it.kind == "formula_change":
                # A change that failed earlier may have come in just behind it.
                holds = it.version > newest.version and (it.amount == it.sent or it.version > newest.version + 1)
            else:
                holds = it.version > newest.version or (it.version, it.amount) == (newest.version, newest.amount)
            was_sent = it.amount in (*sent, newest.amount)
            require(tally, holds and was_sent, it.ended, record.episode_at(it.ended), it, "after", newest)
            newest = it


@promise("B15 Every copy keeps each ended batch, with its lot and formula", "ended batches, at each look")
def ended_batches_are_kept(record: Record, kettle: Kettle, tally: Any) -> None:
    for unit in (kettle, *kettle.trains):
        ended = [it for it in unit.all("shown") if it.record["batch"]["state"] in ENDED]
        for look in unit.all("ended_batches"):
            # Two copies may differ for a moment.
            for batch in (it.record["batch"] for it in ended if it.ended < look.begun - 1000 * MS):
                tally.exercised += 1
                row = [batch["number"], batch["state"], batch["lot"], batch["formula"]]
                require(tally, look.kept.count(row) == 1, look.ended, record.episode_at(look.ended), look.copy, "lacks", row)
