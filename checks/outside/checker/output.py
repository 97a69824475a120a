"""Who may command the actuators, and when."""

import math
from bisect import bisect_left
from itertools import pairwise

from .record import MS
from .tally import promise
from .tokens import covers, is_left_out

TRANSIT = 100 * MS
# After logging a rejection, a gateway sums those of the next second into one entry at its end.
SUMMING = 1100 * MS


@promise("O1 A gateway's epochs never fall", "changes of epoch at a gateway")
def epochs_never_fall(record, tally):
    for gateway, commands in record.commands.items():
        for before, after in pairwise(commands):
            tally.exercised += after.epoch != before.epoch
            tally.require(after.epoch >= before.epoch, after.t, lambda: f"{gateway}: {before} then {after}")
        for before, after in pairwise(command for command in commands if command.kind != "action"):
            is_repeat = after.epoch == before.epoch and after.cycle <= before.cycle
            tally.require(not is_repeat, after.t, lambda: f"{gateway}: {before} then {after}")


@promise("O2 An epoch has one holder", "epochs")
def one_holder(record, tally):
    holders = {}
    for command in record.accepted():
        first = holders.setdefault(command.epoch, command.holder)
        tally.require(command.holder == first, command.t, lambda: f"{command}, but {first} had that epoch")
    tally.exercised = len(holders)


@promise("O3 No gateway obeys an epoch once any has obeyed a later one", "changes of holder")
def holders_do_not_interleave(record, tally):
    newest = None
    for command in record.accepted():
        newest = newest or command
        tally.require(command.epoch >= newest.epoch, command.t, lambda: f"{command} after {newest}",
                      unless=lambda: is_left_out(record, command))
        if command.epoch > newest.epoch:
            tally.exercised += command.holder != newest.holder
            newest = command


@promise("O4 A window closes before the next opens", "windows followed by another holder's")
def windows_do_not_overlap(record, tally):
    for gateway, log in record.logs.items():
        window, last_holder, boot, fenced = None, None, None, set()
        for entry in log:
            if entry.kind == "start" and entry.boot != boot:
                window, boot = None, entry.boot
            elif entry.kind == "window_closed":
                if window and (window.epoch, window.holder) == (entry.epoch, entry.holder):
                    window = None
                if entry.why == "fenced":
                    fenced.add(entry.epoch)
            elif entry.kind in ("cycle", "hold", "action"):
                tally.exercised += last_holder not in (None, entry.holder)
                is_free = window is None or window.holder == entry.holder
                tally.require(is_free, entry.t, lambda: f"{gateway}: {entry} in the window of {window}")
                tally.require(entry.epoch not in fenced, entry.t, lambda: f"{gateway}: {entry} was fenced")
                window, last_holder = entry, entry.holder


@promise("O5 No output without a majority or a live token", "holders without a majority for a lease")
def cut_off_copy_is_silent(record, tally):
    for command in record.accepted():
        is_allowed = had_majority(record, command.holder, command.t - record.timing.lease, command.t) or any(
            covers(record, grant, command.holder, command.epoch, command.t) for grant in record.all("grant"))
        tally.require(is_allowed, command.t, lambda: f"{command}")
    tally.exercised = len(list(holders_left_alone(record)))


@promise("O8 A command rests on fresh inputs", "cycles")
def inputs_are_fresh(record, tally):
    for command in record.accepted():
        if command.kind != "action":
            tally.exercised += 1
            tally.took(command.input_age_ms * 1e6)
            tally.require(command.input_age_ms * 1e6 <= record.timing.max_input_age, command.t, lambda: f"{command}")


@promise("O9 A cut-off copy sends nothing after its lease", "holders cut off within a gateway's hearing")
def cut_off_copy_sends_nothing(record, tally):
    """What a gateway rejects was sent all the same. Only a pause, at either end, may make it late."""
    def was_allowed(entry, earliest):
        return had_majority(record, entry.holder, earliest - record.timing.lease, entry.t) or any(
            covers(record, grant, entry.holder, entry.epoch, max(earliest, grant.begun)) for grant in record.all("grant"))

    for gateway, log in record.logs.items():
        previous = latest = -math.inf
        for entry in (entry for entry in log if entry.kind == "rejected"):
            # The sums for several reasons are logged together, and are of the same second.
            previous, latest = latest if entry.t - latest > MS else previous, entry.t
            earliest = (previous if entry.t - previous <= record.true_span(SUMMING, gateway) else entry.t) - TRANSIT
            if all(record.world.ran_throughout(node, earliest - record.timing.lease, entry.t) for node in (gateway, entry.holder)):
                tally.require(was_allowed(entry, earliest), entry.t, lambda: f"{entry}")
    for holder, change in holders_left_alone(record):
        tally.exercised += holder not in change.stopped and any((holder, g) not in change.cut_leases for g in record.gateways)


@promise("O11 A successor waits out a lease that it cannot revoke", "gateways that obeyed a holder out of its reach")
def unfenced_leases_are_waited_out(record, tally):
    """The case of O3 that rests on clocks alone. It is counted apart, to show that the faults reach it, and how close it came."""
    firsts, lasts = {}, {}
    for command in record.accepted():
        firsts.setdefault(command.epoch, command)
        lasts[command.gateway, command.epoch] = command
    for old, new in pairwise(firsts.values()):
        for last in (lasts.get((gateway, old.epoch)) for gateway in record.gateways):
            if last and new.epoch > old.epoch and new.holder != old.holder and abs(new.t - last.t) < record.timing.lease:
                states = record.world.during(*sorted([last.t, new.t]))
                if all((new.holder, last.gateway) in state.cut_leases for state in states) and not is_left_out(record, last):
                    tally.exercised += 1
                    tally.spared(new.t - last.t)
                    tally.require(last.t < new.t, last.t, lambda: f"{last} after {new}")


def had_majority(record, copy, first, last):
    return record.world.could_be_majority([voter for voter in record.copies if record.world.could_ask(copy, voter, first, last)], first, last)


def holders_left_alone(record):
    """Each holder that a change left without a majority for a whole lease, with that change."""
    def has_majority(copy, t):
        return had_majority(record, copy, t - record.timing.lease, t)

    commands = record.accepted()
    for change, following in pairwise(record.world.changes):
        if count := bisect_left(commands, change.begun, key=lambda command: command.t):
            holder = commands[count - 1].holder
            if holder not in change.down and has_majority(holder, change.begun) and not has_majority(holder, following.begun - 1):
                yield holder, change
