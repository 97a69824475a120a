"""What control computes: that a takeover changes nothing (G9), and that no old input is used (G10)."""

import math
from itertools import pairwise

from .record import MS
from .rig import CYCLE, ROUNDING, STEP, between, cycles, history, scanned, steps_between, stretches
from .tally import promise

# The ramp ends at 90%, after a quarter of an hour.
TOP = 89
# What a step leaves of the way back to a bias: the time constant is 10 s.
GLIDE = 0.99
# After the safe state the ramp is at most one long step, of five cycles, off its line.
FASTEST_GLIDE = 6 * STEP * (1 - GLIDE)
# An actuator that restarts this close to where control left it counts as not having moved.
UNMOVED_WITHIN = 0.5
ALARM_DELAY = 6000 * MS
# A bad reading trips an interlock after 2 s. One cycle is allowed at each end.
TRIP_AFTER_CYCLES = 22
# The alarm stands for ten minutes, on a clock that may be fast.
ALARM_STANDS = 540_000 * MS
DISPLAY_LAG = 2000 * MS


@promise("C1 A loop with no integral action keeps its bias", "takeovers")
def bias_stands(record, tally):
    """MIRROR's sensor reads the restless SHAKER, so the two must add up to 100. After the safe state they glide back to that."""
    for stretch in stretches(record):
        is_shaking = len({cycle.rig["SHAKER"] for cycle in stretch}) > 1
        tally.require(is_shaking or len(stretch) < 50, stretch[-1].t, lambda: f"{stretch[0].gateway}: a noisy sensor moved nothing")
        offsets = None
        for place, (before, after) in enumerate(pairwise(stretch)):
            found = [after.rig["MIRROR"] + reading - 100 for reading in readings(stretch[max(place - 8, 0):place + 1], after)]
            if offsets is not None:
                tally.exercised += after.holder != before.holder
                steps = steps_between(before, after)
                fitting = [new for new in found if any(abs(new - old * GLIDE**steps) < ROUNDING + abs(old) * steps / 1000 for old in offsets)]
                tally.require(fitting or has_climbed_to_top(stretch, before), after.t,
                              lambda: f"{after.gateway}, {before.holder} to {after.holder}: MIRROR was {offsets} off its line, and now {found}")
            offsets = offsets and fitting or found


def glides_from(record, last, first, so_far):
    """Where a long gap between two stretches has left the ramp's output. Over a short one, a glide goes on."""
    if first.gateway != last.gateway or last.rig["RAMP"] > UNMOVED_WITHIN:
        return 0
    is_long = (scanned(first) - scanned(last)) * 1.1 + CYCLE > record.timing.hold
    return last.rig["RAMP"] if is_long and abs(first.rig["RAMP"] - last.rig["RAMP"]) < STEP else so_far


@promise("C2 An integral and a ramp go on exactly", "takeovers")
def integral_and_ramp_go_on(record, tally):
    """Both climb by a whole number of steps: at least one for each command, and no more than there was time for.

    A long gap starts the ramp again. If its actuator has not moved, the loop glides back to its bias from there."""
    left_at = 0
    for earlier, stretch in pairwise([None, *stretches(record)]):
        left_at = glides_from(record, earlier[-1], stretch[0], left_at) if earlier else 0
        for before, after in pairwise(cycle for cycle in stretch[1:] if not has_climbed_to_top(stretch, cycle)):
            tally.exercised += after.holder != before.holder
            steps, most = steps_between(before, after), (scanned(after) - scanned(before)) * 1.1 / CYCLE + 1
            integral, ramp = (after.rig[name] - before.rig[name] - steps * STEP for name in ("INTEGRAL", "RAMP"))
            gliding = steps * (FASTEST_GLIDE + (ramp < 0) * left_at * (1 - GLIDE)) * GLIDE**steps_between(stretch[0], before)
            tally.require(1 <= steps <= most and abs(integral) < ROUNDING and abs(ramp) < ROUNDING + gliding, after.t,
                          lambda: f"{after.gateway}, {before.holder} to {after.holder}: {steps} steps in {(scanned(after) - scanned(before)) // MS} ms, "
                          f"the integral off by {integral:.5f} and the ramp by {ramp:.5f}")


@promise("C3 An alarm's delay goes on exactly", "delays with a takeover in them")
def delays_go_on(record, tally):
    """ASKED shows the alarm's condition. RAISED shows the alarm one command later, since alarms run last."""
    for stretch in stretches(record):
        began = None
        for before, after in pairwise(stretch):
            if not after.rig["ASKED"]:
                began = None
            elif not before.rig["ASKED"]:
                began = before, after
            if began and record.world.ran_throughout(after.gateway, began[0].t, after.t):
                delay = record.true_span(ALARM_DELAY, after.gateway)
                most, least = scanned(after) - scanned(began[0]), scanned(before) - scanned(began[1])
                is_on_time = most > delay - CYCLE // 2 if after.rig["RAISED"] else least < delay + CYCLE // 2
                tally.require(is_on_time, after.t, lambda: f"{after.gateway}, {after.holder}: RAISED is {after.rig['RAISED']} after {most // MS} ms")
                if after.rig["RAISED"] or not is_on_time:
                    tally.exercised += began[1].epoch != after.epoch
                    began = None
    for gateway in record.gateways:
        delays_outlast_restarts(record, gateway, tally)


def delays_outlast_restarts(record, gateway, tally):
    """An approximate start counts a delay as over. One whose holder has run on must not."""
    driven, delay = cycles(record, gateway), record.true_span(ALARM_DELAY, gateway)
    for first in first_cycles_after_restarts(record, gateway):
        calm = [cycle for cycle in between(driven, 0, first.t) if not cycle.rig["ASKED"] and not cycle.rig["RAISED"]]
        if calm and has_kept_state(record, first):
            for cycle in between(driven, first.t, scanned(calm[-1]) + delay - CYCLE // 2):
                tally.require(not cycle.rig["RAISED"], cycle.t, lambda: f"{gateway}, {cycle.holder}: RAISED comes early after a restart")


@promise("C4 A start without control's state raises its alarm, and nothing else does", "gateways that had such a start")
def approximate_starts_are_announced(record, tally):
    """The holder must show it, and in the end every copy. It stands so long that only a gateway's first one is a test."""
    overviews = record.answered("overview")
    last = {overview.copy: overview for overview in overviews}
    for gateway in record.gateways:
        driven, restarts = cycles(record, gateway), list(first_cycles_after_restarts(record, gateway))
        losses = [cycle.t for cycle in restarts if has_lost_state(record, cycle)]
        doubts = [cycle.t for cycle in restarts if not has_kept_state(record, cycle)]
        tally.exercised += bool(losses)
        for overview in overviews:
            is_named = gateway in overview.approximate
            if is_named:
                tally.require(any(t < overview.ended + DISPLAY_LAG for t in doubts), overview.ended,
                              lambda: f"{gateway} has not restarted, or only under a holder that ran on, but {overview}")
            elif any(t + DISPLAY_LAG < overview.begun < t + ALARM_STANDS for t in losses):
                recent = between(driven, overview.begun - DISPLAY_LAG, overview.ended)
                is_holder = (len(recent) >= 15 and all(cycle.holder == overview.copy for cycle in recent)
                             and record.world.ran_throughout(overview.copy, recent[0].t, overview.ended))
                tally.require(not is_holder and overview is not last[overview.copy], overview.ended,
                              lambda: f"{overview.copy} does not say that {gateway} lost its state at {losses}: {overview.approximate}")


@promise("C5 A sensor behind a silent gateway is not used, and trips its interlock", "such silences")
def old_inputs_are_not_used(record, tally):
    """REMOTE climbs while its sensor, behind the next gateway, is good. GUARDED has an interlock on the same sensor."""
    neighbours = dict(zip(record.gateways, record.gateways[1:] + record.gateways[:1]))
    for stretch in stretches(record):
        neighbour, blind = neighbours[stretch[0].gateway], 0
        for before, after in pairwise(cycle for cycle in stretch if not has_climbed_to_top(stretch, cycle, "REMOTE")):
            states = record.world.during(scanned(after) - record.timing.max_input_age, after.t)
            blind = blind + 1 if all(is_silent(record, neighbour, state) for state in states) else 0
            has_climbed = after.rig["REMOTE"] > before.rig["REMOTE"] + ROUNDING
            tally.exercised += blind == TRIP_AFTER_CYCLES
            tally.require(not (blind and has_climbed), after.t, lambda: f"{after.gateway}, {after.holder}, uses a reading from {neighbour}, which is silent")
            tally.require(blind < TRIP_AFTER_CYCLES or not after.rig["GUARDED"], after.t,
                          lambda: f"{after.gateway}, {after.holder}: GUARDED runs {blind} cycles after its sensor went bad")
        climbs = {cycle.rig["REMOTE"] for cycle in stretch}
        has_had_readings = len(stretch) > 100 and any(is_heard(record, neighbour, cycle) for cycle in stretch[::10])
        tally.require(len(climbs) > 1 or not has_had_readings, stretch[-1].t, lambda: f"{stretch[0].gateway} never used {neighbour}'s sensor")


def has_climbed_to_top(stretch, cycle, name="INTEGRAL"):
    """An output that is there before it has had the time has jumped, and is still judged. Clocks may be 10% fast."""
    return cycle.rig[name] >= TOP and (cycle.t - stretch[0].t) * 1.1 / CYCLE * STEP >= TOP - 1


def readings(earlier, cycle):
    """Where SHAKER may have stood at the cycle's scan. A command that came late is from a scan before the last command."""
    stands = [(-math.inf, 50), *((each.t, each.rig["SHAKER"]) for each in earlier), (math.inf, None)]
    return {value for (t, value), (until, _) in pairwise(stands) if t - CYCLE // 2 <= scanned(cycle) <= until + CYCLE // 2}


def is_silent(record, gateway, state):
    return gateway in state.stopped or all((gateway, copy) in state.cut_leases for copy in record.copies)


def is_heard(record, gateway, cycle):
    return sum(command.epoch == cycle.epoch for command in between(record.commands[gateway], cycle.t - 10 * CYCLE, cycle.t)) >= 8


@promise("C11 Gateways that keep restarting get their states back", "gateways that restarted twice while no copy failed")
def crash_loops_lose_no_state(record, tally):
    for loop in record.all("crash_loop"):
        for gateway in record.gateways:
            tally.exercised += 1
            for cycle in between(cycles(record, gateway), loop.begun, loop.ended):
                tally.require(not getattr(cycle, "approximate", False), cycle.t, lambda: f"{gateway}: {cycle.holder} began without its state")


def first_cycles_after_restarts(record, gateway):
    has_run, has_restarted = False, False
    for entry in history(record, gateway):
        if entry.kind == "start":
            has_restarted = has_run
        elif entry.kind == "cycle":
            if has_restarted:
                yield entry
            has_run, has_restarted = True, False


def has_kept_state(record, cycle):
    """Whether its holder surely had the state: it gave the last command of the gateway's last life too, in the same epoch."""
    return between(cycles(record, cycle.gateway), 0, cycle.t)[-1].epoch == cycle.epoch


def has_lost_state(record, cycle):
    """Whether its holder surely lacked the state: it has started, or another has driven, since the gateway's last life ended."""
    last = max(earlier.t for earlier in cycles(record, cycle.gateway) if earlier.t < cycle.t)
    died = next(change.ended for change in record.world.changes if change.ended > last and cycle.gateway in change.down)
    others = (command for commands in record.commands.values() for command in between(commands, died, cycle.t))
    return record.world.started(cycle.holder, cycle.t) > died or any(c.holder != cycle.holder and c.epoch < cycle.epoch for c in others)
