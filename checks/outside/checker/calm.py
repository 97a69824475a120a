"""For the promises that something costs no cycle at all. A crowded machine can break these by itself."""

from itertools import pairwise

from .racks import at_devices
from .record import MS
from .rig import between, cycles
from .world import FAILURES

LOST_CYCLE = 200 * MS
AROUND = 1000 * MS


def is_calm(record, first, last, but_for=None):
    """Whether the line was whole before then, and nothing failed from then until a while after."""
    whole = max((recovery.ended for recovery in record.all("recovery") if recovery.whole and recovery.ended < first), default=None)
    return bool(whole) and not any(change.deed in FAILURES and change is not but_for and whole < change.ended and change.begun < last + AROUND
                                   for change in record.world.changes)


def require_every_cycle(record, tally, first, last, subject, one_holder=False):
    seen, first = at_devices(record), first - LOST_CYCLE
    tally.exercised += 1
    for gateway in seen.gateways:
        given = between(cycles(seen, gateway), first, last + AROUND)
        gap, end = max((after - before, after) for before, after in pairwise([first, *(cycle.t for cycle in given), last + AROUND]))
        tally.took(gap)
        tally.require(gap < record.true_span(LOST_CYCLE, *record.gateways), end, lambda: f"{gateway} had no cycle for {gap // MS} ms, in {subject}")
        tally.require(not one_holder or len({cycle.holder for cycle in given}) <= 1, first, lambda: f"{gateway} changed holder in {subject}")
