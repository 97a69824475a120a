"""What must happen, and how soon."""

from bisect import bisect_right
from itertools import combinations, pairwise

from .record import MS
from .tally import promise
from .world import FAILURES

RESUME_LIMIT = 2000 * MS
ANSWER_LIMIT = 2000 * MS
# A gateway looks at its clock once a cycle, and not on the dot.
CYCLE_SLACK = 300 * MS
# The default of 30 s, on a clock that is 10% fast.
SETTINGS_LAPSE_AFTER = 27_000 * MS
# How long a majority must have been in reach before a write is owed success.
REUNION = 1000 * MS


@promise("T1 Output resumes within 2 s", "takeovers at a gateway")
def output_resumes(record, tally):
    """Only a computed command is output. A hold keeps the actuators where they are, as silence would."""
    conditions, end = Conditions(record), record.world.changes[-1].begun
    for gateway, commands in record.commands.items():
        cycles = [(c.t, c.holder) for c in commands if c.kind == "cycle"]
        for (first, old), (last, new) in pairwise([(record.world.changes[0].ended, None), *cycles, (end, None)]):
            if old != new or last - first > RESUME_LIMIT:
                span, until = conditions.longest_owed(gateway, first, last)
                tally.exercised += bool(old and new and old != new and span)
                tally.took(span)
                tally.require(span <= RESUME_LIMIT, until, lambda: f"{gateway}: owed output for {span // MS} ms, "
                              f"in a gap of {(last - first) // MS} ms between {old} and {new}")


class Conditions:
    """Output is owed while nothing new fails, and the same majority reach each other and the gateways.

    Each of them must be serving, or be restarting with a sound disk."""

    def __init__(self, record):
        self.record = record
        self.token_epochs = {grant.epoch for grant in record.all("grant")}
        self.serving = {copy: self._serving_spans(copy) for copy in record.copies}
        self.restarting = {copy: self._sound_restarts(copy) for copy in record.copies}
        self.starting = {gateway: self._silent_starts(gateway) for gateway in record.gateways}
        spans = [span for spans in (*self.serving.values(), *self.restarting.values(), *self.starting.values()) for span in spans]
        spans += [(change.begun, change.struck) for change in record.world.changes]
        self.moments = sorted({t for span in spans for t in span})

    def longest_owed(self, gateway, first, last):
        """The longest stretch of that time in which output was owed, and its end."""
        moments = [first, *self.moments[bisect_right(self.moments, first):bisect_right(self.moments, last)], last]
        longest = (0, last)
        for majority in combinations(self.record.copies, self.record.majority):
            since = first
            for start, end in pairwise(moments):
                t = (start + end) // 2
                if self._is_owed(gateway, majority, t):
                    longest = max(longest, (end - since, end))
                else:
                    since = end
        return longest

    def _is_owed(self, gateway, majority, t):
        state = self.record.world.during(t, t)[-1]
        is_failing = state.deed in FAILURES and t < state.struck
        if is_failing or within(self.starting[gateway], t):
            return False
        nodes = {*majority, gateway, *self._drivable(state)}
        is_cut = any(set(link) <= nodes and set(link) & set(majority) for link in state.cut_leases)
        return not is_cut and not nodes & state.stopped and all(self._counts(copy, majority, state, t) for copy in majority)

    def _counts(self, copy, majority, state, t):
        """A restarting copy must fetch the saved writes and sync them, and hear from half the gateways.

        If none of the majority is serving, it is a blackout, and they wait for the other copies."""
        if within(self.serving[copy], t):
            return True
        gateways = self.record.gateways
        vouching = [g for g in gateways if g not in state.stopped and not {(g, copy), (copy, g)} & state.cut_points]
        can_fetch = not state.lossy and not any(set(link) <= set(majority) for link in state.cut_points)
        can_restart = can_fetch and not set(majority) & set(state.full) and 2 * len(vouching) >= len(gateways)
        can_restart = can_restart and (self.record.restart == "provisional" or self._can_stand_in(copy, state, t))
        return can_restart and within(self.restarting[copy], t) and any(within(self.serving[other], t) for other in majority)

    def _can_stand_in(self, copy, state, t):
        """On a strict line every gateway must tell it the epoch. It replaces no survivor, and is of use only on recent settings."""
        record, lately = self.record, t - SETTINGS_LAPSE_AFTER

        def bears_witness(gateway):
            since = max(lately, record.world.started(gateway, t), *(g.begun for g in record.all("grant") if g.begun < t))
            cycles = (c for c in record.commands[gateway] if c.kind == "cycle" and since < c.t <= t)
            is_confirmed = any(sum(within(spans, c.t) for spans in self.serving.values()) >= record.majority
                               and c.epoch not in self.token_epochs for c in cycles)
            return is_confirmed and gateway not in state.stopped and not {(gateway, copy), (copy, gateway)} & state.cut_leases

        return record.world.started(copy, t) > lately and all(bears_witness(gateway) for gateway in record.gateways)

    def _drivable(self, state):
        """Any other gateway has failed, whether it is down, paused, deaf or mute. That excuses nothing at the rest."""
        def talk(one, other):
            return not {one, other} & state.stopped and not {(one, other), (other, one)} & state.cut_leases

        copies = self.record.copies
        electable = [copy for copy in copies if sum(talk(copy, voter) for voter in copies) >= self.record.majority]
        return [gateway for gateway in self.record.gateways if any(talk(gateway, copy) for copy in electable)]

    def _serving_spans(self, copy):
        spans, life = [], None
        for call in self.record.answered("status"):
            if call.copy == copy:
                was, life = life, self.record.world.started(copy, call.ended) if call.state == "serving" else None
                if life is not None and life != was:
                    spans.append([call.ended, call.ended])
                elif life is not None:
                    spans[-1][1] = call.ended
        return spans

    def _sound_restarts(self, copy):
        """From the first answer of each life to its last, unless the disk was spoiled since the copy last served."""
        lives, served = {}, 0
        for call in self.record.answered("status"):
            if call.copy == copy:
                spoiling = self.record.last_spoiling(copy, call.ended)
                if not spoiling or spoiling.t < served:
                    lives.setdefault(self.record.world.started(copy, call.ended), [call.ended, None])[1] = call.ended
                served = call.begun if call.state == "serving" else served
        return list(lives.values())

    def _silent_starts(self, gateway):
        """A gateway that has just started obeys nobody for up to two leases."""
        boots = {entry.boot: entry.t for entry in reversed(self.record.logs[gateway]) if entry.kind == "start"}
        return [(self.record.world.started(gateway, t), t + 2 * self.record.timing.lease) for t in boots.values()]


def within(spans, t):
    return any(start <= t <= end for start, end in spans)


@promise("T2 Without commands, the safe state comes", "long gaps at a running gateway")
def safe_state_comes(record, tally):
    for gateway, log in record.logs.items():
        safe = [entry.t for entry in log if entry.kind == "safe_state"]
        for before, after in pairwise(entry for entry in log if entry.kind == "cycle"):
            due = before.t + record.true_span(record.timing.hold, gateway) + CYCLE_SLACK
            if after.t > due and record.world.ran_throughout(gateway, before.t, due):
                tally.exercised += 1
                tally.require(any(before.t < t <= due for t in safe), due, lambda: f"{gateway}: none after {before}")


@promise("T3 A write without a majority ends within 2 s", "writes that ended in a 503")
def writes_end(record, tally):
    up_by = {}
    for call in record.answered("status"):
        up_by.setdefault((call.copy, record.world.started(call.copy, call.ended)), call.ended)
    for write in record.all("write"):
        if write.code != 200 and record.world.ran_throughout(write.copy, write.begun, write.ended):
            if write.begun > up_by.get((write.copy, record.world.started(write.copy, write.begun)), write.begun):
                tally.exercised += write.code == 503
                tally.took(write.ended - write.begun)
                is_prompt = write.code is not None and write.ended - write.begun <= ANSWER_LIMIT
                tally.require(is_prompt, write.ended, lambda: f"{write.copy} gave {write.code} after "
                              f"{(write.ended - write.begun) // MS} ms")


@promise("T4 A healed line becomes whole, and no node ends by itself", "recoveries")
def line_recovers(record, tally):
    for recovery in record.all("recovery"):
        tally.exercised += 1
        tally.took(recovery.ended - recovery.begun)
        tally.require(recovery.whole, recovery.ended, lambda: f"stuck: {recovery.statuses}")
    for death in record.all("exit"):
        tally.require(False, death.t, lambda: f"{death.node} ended with {death.code}")


@promise("T5 A write with a majority is saved", "such writes while something was broken")
def writes_succeed(record, tally):
    serving = Conditions(record).serving

    def serves(copy, first, last):
        return any(start <= first and last <= end for start, end in serving[copy])

    def can_acknowledge(copy, writer, state):
        is_cut = {(copy, writer), (writer, copy)} & state.cut_points
        return not is_cut and not state.lossy and not {copy, writer} & state.stopped and copy not in state.full

    for write in record.all("write"):
        span = write.begun - REUNION, write.ended
        if not write.spoiled and serves(write.copy, *span):
            states = record.world.during(*span)
            able = [c for c in record.copies if serves(c, *span) and all(can_acknowledge(c, write.copy, s) for s in states)]
            if len(able) >= record.majority:
                tally.exercised += len(able) < len(record.copies)
                tally.require(write.code in (200, 429), write.ended, lambda: f"{able} were there for {write}")


@promise("T6 A handover, or SIGTERM, moves the line", "of them")
def handovers_work(record, tally):
    def driver(gateway, t):
        return next((c.holder for c in reversed(record.commands[gateway]) if c.t <= t), None)

    def is_silent(gateway, t):
        """It has just started, and has yet to obey anybody."""
        started = record.world.started(gateway, t)
        return t - started <= 2 * record.timing.lease and not any(started < c.t <= t for c in record.commands[gateway])

    for handover in record.all("handover"):
        tally.exercised += 1
        owed = [g for g in record.gateways if g in getattr(handover, "driven", ()) or not is_silent(g, handover.ended)]
        has_moved = handover.code == 200 and owed and all(driver(g, handover.ended) == handover.copy for g in owed)
        tally.require(has_moved, handover.ended, lambda: f"{handover}")
    for change in record.world.changes:
        if change.deed == "terminate":
            tally.exercised += 1
            tally.took(change.ended - change.begun)
            is_prompt = change.ended - change.begun <= 2 * record.timing.lease + CYCLE_SLACK
            has_moved = all(driver(g, change.ended + CYCLE_SLACK) not in change.nodes for g in record.gateways)
            tally.require(is_prompt and has_moved, change.ended, lambda: f"{change}")


@promise("T7 Output returns within 2 s of a majority that follows a token", "such returns at a gateway")
def output_follows_tokens(record, tally):
    """T1 owes nothing for a restarting copy after a token. These episodes have set up all that the documents ask for.

    What the survivor still drives is output too."""
    token_epochs = {grant.epoch for grant in record.all("grant")}
    for reunion in record.all("reunion"):
        for gateway in reunion.gateways:
            cycles = [c for c in record.commands[gateway] if c.kind == "cycle" and c.t > reunion.t]
            back = next((c.t for c in cycles if c.epoch not in token_epochs), record.world.changes[-1].ended)
            waited = max(last - first for first, last in pairwise([reunion.t, *(c.t for c in cycles if c.t < back), back]))
            tally.exercised += 1
            tally.took(waited)
            tally.require(waited <= RESUME_LIMIT, reunion.t, lambda: f"{gateway} waited for {waited // MS} ms")
