"""What a copy says of itself and of its values, given what it can know."""

import math
from collections import defaultdict

from .record import MS
from .tally import promise

# A second, and the same allowance as for a gateway's cycle.
STALE_AFTER = 1300 * MS


@promise("P8 A copy that is catching up serves nothing", "calls to such a copy")
def catching_up_is_silent(record, tally):
    # Only a copy that was Provisional or a survivor may step back.
    spans, has_worked = defaultdict(list), set()
    for call in record.answered("status", "read"):
        life = call.copy, record.world.started(call.copy, call.ended)
        if call.state in ("provisional", "survivor"):
            has_worked.add(life)
        elif call.state == "catching_up" and life not in has_worked:
            spans[life].append(call.begun)
    for call in record.all("read") + record.all("write") + record.all("action"):
        still = spans.get((call.copy, record.world.started(call.copy, call.begun)))
        if call.code is not None and still and call.ended < still[-1]:
            tally.exercised += 1
            tally.require(call.code >= 400, call.ended, lambda: f"{call.copy} gave {call.code} to a {call.kind}")


@promise("S1 A value that may be out of date is not called good", "such reads")
def doubt_is_shown(record, tally):
    for read in record.answered("read"):
        since, doubtful = read.begun - STALE_AFTER, set()
        if read.state == "survivor" or read.state == "provisional" and is_a_copy_short(record, read):
            doubtful = read.points.keys() & set(record.targets.written)
        # A copy that wakes from a pause finds news in its socket, and cannot tell how old that is.
        elif record.world.ran_throughout(read.copy, since, read.ended):
            if len(record.world.could_hear(read.copy, since, read.ended)) < record.majority:
                doubtful = read.points.keys()
            elif all(set(record.gateways) <= state.stopped for state in record.world.during(since, read.ended)):
                doubtful = read.points.keys() & set(record.targets.sensors)
        tally.exercised += bool(doubtful)
        good = [point for point in doubtful if read.points[point][2] == "good"]
        tally.require(not good, read.ended, lambda: f"{read.copy}, {read.state}, calls {sorted(good)[:3]} good")


@promise("S2 An emptied copy serves only after enough sound ones were heard", "disks emptied or cut short")
def empty_disks_make_no_majority(record, tally):
    emptied = [disk for disk in record.all("disk") if disk.how in ("empty", "truncated") and disk.node in record.copies]
    lost = [(disk, served_again(record, disk)) for disk in emptied]
    for disk, served in lost:
        tally.exercised += 1
        if served < math.inf and not any(g.reseed and disk.t < g.begun < served for g in record.all("grant")):
            still_lost = {other.node for other, until in lost if other.t < record.world.started(disk.node, served) and served <= until}
            sound = record.world.could_hear(disk.node, disk.t, served) - still_lost - {disk.node}
            tally.require(len(sound) > len(record.copies) - record.majority, served, lambda: f"{disk.node} heard only {sound}")


@promise("S3 A waiting copy says why, and a strict line is Provisional only after a token", "statuses of copies that do not serve")
def status_explains(record, tally):
    for status in record.answered("status"):
        if status.state in ("catching_up", "provisional"):
            tally.exercised += 1
            tally.require(status.reasons > 0, status.ended, lambda: f"no reason in {status}")
            is_guess = (status.state, record.restart) == ("provisional", "strict") and not is_back_from_a_token(record, status)
            tally.require(not is_guess, status.ended, lambda: f"{status}")


def is_back_from_a_token(record, status):
    """Whether this life of the copy has had a token, and has not served since."""
    started = record.world.started(status.copy, status.ended)
    grants = [g for g in record.all("grant") if g.survivor == status.copy and g.epoch and started < g.begun < status.ended]
    return bool(grants) and not any((s.copy, s.state) == (status.copy, "serving") and grants[-1].ended < s.begun and s.ended < status.begun
                                    for s in record.all("status") if s.code == 200)


def is_a_copy_short(record, read):
    started = record.world.started(read.copy, read.ended)
    return len(record.world.could_hear(read.copy, started, read.ended)) < len(record.copies)


def served_again(record, disk):
    return next((call.ended for call in record.answered("status", "read")
                 if call.copy == disk.node and call.begun > disk.t and call.state in ("serving", "provisional")), math.inf)
