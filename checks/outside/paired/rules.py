"""One function for each promise of a paired line."""

import signal
from collections import Counter
from collections.abc import Callable, Iterator
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace as Entry
from typing import Any

from .record import MS, Record, name_of
from .tools import HOME, PAIRS, Tally, read, report

CYCLE, WATCHDOG, ON_TIME, ORDERS_LAST = 100 * MS, 3000 * MS, 200 * MS, 5000 * MS
# How far the integral and the ramp climb in a cycle, where they stop, and how 32-bit numbers are rounded.
STEP, TOP, ROUNDING = 0.01, 89, 2e-4

Rule = Callable[[Record, Any], None]
RULES: list[Entry] = []


def promise(name: str, unit: str) -> Callable[[Rule], Rule]:
    def register(check: Rule) -> Rule:
        RULES.append(Entry(promise=name, unit=unit, check=check))
        return check

    return register


def require(tally: Any, holds: object, t: int, *evidence: object) -> None:
    tally.require(holds, t, lambda: " ".join(map(str, evidence)))


@promise("R1 No rack gets a command after a later one, from either partner", "switches")
def writers_take_turns(record: Record, tally: Any) -> None:
    for pair in PAIRS:
        writes = record.commands(pair)
        for write in writes:
            require(tally, write.command, write.t, "no command explains", write)
        for before, after in pairwise(write for write in writes if write.command):
            tally.exercised += before.gateway != after.gateway
            old, new = ((write.command.epoch, write.command.cycle) for write in (before, after))
            require(tally, old <= new, after.t, after.gateway, new, "follows", before.gateway, old)


@promise("R2 No rack gets an epoch's command once any has had a later one's", "changes of epoch")
def epochs_take_turns(record: Record, tally: Any) -> None:
    writes = (write for pair in PAIRS for write in record.commands(pair) if write.command)
    for before, after in pairwise(sorted(writes, key=lambda write: write.t)):
        tally.exercised += before.command.epoch != after.command.epoch
        require(tally, before.command.epoch <= after.command.epoch, after.t, after.command, "follows", before.command)


def require_gaps_under(limit: int, record: Record, tally: Any) -> None:
    for pair in PAIRS:
        times = [write.t for write in record.commands(pair) if "INTEGRAL" in write.outputs]
        for episode in record.episodes("single", "planned"):
            spans = pairwise([0, *times, record.all["end"][0].t])
            # What follows an episode's end is the next one's doing.
            gap, t = max((min(last, episode.ended) - first, first) for first, last in spans if last > episode.begun)
            tally.exercised += 1
            tally.took(gap)
            require(tally, gap < limit, t, pair, "waited", gap // MS, "ms in", episode.name)


@promise("R3 After any one fault, output goes on within 2 s", "faults, at each rack")
def output_goes_on(record: Record, tally: Any) -> None:
    require_gaps_under(2000 * MS, record, tally)


@promise("R4 No one fault costs a cycle", "faults, at each rack")
def no_cycle_is_lost(record: Record, tally: Any) -> None:
    require_gaps_under(2 * CYCLE, record, tally)


@promise("R5 No one fault trips a watchdog, stops a motor or loses the state", "faults")
def nothing_is_disturbed(record: Record, tally: Any) -> None:
    stops = [after for pair in PAIRS for before, after in pairwise(record.moves(pair, "MOTOR"))
             if after.outputs["MOTOR"] < before.outputs["MOTOR"]]
    losses = [cycle for cycle in record.all["gateway_cycle"] if getattr(cycle, "approximate", False)]
    for episode in record.episodes("single", "planned"):
        tally.exercised += 1
        for upset in [*record.all["rack_watchdog"], *stops, *losses]:
            require(tally, not episode.begun < upset.t < episode.ended, upset.t, episode.name, upset)


def steps(record: Record, pair: str, episode: Entry) -> Iterator[Entry]:
    """How far the integral has climbed from each write to the next, and how far the ramp has drifted from it."""
    moves = (move for move in record.moves(pair, "INTEGRAL") if episode.begun - 4 * CYCLE < move.t < episode.ended)
    below_top = [move for move in moves if max(move.outputs["INTEGRAL"], move.outputs["RAMP"]) < TOP]
    # A repeat, or the millisecond's step of a scan between two cycles, is judged together with the next.
    whole = (it for last, it in pairwise(below_top) if not 0 <= it.outputs["INTEGRAL"] - last.outputs["INTEGRAL"] < ROUNDING)
    for before, after in pairwise(whole):
        integral, ramp = (after.outputs[name] - before.outputs[name] for name in ("INTEGRAL", "RAMP"))
        yield Entry(t=after.t, took=after.t - before.t, count=integral / STEP, drift=abs(ramp - integral))


@promise("R6 Through any one fault, an integral and a ramp go on exactly", "steps")
def control_is_exact(record: Record, tally: Any) -> None:
    """After an earlier upset the ramp may still be gliding back to its line, which only ever slows down."""
    for pair in PAIRS:
        for episode in record.episodes("single", "planned"):
            for last, step in pairwise(steps(record, pair, episode)):
                tally.exercised += 1
                is_whole = abs(step.count - round(step.count)) * STEP < ROUNDING
                is_in_time = 0 < step.count < (last.took + step.took) / CYCLE + 1
                is_smooth = step.drift <= last.drift / max(last.count, 1) * step.count + ROUNDING
                require(tally, is_whole and is_in_time and is_smooth, step.t, pair, episode.name, last, step)


@promise("R7 What a watchdog has stopped starts only on a new order", "trips")
def trips_stand(record: Record, tally: Any) -> None:
    tally.exercised = len(record.all["rack_watchdog"])
    for pair in PAIRS:
        for before, after in pairwise(record.moves(pair, "MOTOR")):
            if after.outputs["MOTOR"] > before.outputs["MOTOR"]:
                trips = [trip.t for trip in record.at_rack(pair, "watchdog") if trip.t < after.t]
                since = max([after.t - ORDERS_LAST, *trips])
                require(tally, any(since < start.t < after.t for start in record.all["start"]), after.t, after)


@promise("R8 No actuator goes back to an older setting", "changes of setting")
def settings_go_forward(record: Record, tally: Any) -> None:
    """A write that was not called saved may take effect late."""
    saved = {round(setting.value * 1024) for setting in record.all["setting"] if setting.code == 200}
    for pair in PAIRS:
        moves = (move for move in record.moves(pair, "SETTING") if round(move.outputs["SETTING"] * 1024) in saved)
        for before, after in pairwise(moves):
            tally.exercised += before.outputs["SETTING"] != after.outputs["SETTING"]
            require(tally, before.outputs["SETTING"] <= after.outputs["SETTING"], after.t, pair, before.outputs, after.outputs)


@promise("R9 A dose opens once, and is closed by a gateway or the watchdog", "doses")
def doses_run_once(record: Record, tally: Any) -> None:
    asked = {name_of(ask.pair, ask.value): ask.duration_ms * MS for ask in record.all["dose"]}
    counts = Counter(opening.dose for opening in record.openings())
    for opening in record.openings():
        tally.exercised += 1
        is_bounded = opening.dose in asked and opening.ended - opening.begun < asked[opening.dose] + WATCHDOG + ON_TIME
        require(tally, counts[opening.dose] == 1 and is_bounded, opening.begun, opening)


@promise("R10 A dose that is done ran its time, and one that expired never ran", "such answers")
def answers_are_true(record: Record, tally: Any) -> None:
    ran = {opening.dose: opening.ended - opening.begun for opening in record.openings()}
    for ask in record.all["dose"]:
        if ask.state in ("done", "expired", "refused") and not ask.running:
            tally.exercised += 1
            span = ran.get(name_of(ask.pair, ask.value), 0)
            holds = abs(span - ask.duration_ms * MS) <= ON_TIME if ask.state == "done" else not span
            require(tally, holds, ask.ended, "it ran for", span // MS, "ms:", ask)


@promise("R11 A planned switch cuts no dose", "doses around one")
def plans_cut_nothing(record: Record, tally: Any) -> None:
    spoiled = {name_of(ask.pair, ask.value): ask for ask in record.all["dose"] if ask.state in ("cut", "unknown")}
    for opening in record.openings():
        for episode in record.episodes("planned"):
            # One that ends just before the next episode may have its verdict in that one.
            if episode.begun < opening.ended < episode.ended - 5 * CYCLE:
                tally.exercised += 1
                require(tally, opening.dose not in spoiled, opening.ended, episode.name, spoiled.get(opening.dose))


@promise("R12 No sensor goes backward, or is bad since one gateway stopped", "readings")
def sensors_go_on(record: Record, tally: Any) -> None:
    """A writer that is cut off may have lost its rack too, and rightly says so until it is replaced."""
    stops = [episode for episode in record.episodes("single") for harm in record.all["harm"]
             if episode.begun <= harm.t < episode.ended and harm.how in ("kill", "freeze")] + record.episodes("planned")
    newest: dict[tuple[str, str], str] = {}
    for reading in record.all["reading"]:
        tally.exercised += 1
        version, last = reading.version or "", newest.get((reading.copy, reading.point), "")
        require(tally, version >= last, reading.ended, reading, "follows", last)
        newest[reading.copy, reading.point] = version
        if reading.quality == "bad" and reading.copy == HOME:
            require(tally, not any(stop.begun < reading.ended < stop.ended for stop in stops), reading.ended, reading)


@promise("R13 A spare that could not take over, or a silent network, is an alarm", "lasting faults")
def alarms_are_raised(record: Record, tally: Any) -> None:
    for alarm in record.all["alarm"]:
        tally.exercised += 1
        require(tally, alarm.expected in alarm.shown, alarm.t, alarm)


@promise("R14 A line is redundant within 10 s of its repair", "repairs")
def redundancy_returns(record: Record, tally: Any) -> None:
    for recovery in record.all["recovery"]:
        tally.exercised += 1
        tally.took(recovery.ended - recovery.begun)
        require(tally, recovery.ended - recovery.begun < 10_000 * MS, recovery.begun, recovery)


@promise("R15 Nothing ends by itself, but for a frozen gateway that is killed", "freezes")
def nothing_crashes(record: Record, tally: Any) -> None:
    tally.exercised = len(record.all["freeze"])
    for end in record.all["exit"]:
        begun = max((episode.begun for episode in record.all["episode"] if episode.begun < end.t), default=0)
        was_frozen = any(freeze.node == end.node and begun < freeze.t < end.t for freeze in record.all["freeze"])
        is_gateway = any(end.node in both for both in PAIRS.values())
        require(tally, is_gateway and was_frozen and end.code == -signal.SIGKILL, end.t, end)


def check_all(record: Record) -> dict[str, Any]:
    tallies = {rule.promise: Tally() for rule in RULES}
    for rule in RULES:
        rule.check(record, tallies[rule.promise])
    return tallies


def judge(directory: Path) -> bool:
    """True if no promise was broken, and every line was switched and dosed."""
    lines = {line.name: check_all(Record(read(line / "paired.jsonl.gz"))) for line in sorted(directory.iterdir())}
    verdicts = [report(rule, {name: tallies[rule.promise] for name, tallies in lines.items()}) for rule in RULES]
    idle = [name for name, tallies in lines.items()
            if not all(tally.exercised for label, tally in tallies.items() if label.split()[0] in ("R1", "R9"))]
    if idle:
        print(f"{', '.join(idle)} had no switch or no dose, so the record proves nothing.")
    has_passed = all(verdicts) and bool(lines) and not idle
    print("PASSED" if has_passed else "FAILED")
    return has_passed
