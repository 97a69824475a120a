"""Episodes in which a line loses its majority, and the arbiter steps in."""

import time

from .disks import SPOILINGS
from .journal import now

LONG_S = 600


def no_majority(line, chance):
    survivor, how = chance.choice(line.copies), chance.choice(["kill", "pause", "scatter", "scatter"])
    remove_majority(line, survivor, how)
    sequel = chance.choice(["expiry", "gateway", "survivor", "rival", "second outage"])
    line.arbiter.grant(survivor, 5 if sequel == "expiry" else LONG_S)
    time.sleep(2)
    if sequel == "second outage":
        line.recover()
        remove_majority(line, survivor, how)
        return
    if sequel == "rival" and how == "scatter":
        line.arbiter.grant(chance.choice(others(line.copies, survivor)), LONG_S)
    elif sequel in ("gateway", "survivor"):
        node = survivor if sequel == "survivor" else chance.choice(line.gateways)
        line.kill([node])
        line.start([node])
    time.sleep(5)


def harm_under_token(line, chance):
    """The survivor or a gateway fails while the token is in use."""
    survivor = chance.choice(line.copies)
    remove_majority(line, survivor, chance.choice(["pause", "scatter"]))
    line.arbiter.grant(survivor, LONG_S)
    time.sleep(1.5)
    node = chance.choice([survivor, chance.choice(line.gateways)])
    how = chance.choice(["pause", "cut", "restart", "old", "empty"])
    if how == "pause":
        line.pause([node])
    elif how == "cut":
        line.cut([node], line.nodes, chance.choice(["both", "in", "out"]))
    else:
        line.kill([node])
        if how != "restart":
            line.spoil_disk(node, how, chance.random())
        line.start([node])
    time.sleep(4)
    if how not in ("pause", "cut"):
        line.arbiter.grant(survivor, LONG_S)
        time.sleep(1.5)


def survivor_restarts(line, chance):
    """Again and again, with a sound disk or a bad one, and sometimes together with one gateway or all."""
    survivor = chance.choice(line.copies)
    remove_majority(line, survivor, "scatter")
    for how in (None, chance.choice([None, *SPOILINGS]), chance.choice([None, None, *SPOILINGS])):
        line.arbiter.grant(survivor, LONG_S)
        time.sleep(chance.uniform(0.5, 1.5))
        victims = [survivor, *chance.choice([[], [], chance.sample(line.gateways, 1), line.gateways])]
        line.kill(victims)
        if how:
            line.spoil_disk(survivor, how, chance.random())
        line.start(victims)
        time.sleep(4)
    if chance.random() < 0.7:
        line.arbiter.grant(survivor, LONG_S)
        time.sleep(1.5)


def survivor_catches_up(line, chance):
    """It restarts before it has ever served."""
    survivor = refill_under_token(line, chance)
    line.kill([survivor])
    line.start([survivor])
    time.sleep(4)
    line.arbiter.grant(survivor, LONG_S)
    time.sleep(1.5)


def survivor_renewed(line, chance):
    line.arbiter.grant(refill_under_token(line, chance), LONG_S)
    time.sleep(1.5)


def refill_under_token(line, chance):
    """Gives a survivor that lost its unsaved writes with its disk, and had the others' points while its next token stood."""
    survivor = chance.choice(line.copies)
    line.cut(line.copies, line.copies, fault="cut_leases")
    remove_majority(line, survivor, "scatter")
    line.arbiter.grant(survivor, LONG_S)
    time.sleep(1.5)
    line.spoil_disk(survivor, chance.choice(SPOILINGS), chance.random())
    line.start([survivor])
    time.sleep(4)
    line.arbiter.grant(survivor, LONG_S)
    line.mend_links(faults=["cut"])
    time.sleep(chance.uniform(0.2, 2))
    line.cut(line.copies, line.copies)
    return survivor


def survivor_rolled_back(line, chance):
    """Its old disk dates from this same outage: from the token before, or from earlier in the same one."""
    survivor = chance.choice(line.copies)
    remove_majority(line, survivor, "scatter")
    line.arbiter.grant(survivor, LONG_S)
    time.sleep(1)
    line.back_up([survivor])
    if chance.random() < 0.5:
        line.kill([survivor])
        line.start([survivor])
        time.sleep(4)
        line.arbiter.grant(survivor, LONG_S)
    time.sleep(2.5)
    line.spoil_disk(survivor, "old", chance.random())
    line.start([survivor])
    time.sleep(4)
    line.arbiter.grant(survivor, LONG_S)
    time.sleep(1.5)


def blackout_under_token(line, chance):
    """All return but the survivor, and one gateway has forgotten the token."""
    survivor = chance.choice(line.copies)
    remove_majority(line, survivor, "scatter")
    line.arbiter.grant(survivor, LONG_S)
    time.sleep(1)
    line.kill(line.nodes)
    line.spoil_disk(chance.choice(line.gateways), chance.choice(SPOILINGS), chance.random())
    line.mend_links()
    line.start(others(line.nodes, survivor))
    time.sleep(8)
    time.sleep(4)


def forgotten_token(line, chance):
    """A gateway forgets a token, and wakes among copies that never knew of it. No sibling that does can tell it."""
    survivor, (forgetful, sibling) = chance.choice(line.copies), chance.sample(line.gateways, 2)
    ignorant = others(line.copies, survivor)
    twist = chance.choice([None, "survivor forgets", "left out", "sibling forgets"])
    disk, log = chance.choice(["old", "empty"]), chance.choice(["kept", "kept", "lost", "lost", "old", "torn"])
    line.journal.write("remark", t=now(), disk=disk, log=log, twist=twist)
    isolated = [sibling] if twist == "left out" else []
    line.cut(ignorant, [survivor, *line.gateways])
    line.kill(isolated)
    time.sleep(3)
    line.arbiter.grant(survivor, LONG_S, isolated)
    time.sleep(1)
    line.spoil_disk(forgetful, disk, chance.random(), log)
    if twist == "survivor forgets":
        line.spoil_disk(survivor, chance.choice(["old", "empty"]), chance.random())
    elif twist == "sibling forgets":
        line.spoil_disk(sibling, "old", chance.random(), log)
    waking = sorted(line.down)
    line.cut(waking, others(line.nodes, *waking))
    line.mend_links(among=waking + ignorant)
    line.start(waking)
    time.sleep(8)
    time.sleep(4)


def unheard_gateway(line, chance):
    """No token may be had until the gateway is left out."""
    survivor, gateway = chance.choice(line.copies), chance.choice(line.gateways)
    line.kill([gateway])
    remove_majority(line, survivor, "scatter")
    line.arbiter.grant(survivor, LONG_S)
    line.arbiter.grant(survivor, LONG_S, isolated=[gateway])
    time.sleep(2)


def late_token(line, chance):
    """A token is signed, and delivered only after something has happened that ends it."""
    survivor = chance.choice(line.copies)
    remove_majority(line, survivor, "scatter")
    line.arbiter.sign_and_keep(survivor)
    if node := chance.choice([None, survivor, chance.choice(line.gateways)]):
        line.kill([node])
        line.start([node])
        time.sleep(4)
    else:
        line.recover()
        remove_majority(line, survivor, "scatter")
    line.arbiter.deliver_too_late()
    time.sleep(1)


def most_disks_lost(line, chance):
    """The survivor is first made part of every majority, so that reseeding has no saved write to give up."""
    survivor, *rest = chance.sample(line.copies, len(line.copies))
    line.kill(rest[:line.minority])
    time.sleep(3)
    line.kill(rest)
    for copy in rest:
        line.spoil_disk(copy, "empty", chance.random())
    line.start(rest)
    time.sleep(5)
    line.arbiter.grant(survivor, LONG_S, reseed=True)


def remove_majority(line, survivor, how):
    if how == "scatter":
        line.cut(line.copies, line.copies)
    else:
        getattr(line, how)(others(line.copies, survivor))
    time.sleep(4)


def others(names, *these):
    return [name for name in names if name not in these]
