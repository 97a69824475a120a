"""The arbiter's tokens: when one may be had, and when it ends."""

import math
import re

from .tally import promise


@promise("O6 A token ends with its time, a restart, a rival or a majority", "tokens that ended")
def tokens_end(record, tally):
    commands = record.accepted()
    for grant in record.all("grant"):
        if grant.epoch is not None:
            tally.exercised += token_end(record, grant) < commands[-1].t
            for command in commands:
                if command.epoch == grant.epoch:
                    is_covered = covers(record, grant, command.holder, command.epoch, command.t)
                    tally.require(is_covered, command.t, lambda: f"{command} under {grant}")
            successor = next((c for c in commands if c.epoch > grant.epoch), None)
            late = successor and next((c for c in commands if c.epoch == grant.epoch and c.t > successor.t), None)
            tally.require(not late, grant.ended, lambda: f"{late} after {successor}")


@promise("O7 A grant works exactly when there is no majority", "grants")
def grants_are_truthful(record, tally):
    for grant in record.all("grant"):
        tally.exercised += 1
        state = record.world.during(grant.begun, grant.begun)[-1]
        covered = set(record.gateways) - set(grant.isolated)
        is_whole = not (state.stopped or state.cut_leases or grant.reseed)
        tally.require((grant.epoch is None) == bool(is_whole or covered & state.stopped), grant.ended, lambda: f"{grant}")
        for gateway in covered if grant.epoch is not None else ():
            commands = record.commands[gateway]
            obeys = any(c.epoch == grant.epoch and c.holder == grant.survivor and c.t <= grant.ended for c in commands)
            tally.require(obeys, grant.ended, lambda: f"{gateway} had not obeyed {grant}",
                          unless=lambda: is_said_to_rest(record, grant, gateway))


def is_said_to_rest(record, grant, gateway):
    """Whether its disk has been spoiled since a majority last drove it, and `grant` has said that it obeys no token."""
    spoiling, tokens = record.last_spoiling(gateway, grant.begun), {it.epoch for it in record.all("grant")}
    if not spoiling or any(spoiling.t < c.t < grant.begun and c.epoch not in tokens for c in record.commands[gateway]):
        return False
    return any(gateway in re.findall(r"\w+", names) for names in re.findall("(.*) will stay in the safe state", grant.said))


@promise("O10 A token that comes too late is refused", "such tokens")
def late_tokens_are_refused(record, tally):
    """O5 sees to it that nothing moves."""
    for delivery in record.all("late_token"):
        tally.exercised += 1
        tally.require(delivery.code == 1, delivery.ended, lambda: f"{delivery}")


def is_left_out(record, command):
    """Whether the operator had sworn that this gateway moves nothing, and it has yet to learn of that token."""
    return any(command.gateway in grant.isolated and grant.begun < command.t and command.epoch < (grant.epoch or 0)
               for grant in record.all("grant"))


def covers(record, grant, holder, epoch, t):
    return (holder, epoch) == (grant.survivor, grant.epoch) and grant.begun <= t <= token_end(record, grant)


def token_end(record, grant):
    """The latest time for a command under the token. After a restart, the last short lease may run out."""
    named = {grant.survivor, *record.gateways} - set(grant.isolated)
    death = next((c.ended for c in record.world.changes if c.begun > grant.ended and named & set(c.down)), math.inf)
    return min(grant.ended + record.true_span(grant.duration_s * 10**9, grant.survivor), death + record.timing.lease)
