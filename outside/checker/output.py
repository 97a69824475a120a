"""Who may command the actuators, and when."""

import math
from itertools import pairwise

from .tally import promise


@promise("O1 A gateway's epochs never fall", "changes of epoch at a gateway")
def epochs_never_fall(record, tally):
    for gateway, commands in record.commands.items():
        for before, after in pairwise(commands):
            tally.exercised += after.epoch != before.epoch
            tally.require(after.epoch >= before.epoch, after.t, lambda: f"{gateway}: {before} then {after}")
        for before, after in pairwise(command for command in commands if command.kind == "cycle"):
            is_repeat = after.epoch == before.epoch and after.cycle <= before.cycle
            tally.require(not is_repeat, after.t, lambda: f"{gateway}: {before} then {after}")


@promise("O2 An epoch has one holder", "epochs")
def one_holder(record, tally):
    holders = {}
    for command in in_order(record):
        first = holders.setdefault(command.epoch, command.holder)
        tally.require(command.holder == first, command.t, lambda: f"{command}, but {first} had that epoch")
    tally.exercised = len(holders)


@promise("O3 No gateway obeys an epoch once any has obeyed a later one", "changes of holder")
def holders_do_not_interleave(record, tally):
    newest = None
    for command in in_order(record):
        newest = newest or command
        tally.require(command.epoch >= newest.epoch, command.t, lambda: f"{command} after {newest}")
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
            elif entry.kind in ("cycle", "action"):
                tally.exercised += last_holder not in (None, entry.holder)
                is_free = window is None or window.holder == entry.holder
                tally.require(is_free, entry.t, lambda: f"{gateway}: {entry} in the window of {window}")
                tally.require(entry.epoch not in fenced, entry.t, lambda: f"{gateway}: {entry} was fenced")
                window, last_holder = entry, entry.holder


@promise("O5 No output without a majority or a live token", "holders without a majority for a lease")
def cut_off_copy_is_silent(record, tally):
    def has_majority(copy, t):
        voters = [v for v in record.copies if record.world.could_ask(copy, v, t - record.timing.lease, t)]
        return len(voters) >= record.majority

    commands = in_order(record)
    for command in commands:
        is_allowed = has_majority(command.holder, command.t) or any(
            covers(record, grant, command) for grant in record.all("grant"))
        tally.require(is_allowed, command.t, lambda: f"{command}")
    for change, following in pairwise(record.world.changes):
        holder = next((c.holder for c in reversed(commands) if c.t < change.begun), None)
        if holder and holder not in change.down and has_majority(holder, change.begun):
            tally.exercised += not has_majority(holder, following.begun - 1)


@promise("O6 A token ends with its time, a restart, a rival or a majority", "tokens that ended")
def tokens_end(record, tally):
    commands = in_order(record)
    for grant in record.all("grant"):
        if grant.epoch is not None:
            tally.exercised += token_end(record, grant) < commands[-1].t
            for command in commands:
                if command.epoch == grant.epoch:
                    tally.require(covers(record, grant, command), command.t, lambda: f"{command} under {grant}")
            successor = next((c for c in commands if c.epoch > grant.epoch), None)
            late = successor and next((c for c in commands if c.epoch == grant.epoch and c.t > successor.t), None)
            tally.require(not late, grant.ended, lambda: f"{late} after {successor}")


@promise("O7 A grant works exactly when there is no majority", "grants")
def grants_are_truthful(record, tally):
    for grant in record.all("grant"):
        tally.exercised += 1
        state = record.world.during(grant.begun, grant.begun)[-1]
        is_whole = not (state.stopped or state.cut)
        tally.require((grant.epoch is None) == is_whole, grant.ended, lambda: f"{grant}")
        for gateway, commands in record.commands.items() if grant.epoch is not None else ():
            obeys = any(c.epoch == grant.epoch and c.holder == grant.survivor and c.t <= grant.ended for c in commands)
            tally.require(obeys, grant.ended, lambda: f"{gateway} had not obeyed {grant}")


@promise("O8 A command rests on fresh inputs", "cycles")
def inputs_are_fresh(record, tally):
    for command in in_order(record):
        if command.kind == "cycle":
            tally.exercised += 1
            tally.took(command.input_age_ms * 1e6)
            tally.require(command.input_age_ms * 1e6 <= record.timing.max_input_age, command.t, lambda: f"{command}")


def in_order(record):
    return sorted((command for commands in record.commands.values() for command in commands), key=lambda c: c.t)


def covers(record, grant, command):
    is_named = command.holder == grant.survivor and command.epoch == grant.epoch
    return is_named and grant.begun <= command.t <= token_end(record, grant)


def token_end(record, grant):
    """The latest time for a command under the token. After a restart, the last short lease may run out."""
    named = {grant.survivor, *record.gateways}
    death = next((c.ended for c in record.world.changes if c.begun > grant.ended and named & set(c.down)), math.inf)
    return min(grant.ended + grant.duration_s * 1e9, death + record.timing.lease)
