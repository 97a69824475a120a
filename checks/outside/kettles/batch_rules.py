"""One function for each promise about batches."""

import re
from collections import Counter
from itertools import pairwise
from typing import Any

from paired.record import MS
from paired.rules import require

from .promise import promise
from .record import ENDED, FEEDS, Kettle, Record, lines_of, number_of

STAGE = {"FIRST": 1, "SECOND": 2, "MIXER": 2, "LAST": 3}
AFTER = {"FEED1": [], "FEED2": ["FEED1"], "MIX": ["FEED1"], "TASTE": ["FEED2", "MIX"], "FEED3": ["TASTE"]}
# One that is held while it is starting has moved nothing, and waits for its turn again.
LIFE_OF_A_STEP = "(starting idle )*starting running ((holding|held|restarting|running) )*complete"
MIXING_SCANS = 20
EXPIRED = "ended: its time ran out"
UNSURE = "some forces, writes or actions may be missing"
# A meter advances by a cycle's flow at a time, which is 1 kg. A reading may be five cycles old.
METER_ERROR_KG, READING_AGE_SCANS = 3, 5


def amount_of(kettle: Kettle, number: int) -> float:
    return max((float(start.parameters["Amount"]) for start in kettle.orders("start", number)), default=0)


def completed(kettle: Kettle) -> dict[int, Any]:
    return {number: it for number, it in kettle.records.items() if it["batch"]["state"] == "complete"}


@promise("B1 At the rack, no batch or step comes again, or out of turn", "steps")
def steps_take_turns(record: Record, kettle: Kettle, tally: Any) -> None:
    reached = (0, 0)
    for move in kettle.moves:
        if places := {(number, STAGE[valve]) for valve, number in move.opened.items()}:
            tally.exercised += max(places) > reached
            reached = max(reached, *places)
            require(tally, places == {reached}, move.t, kettle.unit, record.episode_at(move.t), move, "follows", reached)


@promise("B2 A complete batch had each step once, with what was ordered", "complete batches")
def no_step_is_skipped(_: Record, kettle: Kettle, tally: Any) -> None:
    for number, it in completed(kettle).items():
        tally.exercised += 1
        begun, ended = (lines_of(it, "phase", state) for state in ("starting", "complete"))
        for step in AFTER:
            states = " ".join(line.text for line in lines_of(it, "phase") if line.step == step)
            require(tally, re.fullmatch(LIFE_OF_A_STEP, states), 0, kettle.unit, number, step, states)
        for start in begun:
            require(tally, set(AFTER[start.step]) <= {end.step for end in ended if end.line < start.line}, 0, kettle.unit, start)
        outputs, amount = {step["name"]: step["outputs"] for step in it["batch"]["steps"]}, amount_of(kettle, number)
        given = it["batch"]["parameters"]
        require(tally, (number_of(given["Mark"]), given["Amount"]) == (number, amount), 0, kettle.unit, number, given)
        require(tally, number_of(outputs["TASTE"].get("Found", 0)) == number, 0, kettle.unit, number, outputs)
        for step, valve in FEEDS.items():
            true, said = kettle.charged[number, valve], outputs[step].get("Charged", 0)
            require(tally, amount <= said <= true + METER_ERROR_KG, 0, kettle.unit, number, step, amount, "kg:", said, "of", true)


@promise("B3 No scan keeps a feed open once its amount is in", "charges")
def nothing_is_overcharged(record: Record, kettle: Kettle, tally: Any) -> None:
    """A valve holds while nobody drives, so this counts scans. The length of such gaps is another rule's."""
    beyond: Counter[tuple[int, str]] = Counter()
    amounts = {number: amount_of(kettle, number) for number, _ in kettle.charged}
    for scan in kettle.scans:
        for valve in scan.opened.keys() & FEEDS.values():
            number = scan.opened[valve]
            beyond[number, valve] += scan.charged[valve] > amounts[number] + METER_ERROR_KG
            require(tally, beyond[number, valve] <= READING_AGE_SCANS, scan.t, kettle.unit, record.episode_at(scan.t), scan)
    tally.exercised += len(beyond)


@promise("B4 Through any one fault, a timed step takes just its scans", "timed steps")
def timers_go_on(record: Record, kettle: Kettle, tally: Any) -> None:
    """A scan may never reach the rack, so the step's length lies between two bounds."""
    for number, it in completed(kettle).items():
        places = [place for place, scan in enumerate(kettle.scans) if scan.opened.get("MIXER") == number]
        require(tally, places, 0, kettle.unit, "never mixed batch", number)
        if places and not any(line.step == "MIX" for line in lines_of(it, "phase", "held")):
            before, first, last, after = (kettle.scans[place] for place in (places[0] - 1, places[0], places[-1], places[-1] + 1))
            tally.exercised += 1
            is_exact = last.count - first.count < MIXING_SCANS < after.count - before.count
            require(tally, is_exact, first.t, kettle.unit, record.episode_at(last.t), before, first, last, after)


@promise("B5 No one fault, switch or revision holds a batch", "such episodes, at each kettle", after="machine_fails")
def takeovers_hold_nothing(record: Record, kettle: Kettle, tally: Any) -> None:
    tally.exercised += sum(episode.faults != "several" for episode in record.all["episode"])
    to_ours = record.all["end"][0].t - record.all["end"][0].unix_ns
    for number, it in kettle.records.items():
        for cause in lines_of(it, "cause"):
            t = cause.unix_ms * MS + to_ours
            is_ordered = "operator" in cause.text and kettle.orders("hold", number)
            require(tally, is_ordered or not record.is_mild(t, t), t, kettle.unit, record.episode_at(t), number, cause.text)


@promise("B6 After a blackout a batch holds, says why, and waits to be resumed", "blackouts, at each kettle", after="blackout")
def blackouts_hold(record: Record, kettle: Kettle, tally: Any) -> None:
    for blackout in record.all["blackout"]:
        tally.exercised += 1
        begun = {number for move in kettle.moves if move.t < blackout.t for number in move.opened.values()}
        scan = next((scan for scan in kettle.scans if scan.t > blackout.t and scan.opened), None)
        if scan and (number := max(scan.opened.values())) in begun:
            # An order that was saved just before may be carried out just after.
            is_resumed = any(blackout.t - 5000 * MS < it.ended and it.begun < scan.t for it in kettle.orders("restart", number))
            require(tally, is_resumed, scan.t, kettle.unit, "went on unasked:", scan)
    for shown in kettle.all("shown"):
        batch = shown.record["batch"]
        require(tally, batch["state"] != "held" or batch["why"] and not batch["is_stranded"], shown.ended, kettle.unit, batch)


@promise("B7 An order is carried out once at most, and only where it was aimed", "orders")
def orders_are_safe_to_repeat(_: Record, kettle: Kettle, tally: Any) -> None:
    tally.exercised += len(kettle.all("order"))
    for number, it in kettle.records.items():
        require(tally, len(lines_of(it, "begun")) == 1, 0, kettle.unit, number, lines_of(it, "begun"))
        for line in lines_of(it, "order"):
            require(tally, kettle.orders(line.name, number), 0, kettle.unit, number, "nobody gave", line)
        for order, causes, effects in (("restart", lines_of(it, "state", "held"), lines_of(it, "state", "restarting")),
                                       ("answer", lines_of(it, "asked"), lines_of(it, "answered"))):
            named = {given.line for given in kettle.orders(order, number)}
            for effect in effects:
                cause = max((line.line for line in causes if line.line < effect.line), default=None)
                require(tally, cause in named, 0, kettle.unit, number, "no", order, "named line", cause, "before", effect)
                named.discard(cause)


def contents(record: Any) -> list[dict[str, Any]]:
    """Who gave an order may be added later. A copy's note that it is unsure goes once it is sure."""
    return [line | {"by": None} for line in record.get("lines", ()) if line["text"] != UNSURE]


def without_latecomers(kept: list[dict[str, Any]], shown: list[dict[str, Any]], asked_ms: float,
                       expiries: list[tuple[float, float]]) -> list[dict[str, Any]]:
    """An ended batch also shows the line's records. One that was under a second old may have been on its way to the copy.

    The end of a force in a blackout is learned later, and dated back. One whose time ran out in an outage is dated back too,
    but is learned by the step that ends the batch, so its second counts from then.
    `expiries` has the earliest and latest end of each force that the client asked for."""
    has_just_ended = bool(shown) and shown[-1]["unix_ms"] > asked_ms - 1000

    def is_an_only_expiry(line: dict[str, Any]) -> bool:
        ends = [it for it in kept if it["text"] == EXPIRED]
        return any([it for it in ends if first <= it["unix_ms"] <= last] == [line] for first, last in expiries)

    def is_late(line: dict[str, Any]) -> bool:
        text = str(line["text"])
        is_dated_back = text.startswith("ended: its gateway restarted") or has_just_ended and is_an_only_expiry(line)
        is_recent = line["unix_ms"] > asked_ms - 1000 or is_dated_back
        return line["kind"] in ("force", "write", "action") and is_recent and line not in shown

    return [line for line in kept if not is_late(line)]


@promise("B8 A line of a record that was shown is never lost or changed", "comparisons")
def records_keep_their_lines(record: Record, kettle: Kettle, tally: Any) -> None:
    to_ours = record.all["end"][0].t - record.all["end"][0].unix_ns
    sights = [(shown, shown.record["batch"]["number"], contents(shown.record)) for shown in kettle.all("shown")]
    expiries = [((it.begun - to_ours) / MS + it.duration_ms - 100, (it.ended - to_ours) / MS + it.duration_ms + 100)
                for it in kettle.all("force")]
    for audit in kettle.all("audit"):
        kept = {it["batch"]["number"]: contents(it) for it in audit.records if "batch" in it}
        for shown, number, lines in sights:
            # Two copies may differ for a moment.
            if shown.ended < audit.begun - 1000 * MS and number >= min(kept, default=0):
                tally.exercised += 1
                later = kept.get(number, [])
                if shown.record["batch"]["state"] in ENDED:
                    later = without_latecomers(later, lines, (shown.begun - to_ours) / MS, expiries)
                if later[:len(lines)] != lines:
                    lost = [line for line in lines if line not in kept.get(number, ())]
                    require(tally, False, shown.ended, kettle.unit, record.episode_at(audit.begun), audit.copy, "lacks", lost)


@promise("B9 A kettle's records have no hole", "lines")
def records_are_whole(_: Record, kettle: Kettle, tally: Any) -> None:
    numbers = [line["line"] for _, it in sorted(kettle.records.items()) for line in it["lines"]]
    tally.exercised += len(numbers)
    for before, after in pairwise(numbers):
        require(tally, after - before in (0, 1), 0, kettle.unit, "line", after, "follows", before)
    for number, it in kettle.records.items():
        require(tally, it["is_whole"], 0, kettle.unit, "batch", number, "is not whole")


@promise("B10 Once the faults end, each kettle and train completes a batch", "kettles")
def batches_end(record: Record, kettle: Kettle, tally: Any) -> None:
    """So no two batches wait for each other's tank."""
    for calm in record.all["calm"]:
        tally.exercised += 1
        require(tally, all(it.unit not in calm.stuck for it in (kettle, *kettle.trains)), calm.t, calm)
