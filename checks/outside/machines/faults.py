"""Works out, for one line, the record of faults that a supervisor would have written on one machine."""

from collections import namedtuple

from recorder.links import DROPS
from recorder.supervisor import RECOVERY_LIMIT_S, is_whole

# How far a diary may be from the truth: a beat, a late wake-up, and the time that a fault takes to reach every process.
MARGIN = 100_000_000
# Which part of the state a deed changes, and whether it adds to it.
EFFECTS = {"start": ("down", False), "kill": ("down", True), "pause": ("paused", True), "resume": ("paused", False),
           "cut": ("cut", True), "mend": ("cut", False), "lossy": ("lossy", True), "clear": ("lossy", False)}

Event = namedtuple("Event", "first last deed members")


def faults(name, line, lives, outages, statuses):
    nodes = list(line["hosts"])
    events = [event for life in lives for event in starts_and_ends(name, life)] + list(interruptions(line["hosts"], outages))
    events = sorted(event for event in events if event.members and event.first < line["ended"])
    dawn, dusk = events[0].first - 2 * MARGIN, line["ended"] + MARGIN
    history = list(changes([Event(dawn, dawn, "kill", nodes), *events, Event(dusk, dusk, "kill", nodes)]))
    disks = [{"kind": "disk", "t": disk.t, "node": disk.node, "how": disk.how, "log": "lost"}
             for life in lives for disk in life.all("disk", name)]
    boots = [{"kind": "boot", "t": start.t, "node": start.node} for life in lives for start in life.all("start", name)]
    deaths = [death for life in lives for death in unasked_ends(name, life, outages) if death["t"] < line["ended"]]
    return history + disks + boots + deaths + list(recoveries(line, history, statuses))


def starts_and_ends(name, life):
    exits = {exit.node: exit.t for exit in life.all("exit", name)}
    for start in life.all("start", name):
        ended = exits.get(start.node, life.ended)
        yield Event(start.t, start.t, "start", [start.node])
        yield Event(min([ended, *(stopping.t for stopping in life.all("stopping"))]), ended, "kill", [start.node])


def unasked_ends(name, life, outages):
    exits = {exit.node: (exit.t, exit.code) for exit in life.all("exit", name)}
    for start in life.all("start", name):
        t, code = exits.get(start.node, (life.ended, None))
        if not outages.was_stopped(life.host, t) or code not in (None, 0, -9):
            yield {"kind": "exit", "t": t, "node": start.node, "code": code}


def interruptions(hosts, outages):
    def on(*these):
        return [node for node, host in hosts.items() if host in these]

    def span(first, last, deed, undoing, members):
        return Event(first, first, deed, members), Event(last, last, undoing, members)

    for host, first, last in outages.pauses:
        yield from span(first, last, "pause", "resume", on(host))
    for sender, receiver, first, last in outages.cuts:
        yield from span(first, last, "cut", "mend", [(one, other) for one in on(sender) for other in on(receiver)])
    for loss in outages.losses:
        yield from span(loss.first, loss.last, "lossy", "clear", [(one, other) for one in on(*loss.hosts) for other in hosts])


def changes(events):
    """Events may overlap, so none is over until all before it are."""
    state, ended = {part: set() for part in ("down", "paused", "full", *DROPS)}, events[0].last
    for event in events:
        part, adds = EFFECTS[event.deed]
        state[part] = state[part] | set(event.members) if adds else state[part] - set(event.members)
        ended = max(ended, event.last + MARGIN)
        yield {"kind": "change", "begun": event.first - MARGIN, "struck": event.last, "ended": ended, "deed": event.deed,
               "nodes": event.members, **{part: sorted(members) for part, members in state.items()}}


def recoveries(line, history, statuses):
    """A calm may be too short for the line to become whole, unless it is the last."""
    for calm, following in zip(history, history[1:]):
        if not any(calm[part] for part in ("down", "paused", *DROPS)):
            limit = calm["ended"] + RECOVERY_LIMIT_S * 10**9
            whole_at, last_said = first_whole(line, statuses, calm["ended"], min(following["begun"], limit))
            if whole_at or following["begun"] >= limit or following is history[-1]:
                yield {"kind": "recovery", "begun": calm["ended"], "ended": whole_at or following["begun"],
                       "whole": bool(whole_at), "statuses": None if whole_at else last_said}


def first_whole(line, statuses, first, last):
    said = dict.fromkeys(line["copies"], {})
    for status in statuses:
        if first <= status["begun"] and status["ended"] <= last:
            said[status["copy"]] = status
            if is_whole(list(said.values()), line["gateways"]):
                return status["ended"], said
    return None, said
