"""What is there twice: the gateways of a pair, judged at their racks (G12), and the networks."""

import math
from bisect import bisect_right
from collections import defaultdict
from itertools import pairwise

from .actions import by_id
from .calm import LOST_CYCLE, is_calm, require_every_cycle
from .progress import RESUME_LIMIT, Conditions
from .racks import at_devices, recent_commands, sources, with_racks
from .record import MS
from .rig import ROUNDING, STEP, between, cycles
from .tally import promise

# For a new holder, a change of writer this near is one that was still under way.
SWITCHING = 1500 * MS
# An older state needs the partner's word too.
FRESH_STATE = 1000 * MS
# An output that is found this near to where it was left counts as unmoved.
DEVICES_ROUNDING = 0.5
# Control makes up five cycles at most, and a command or two may be rejected.
LONGEST_STEP = 10 * STEP


@promise("N1 One of two networks fails with no cycle lost, and no change of holder", "such failures alone")
def either_network_may_fail(record, tally):
    """The other checks are not told of it, so all that they owe is owed meanwhile."""
    for failure in record.all("network"):
        if is_calm(record, failure.begun, failure.ended):
            require_every_cycle(record, tally, failure.begun, failure.ended, failure, one_holder=True)


@promise("D1 A rack gets only accepted commands, and from one partner at a time", "changes of writer", view=with_racks)
def partners_take_turns(record, tally):
    """A turn begins with a command that was accepted after the partner's last write.

    It is not the old turn going on: that was closed, or if the gateway was cut off and never told, the new one begins with a hold."""
    for rack, log in record.rack_logs.items():
        writes, turns = [entry for entry in log if entry.kind == "write" and not only_closes(entry)], {}
        for write in writes:
            tally.require(not hasattr(write, "rig") or sources(record, write), write.t, lambda: f"{rack}: no accepted command is behind {write}")
        for before, after in pairwise(writes):
            if before.gateway != after.gateway:
                tally.exercised += 1
                turns[before.gateway] = before
                accepted = max((command.t for command in recent_commands(record, after, 1)), default=-math.inf)
                tally.spared(after.t - before.t)
                tally.require(accepted > before.t - record.skew, after.t,
                              lambda: f"{rack}: {after.gateway} writes what it accepted at {accepted}, after {before.gateway} wrote at {before.t}")
                if last := turns.get(after.gateway):
                    since = between(record.logs[after.gateway], last.t, accepted + 1)
                    tally.require(any(entry.kind in ("window_closed", "start", "hold") for entry in since), after.t,
                                  lambda: f"{rack}: {before.gateway} wrote at {before.t}, within one window of {after.gateway}")


@promise("D2 A dose opens its valve once, and only its own gateway holds it open", "doses that reached a rack", view=with_racks)
def doses_open_once(record, tally):
    for rack in record.racks:
        opened = set()
        for write, action, _ in openings(record, rack):
            tally.exercised += 1
            tally.require(action and action.id not in opened, write.t, lambda: f"{rack}: {write.gateway} opens {write.doses} for {action or 'no action of its own'}")
            opened.add(action and action.id)


@promise("D3 A dose lasted at its rack as long as its client was told", "doses said to be done, or cut by a switch", view=with_racks)
def doses_last(record, tally):
    """Its time counts from the gateway's decision, on a clock that may be 10% off. A failure may keep it open until the watchdog."""
    spans = defaultdict(list)
    for write, action, closed in (opening for rack in record.racks for opening in openings(record, rack)):
        if action:
            spans[action.id].append(closed - action.t)
            due = action.t + record.true_span(action.duration_ms * MS, action.gateway)
            is_troubled = any(state.stopped & {*state.copies, *record.gateways} or state.cut_leases or state.lossy for state in record.world.during(action.t, due + LOST_CYCLE))
            limit = due + (record.timing.hold + LOST_CYCLE if is_troubled else LOST_CYCLE)
            tally.require(closed <= limit or limit > record.world.changes[-1].begun, due, lambda: f"{action} stayed open until {closed}")
    for identity, (asks, _) in by_id(record).items():
        told = [ask.dose["duration_ms"] if ask.state == "done" else ask.ran_ms for ask in asks
                if ask.state == "done" and not ask.running or ask.state == "cut" and ask.why == "switch"]
        if least := max(told, default=0) * MS:
            tally.exercised += 1
            tally.require(max(spans[identity], default=-math.inf) >= least * 0.9 - record.skew, asks[-1].ended,
                          lambda: f"the rack had {identity} for {[span / MS for span in spans[identity]]} ms, but {asks[-1]}")


@promise("D4 Output resumes at a rack within 2 s", "changes of writer or holder", view=with_racks)
def output_resumes_at_racks(record, tally):
    """It is owed as in T1, while it would be owed at either partner, and that one reaches the rack."""
    conditions, seen, end = PairConditions(record), at_devices(record), record.world.changes[-1].begun
    for rack, pair in record.racks.items():
        given = [(cycle.t, (cycle.holder, cycle.gateway)) for cycle in cycles(seen, pair[0])]
        for (first, old), (last, new) in pairwise([(record.world.changes[0].ended, None), *given, (end, None)]):
            if old != new or last - first > RESUME_LIMIT:
                span, until = max(conditions.longest_owed(gateway, first, last) for gateway in pair)
                tally.exercised += bool(old and new and old != new and span)
                tally.took(span)
                tally.require(span <= RESUME_LIMIT, until, lambda: f"{rack}: owed output for {span // MS} ms, in a gap of {(last - first) // MS} ms between {old} and {new}",
                              unless=lambda: all(conditions.longest_owed(gateway, first, last, if_vouched_for=True)[0] <= RESUME_LIMIT for gateway in pair))


@promise("D5 A change of writer or of holder keeps control's state", "such changes", view=with_racks)
def state_is_kept(record, tally):
    """C2 judges the numbers, but takes Baton's word for a start that is approximate. Only a new holder may make one, and not after one failure."""
    seen = at_devices(record)
    for pair in record.racks.values():
        gateway, driven = pair[0], cycles(seen, pair[0])
        for before, after in pairwise(driven):
            tally.exercised += (before.holder, before.gateway) != (after.holder, after.gateway)

            def is_documented():
                needed = set(pair) if after.t - before.t > FRESH_STATE else {before.gateway}
                troubled = any(needed & state.stopped or state.lossy or any(needed & set(link) for link in state.cut_leases)
                               for state in record.world.during(before.t, after.t))
                has_switched = len({cycle.gateway for cycle in between(driven, before.t - SWITCHING, after.t + 1)}) > 1
                was_isolated = any(grant.epoch == before.epoch and set(grant.isolated) & set(pair) for grant in record.all("grant"))
                return before.epoch != after.epoch and (troubled or has_switched or was_isolated)

            tally.require(not after.begins_anew, after.t, unless=is_documented,
                          evidence=lambda: f"{gateway} starts approximately: {before.holder} by {before.gateway}, then {after.holder} by {after.gateway}")


@promise("D6 A switch, or SIGTERM, moves a pair's writer with no cycle lost", "of them", view=with_racks)
def planned_switches_work(record, tally):
    seen = at_devices(record)
    for switch in record.all("switch"):
        pair = next(pair for pair in record.racks.values() if switch.to in pair)
        next_cycles = between(cycles(seen, pair[0]), switch.ended, switch.ended + LOST_CYCLE)
        tally.require(switch.code == 200 and all(cycle.gateway == switch.to for cycle in next_cycles), switch.ended, lambda: f"{switch}")
        if is_calm(record, switch.begun, switch.ended):
            require_every_cycle(record, tally, switch.begun, switch.ended, switch)
    for change in record.world.changes:
        if change.deed == "terminate" and set(change.nodes) <= set(record.gateways) and is_calm(record, change.begun, change.ended, but_for=change):
            require_every_cycle(record, tally, change.begun, change.ended, f"SIGTERM to {change.nodes}")


@promise("D7 After a rack's watchdog, loops go on from the safe position", "trips of a watchdog", view=with_racks)
def watchdogs_are_noticed(record, tally):
    """C7 sees to it that motors stay stopped."""
    for gateway, log in at_devices(record).logs.items():
        for last, before, after in zip(log, log[1:], log[2:]):
            if (last.kind, before.kind, after.kind) == ("cycle", "safe_state", "cycle") and last.rig["INTEGRAL"] > DEVICES_ROUNDING:
                tally.exercised += 1
                tally.require(after.rig["INTEGRAL"] < LONGEST_STEP, after.t, lambda: f"{gateway}, {(after.t - before.t) // MS} ms after the watchdog: {after}")


class PairConditions(Conditions):
    """A spare obeys nobody, so the end of its start shows only in the copies' status."""

    def __init__(self, record):
        super().__init__(record)
        self._ready = {gateway: [command.t for command in record.commands[gateway]] for gateway in record.gateways}
        for status in record.answered("status"):
            for spare in (pair["spare"] for pair in getattr(status, "pairs", None) or () if pair["spare_state"] == "ready"):
                # For a while, what a copy says may be of the spare's last life.
                if status.begun > record.world.started(spare, status.ended) + record.timing.lease:
                    self._ready[spare].append(status.begun)
        for times in self._ready.values():
            times.sort()

    def _is_alone(self, gateway, _, t):
        count = bisect_right(self._ready[gateway], t)
        return super()._is_alone(gateway, self._ready[gateway][count - 1] if count else 0, t)

    def _is_owed(self, gateway, majority, t):
        cut = self.record.world.during(t, t)[-1].cut_leases
        is_cut = any({(gateway, rack), (rack, gateway)} & cut for rack, pair in self.record.racks.items() if gateway in pair)
        return not is_cut and super()._is_owed(gateway, majority, t)


def only_closes(write):
    """A gateway that has been replaced may still close its dose. D3 sees to it that this is not its partner's."""
    return write.doses and not write.others and not any(write.doses.values())


def openings(record, rack):
    """Each write that opens a dosing pump, with its sender's last action of that value, and the time when it was closed."""
    actions, stands, found = defaultdict(list), {}, []
    for action in (command for gateway in record.racks[rack] for command in record.commands[gateway] if command.kind == "action"):
        actions[action.gateway, action.actuator].append(action)
    for entry in record.rack_logs[rack]:
        for actuator, value in (entry.doses if entry.kind == "write" else dict.fromkeys(stands)).items():
            action = value and next((action for action in reversed(actions[entry.gateway, actuator])
                                     if action.t <= entry.t + record.skew and abs(action.value - value) < ROUNDING), None)
            if actuator in stands and (value is None or stands[actuator][1] is not action):
                stands.pop(actuator)[2] = entry.t
            if value is not None and actuator not in stands:
                stands[actuator] = [entry, action, math.inf]
                found.append(stands[actuator])
    return found
