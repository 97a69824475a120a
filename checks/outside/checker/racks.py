"""What the racks behind pairs of gateways received, set beside what each gateway says that it accepted."""

import copy
from bisect import bisect_right
from functools import cache
from itertools import pairwise
from types import SimpleNamespace as Entry

from .record import MS
from .rig import ROUNDING, TOP, between

# A command that lands so soon after a watchdog may have been computed from a scan before it.
UNSEEN = 100 * MS
# A write is of the latest command. The one before may still be on its way.
RECENT = 3


def with_racks(record):
    return record if record.racks else None


def without_racks(record):
    return None if record.racks else record


@cache
def at_devices(record):
    """The record as if each pair were one gateway, whose log holds the cycles that reached its rack, when they did."""
    if not record.racks:
        return record
    seen = copy.copy(record)
    seen.logs = {pair[0]: list(delivered(record, rack)) for rack, pair in record.racks.items()}
    seen.gateways = list(seen.logs)
    return seen


def delivered(record, rack):
    last, is_approximate = None, False
    for entry, following in pairwise(entry for entry in record.rack_logs[rack] if entry.kind == "watchdog" or hasattr(entry, "rig")):
        if entry.kind == "watchdog":
            if not (last and following.t - entry.t < UNSEEN and following.rig["INTEGRAL"] >= last.rig["INTEGRAL"]):
                yield Entry(kind="safe_state", t=entry.t)
        else:
            cycle = next((command for command in sources(record, entry) if command.kind == "cycle"), None)
            is_approximate = is_approximate or getattr(cycle, "approximate", False) and cycle is not last
            if cycle and has_climbed(last, cycle):
                has_switched = bool(last) and any(between(outputs_accepted(record, other), last.t, cycle.t) for other in record.racks[rack] if other != cycle.gateway)
                yield Entry(**vars(cycle) | {"t": entry.t, "rig": entry.rig, "input_age_ms": cycle.input_age_ms + (entry.t - cycle.t) / 1e6,
                                             "begins_anew": is_approximate, "has_switched": has_switched})
                last, is_approximate = cycle, False


def has_climbed(last, cycle):
    """A cycle in which the loops only held, for want of readings, is no output."""
    return cycle is not last and (not last or not last.rig["INTEGRAL"] == cycle.rig["INTEGRAL"] < TOP)


def recent_commands(record, write, count=RECENT):
    """The last that its sender had accepted, newest first."""
    commands = outputs_accepted(record, write.gateway)
    end = bisect_right(commands, write.t + record.skew, key=lambda command: command.t)
    return commands[max(end - count, 0):end][::-1]


def sources(record, write):
    """Those of them that have its values."""
    return [command for command in recent_commands(record, write)
            if all(abs(command.rig[name] - value) < ROUNDING for name, value in write.rig.items())]


@cache
def outputs_accepted(record, gateway):
    return [command for command in record.commands[gateway] if command.kind != "action"]
