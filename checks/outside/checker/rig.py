"""What the gateways' logs show of the test rig, which `recorder/rig.toml` describes."""

from bisect import bisect_left
from itertools import pairwise

from .record import MS
from .world import is_majority

CYCLE = 100 * MS
# Outputs are 32-bit numbers below 100, so they are rounded by less than a tenth of this.
ROUNDING = 1e-4
# How far the integral and the ramp climb in one cycle.
STEP = 0.01
# The ramp ends at 90%, after a quarter of an hour.
TOP = 89
# The documents give no time for a saved write to reach an actuator. This is what they allow a takeover.
REACHING = 2000 * MS


def cycles(record, gateway):
    return [entry for entry in record.logs[gateway] if entry.kind == "cycle" and hasattr(entry, "rig")]


def history(record, gateway):
    """The cycles, and the two things that move actuators without one: the safe state, and a restart."""
    boot = None
    for entry in record.logs[gateway]:
        if entry.kind == "start" and entry.boot != boot:
            boot = entry.boot
            yield entry
        elif entry.kind == "safe_state" or entry.kind == "cycle" and hasattr(entry, "rig"):
            yield entry


def stretches(record):
    """Each run of cycles at a gateway with no safe state or restart in it. Takeovers do not end one."""
    for gateway in record.gateways:
        stretch = []
        for entry in history(record, gateway):
            if stretch and (entry.kind != "cycle" or getattr(entry, "begins_anew", False)):
                yield stretch
                stretch = []
            if entry.kind == "cycle":
                stretch.append(entry)
        if stretch:
            yield stretch


def scanned(cycle):
    return cycle.t - round(cycle.input_age_ms * MS)


def steps_between(before, after):
    return round((after.rig["INTEGRAL"] - before.rig["INTEGRAL"]) / STEP)


def between(entries, first, last):
    return entries[bisect_left(entries, first, key=lambda entry: entry.t):bisect_left(entries, last, key=lambda entry: entry.t)]


def is_under_token(record, cycle):
    return any(grant.epoch == cycle.epoch for grant in record.all("grant"))


def is_in_touch(record, nodes, first, last):
    """Whether these nodes ran with all their links sound, beside a majority of the copies."""
    return all(not state.lossy and not set(nodes) & state.stopped and is_majority(state.copies - state.stopped, state)
               and not any(set(link) & set(nodes) for link in state.cut_points | state.cut_leases)
               for state in record.world.during(first, last))


def is_steady(record, driven, first, last, *copies):
    """Whether a majority's holders, in touch, gave a gateway those of `driven` without a break, and those copies were in touch."""
    given = between(driven, first, last)
    times = [first, *(cycle.t for cycle in given), last]
    return (bool(given) and all(after - before <= record.timing.max_input_age for before, after in pairwise(times))
            and not any(is_under_token(record, cycle) for cycle in (given[0], given[-1]))
            and is_in_touch(record, {given[0].gateway, *copies, *(cycle.holder for cycle in given)}, first, last))
