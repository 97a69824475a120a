"""Changes to a running line (G11). Each file gives the rig's STAMP a value of its own, its mark."""

from collections import Counter
from itertools import pairwise

from .calm import is_calm, require_every_cycle
from .orders import key
from .racks import at_devices
from .rig import cycles
from .tally import promise

FIRST_MARK = 1
# What `apply` says when its revision may yet be chosen.
IN_DOUBT = "may or may not"


@promise("R1 No gateway or rack goes back to an earlier revision", "changes of revision at one")
def revisions_never_fall(record, tally):
    for seen in {record, at_devices(record)}:
        for gateway in seen.gateways:
            for before, after in pairwise(cycles(seen, gateway)):
                tally.exercised += after.revision != before.revision
                tally.require(after.revision >= before.revision, after.t, lambda: f"{gateway}: {before} then {after}")


@promise("R2 A number names one revision, which computed each command that names it", "revisions")
def numbers_name_one_revision(record, tally):
    marks, listed, seen = {1: FIRST_MARK}, {}, at_devices(record)

    def require_mark(number, mark, t, source):
        first = marks.setdefault(number, key(mark))
        tally.require(first == key(mark), t, lambda: f"revision {number} has the mark {first}, but {source}")

    for answer in record.answered("revisions"):
        for number, *entry in answer.listed:
            tally.require(listed.setdefault(number, entry) == entry, answer.ended, lambda: f"{answer.copy} lists {number} as {entry}, and another as {listed[number]}")
            if entry[-1].startswith("mark "):
                require_mark(number, float(entry[-1].split()[1]), answer.ended, f"{answer.copy} lists {entry}")
    for apply in succeeded(record):
        require_mark(apply.revision, apply.mark, apply.ended, apply)
    for gateway in seen.gateways:
        for cycle in cycles(seen, gateway):
            require_mark(cycle.revision, cycle.rig["STAMP"], cycle.t, cycle)
    tally.exercised = len(marks) - 1


@promise("R3 An apply's answer is true", "answers")
def answers_are_true(record, tally):
    """After a success no earlier revision computes anything. What was refused never runs. Of two that name one revision, one wins at most."""
    applies = record.all("apply")
    given = [cycle for gateway in record.gateways for cycle in cycles(record, gateway)]
    firsts = {key(cycle.rig["STAMP"]): cycle for cycle in sorted(given, key=lambda cycle: -cycle.t)}
    for apply in applies:
        tally.exercised += apply.code >= 0
        if apply.code == 0:
            late = [cycle for cycle in given if cycle.t > apply.ended + record.skew and cycle.revision < apply.revision]
            tally.require(not late, apply.ended, lambda: f"{late[0]} after {apply}", unless=lambda: are_catching_up(record, late, apply))
    for mark, cycle in firsts.items():
        may_run = any(key(a.mark) == mark and a.begun < cycle.t and not was_refused(a) for a in applies)
        tally.require(may_run or mark == FIRST_MARK, cycle.t, lambda: f"{cycle} runs {[a for a in applies if key(a.mark) == mark]}")
    winners = Counter(apply.if_revision for apply in applies if apply.if_revision and (apply.code == 0 or key(apply.mark) in firsts))
    tally.require(max(winners.values(), default=0) <= 1, 0, lambda: f"two were applied on the condition of one revision: {winners}")


@promise("R4 An apply works on a whole line, and finishes one that was cut short", "such applies")
def applies_succeed(record, tally):
    applies = sorted(record.all("apply"), key=lambda apply: apply.begun)
    repeats = [next((a for a in applies if a.begun > remark.t), None) for remark in record.all("remark") if hasattr(remark, "owes_apply")]
    for apply in applies:
        is_alone = not any(other is not apply and other.begun < apply.ended and apply.begun < other.ended for other in applies)
        if apply in repeats or apply.code >= 0 and is_alone and is_calm(record, apply.begun, apply.ended):
            tally.exercised += 1
            tally.took(apply.ended - apply.begun)
            tally.require(apply.code == 0, apply.ended, lambda: f"{apply}")


@promise("R5 An apply loses no cycle", "applies with no failure near")
def applies_lose_no_cycle(record, tally):
    """The C checks see to it that all which was not changed goes on exactly."""
    for apply in succeeded(record):
        if is_calm(record, apply.begun, apply.ended):
            require_every_cycle(record, tally, apply.begun, apply.ended, apply)


@promise("R6 A copy that has been removed commands nothing", "copies removed")
def removed_copies_are_silent(record, tally):
    """The other checks count majorities among the copies of the moment."""
    tally.exercised = sum(len(before.copies - after.copies) for before, after in pairwise(record.world.changes))
    for command in record.accepted():
        tally.require(any(command.holder in state.copies for state in record.world.during(command.t, command.t)), command.t, lambda: f"{command}")


def are_catching_up(record, late, apply):
    """A gateway that was away may run a cycle or two of the revision that it had."""
    states = record.world.during(apply.begun, apply.ended)
    return all(count <= 2 and any(gateway in state.stopped or any(gateway in link for link in state.cut_points) for state in states)
               for gateway, count in Counter(cycle.gateway for cycle in late).items())


def succeeded(record):
    return [apply for apply in record.all("apply") if apply.code == 0]


def was_refused(apply):
    """It ended by itself, and said neither that its revision was saved nor that it might be."""
    return apply.code > 0 and IN_DOUBT not in apply.said and "has saved revision" not in apply.said
