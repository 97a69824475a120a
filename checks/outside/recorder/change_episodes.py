"""Episodes in which the line's file is changed while it runs."""

import time

from .disks import SPOILINGS
from .episodes import harm, standbys
from .journal import now
from .supervisor import Stuck

# `apply` reads and plans for about this long before it sends anything, and is done about as long after.
APPLY_TAKES_S = 1.0


def calm_apply(line, chance):
    time.sleep(1.5)
    begin_change(line, chance)[1].finish()
    time.sleep(1.2)


def apply_under_fire(line, chance):
    """A node, the majority or everything fails at some step."""
    draft, work = begin_change(line, chance)
    time.sleep(chance.uniform(0, APPLY_TAKES_S))
    strike(line, chance)
    time.sleep(chance.choice([0.3, 2.5, 4]))
    line.recover()
    if not work.finish():
        apply_again(line, draft)


def two_engineers(line, chance):
    """In one directory or two, and perhaps each on the condition that nothing has changed."""
    engineer = line.engineer
    condition, drafts = chance.choice([None, engineer.newest]), [engineer.draft(chance), engineer.draft(chance)]
    works = [engineer.begin(drafts[0], is_rival=chance.random() < 0.7, if_revision=condition), engineer.begin(drafts[1], if_revision=condition)]
    if chance.random() < 0.5:
        time.sleep(chance.uniform(0, APPLY_TAKES_S))
        harm(line, chance, chance.choice(line.copies))
        time.sleep(2.5)
        line.recover()
    for work in works:
        work.finish()
    apply_again(line, engineer.draft(chance))


def engineer_dies(line, chance):
    draft, work = begin_change(line, chance)
    time.sleep(chance.uniform(0, APPLY_TAKES_S))
    work.child.kill()
    work.finish()
    if chance.random() < 0.5:
        harm(line, chance, line.holder)
        time.sleep(2.5)
        line.recover()
    apply_again(line, draft)


def sleeper(line, chance):
    """A copy and a gateway miss revisions, and may lose their disks. Then the holder fails, so that the line needs them."""
    sleepers = [chance.choice(standbys(line)), chance.choice(line.gateways)]
    getattr(line, chance.choice(["kill", "pause"]))(sleepers)
    for _ in range(2):
        draft, work = begin_change(line, chance)
        work.finish()
    for node in sleepers:
        if chance.random() < 0.5:
            line.spoil_disk(node, chance.choice(SPOILINGS), chance.random())
    line.start(sleepers)
    line.resume(sleepers)
    time.sleep(chance.choice([0, 0, 0.5, 2]))
    harm(line, chance, line.holder)
    time.sleep(3.5)
    line.recover()
    apply_again(line, draft)


def copies_change(line, chance):
    """Any number come and go, and a name may return. Those who left may run on, while the new set loses its holder."""
    old, roster = line.copies, line.copies
    while set(roster) == set(old):
        roster = sorted(chance.sample(line.candidates, chance.choice([3, 3, 4, 5])))
    draft, leavers = line.engineer.draft_copies(roster), set(old) - set(roster)
    time.sleep(1.5)
    with line.changing_copies(roster):
        work, twist = line.engineer.begin(draft), chance.choice([None, None, "strike", "strike", "strike", "engineer dies"])
        enlist_while(line, work, chance.uniform(0.3, 6) if twist else None)
        if twist == "strike":
            strike(line, chance, may_spoil=False)
            enlist_while(line, work, 3)
            line.mend_links()
            line.resume(line.nodes)
            line.start(line.nodes)
        elif twist:
            work.child.kill()
        enlist_while(line, work)
        if not work.finish():
            time.sleep(6)
            line.journal.write("remark", t=now(), owes_apply=True)
            enlist_while(line, work := line.engineer.begin(draft))
            if not work.finish():
                raise Stuck
    time.sleep(1.2)
    if chance.random() < 0.5:
        line.kill(leavers)
    line.recover()
    line.back_up(set(roster) - set(old))
    harm(line, chance, line.holder)
    time.sleep(3)
    line.kill(leavers)


def begin_change(line, chance):
    """A new file, or one time in four an earlier one again."""
    engineer = line.engineer
    others = [number for number, draft in engineer.earlier.items() if draft.mark != engineer.running.mark]
    number = chance.choice(others[-3:]) if others and chance.random() < 0.25 else None
    draft = engineer.earlier[number] if number else engineer.draft(chance)
    return draft, engineer.begin(draft, rollback_to=number)


def apply_again(line, draft):
    line.journal.write("remark", t=now(), owes_apply=True)
    line.engineer.begin(draft).finish()


def strike(line, chance, may_spoil=True):
    target, running = chance.choice(["holder", "holder", "any", "any", "copies", "all", "disk"]), sorted(set(line.nodes) - line.down)
    if target in ("copies", "all"):
        line.kill([node for node in running if target == "all" or node not in line.gateways])
    elif target == "disk" and may_spoil:
        victims = [chance.choice(line.copies), chance.choice(line.gateways)]
        for node in victims:
            line.spoil_disk(node, chance.choice(SPOILINGS), chance.random())
        line.start(victims)
    else:
        harm(line, chance, line.holder if target == "holder" else chance.choice(running))


def enlist_while(line, work, seconds=None):
    end = seconds and now() + seconds * 1e9
    while work.is_alive() and not (end and now() > end):
        line.enlist()
        time.sleep(0.05)
