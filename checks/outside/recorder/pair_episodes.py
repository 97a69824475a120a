"""Episodes for what is there twice: the gateways of a pair, and the networks."""

import time

from .disks import SPOILINGS
from .episodes import DIRECTIONS, harm
from .links import NETWORK_DROPS

# A longer outage than this ends the writer's turn for certain, and a shorter one may not.
OUTAGES_S = [0.05, 0.12, 0.2, 0.4, 1.3, 3, 3, 4]


def writer_fails(line, chance):
    """One, or all at once."""
    for pair in chance.choice([chance.sample(line.pairs, 1), line.pairs]):
        fail(line, chance, pair["writer"])
    time.sleep(chance.choice(OUTAGES_S))


def planned_switches(line, chance):
    time.sleep(1.5)
    for pair in chance.sample(line.pairs, 2):
        for gateway in [pair["spare"], pair["writer"], pair["spare"]]:
            line.switch(chance.choice(line.copies), gateway)
            time.sleep(chance.uniform(0.2, 0.8))
    line.recover()
    line.terminate([chance.choice(line.pairs)["writer"]])
    time.sleep(1.2)


def machine_fails(line, chance):
    time.sleep(chance.choice([0, 3]))
    nodes, how = chance.choice(line.plant.machines(line.name)), chance.choice(["kill", "kill", "pause", "cut"])
    if how == "cut":
        line.cut(nodes, [node for node in [*line.nodes, *line.racks] if node not in nodes], chance.choice(DIRECTIONS))
    else:
        getattr(line, how)(nodes)
    time.sleep(chance.choice(OUTAGES_S[3:]))


def both_partners_fail(line, chance):
    """The second while it takes over, or later. The first may be back by then, with a bad disk."""
    pair = chance.choice(line.pairs)
    fail(line, chance, pair["writer"])
    time.sleep(chance.choice(OUTAGES_S))
    if chance.random() < 0.4:
        line.spoil_disk(pair["writer"], chance.choice(SPOILINGS), chance.random())
    if chance.random() < 0.7:
        line.mend_links()
        line.resume(line.nodes)
        line.start(line.nodes)
        time.sleep(chance.choice([0, 0.1, 3.5]))
    fail(line, chance, pair["spare"])
    time.sleep(chance.choice(OUTAGES_S))


def holder_fails_in_a_switch(line, chance):
    fail(line, chance, chance.choice(line.pairs)["writer"])
    time.sleep(chance.uniform(0, 0.4))
    harm(line, chance, line.holder)
    time.sleep(chance.choice([1.3, 3, 4]))


def writer_oversleeps(line, chance):
    """It has no spare, and wakes after its rack's watchdog has tripped."""
    line.kill([pair["spare"] for pair in line.pairs])
    line.pause([pair["writer"] for pair in line.pairs])
    time.sleep(chance.uniform(3.3, 4.5))
    line.resume(line.nodes)
    time.sleep(3)


def short_blackout(line, chance):
    """The gateways are back, and have read their racks, just before the watchdogs trip."""
    time.sleep(3)
    line.kill(line.nodes)
    time.sleep(chance.uniform(2.4, 3))
    line.start(line.nodes)
    time.sleep(4)


def holder_keeps_writers(line, chance):
    """They drive on until the lease ends, and what they have tripped and carried out is lost with them."""
    apart = [line.holder, *(pair["writer"] for pair in line.pairs)]
    line.cut(apart, [node for node in line.nodes if node not in apart])
    time.sleep(4)


def network_fails(line, chance):
    """Alone, or with the holder later on."""
    time.sleep(1.5)
    with line.network_failing(chance.choice([1, 2]), chance.choice(list(NETWORK_DROPS))):
        time.sleep(4)
        if chance.random() < 0.3:
            line.kill([line.holder])
            time.sleep(3)
    time.sleep(1.2)


def fail(line, chance, gateway):
    how = chance.choice(["kill", "pause", "pause", "copies", "copies", "rack", "rack", "holder"])
    if how in ("kill", "pause"):
        getattr(line, how)([gateway])
    else:
        line.cut([gateway], {"copies": line.copies, "rack": line.racks, "holder": [line.holder]}[how], chance.choice(DIRECTIONS))
