"""Takeovers in which a gateway cannot be fenced, so that the successor must wait out the old lease."""

import time

from .episodes import DIRECTIONS, standbys


def holder_keeps_gateways(line, chance):
    """The holder loses its majority, and drives on at gateways that its successor cannot reach."""
    slowest = min([line.holder, *line.copies], key=line.rates.get)
    if slowest != line.holder:
        line.hand_over(slowest)
        line.recover()
        time.sleep(chance.uniform(1.5, 2))
    kept, others = chance.sample(line.gateways, chance.choice([1, 1, 2])), standbys(line)
    near(chance, lambda: line.cut(kept, others, chance.choice(DIRECTIONS)),
         lambda: line.cut([line.holder], others + [g for g in line.gateways if g not in kept and chance.random() < 0.7]))
    time.sleep(chance.uniform(0.2, 1.3))
    twist, voter = chance.choice([None, None, None, "voter restarts", "voter pauses", "gateways return"]), chance.choice(others)
    if twist == "voter restarts":
        line.kill([voter])
        line.start([voter])
    elif twist == "voter pauses":
        line.pause([voter])
        time.sleep(chance.uniform(0.1, 0.6))
        line.resume([voter])
    elif twist == "gateways return":
        line.mend_links(among=kept + others)
    time.sleep(3)


def gateway_fails_near_holder(line, chance):
    """Each may be back before the wait is over, a paused gateway with the old holder's commands in its socket."""
    gateway = chance.choice(line.gateways)
    near(chance, lambda: fail(line, chance, gateway), lambda: fail(line, chance, line.holder))
    time.sleep(chance.uniform(0.3, 1.8))
    returning = chance.choice([[], [], [gateway], [line.holder], [gateway, line.holder]])
    line.resume(returning)
    line.start(returning)
    time.sleep(3)


def near(chance, gateway_fails, holder_fails):
    """The gateway is up to 3 s before the holder, or in the takeover's first moments."""
    lead = chance.choice([0, chance.uniform(0, 0.4), chance.uniform(0, 1.5), chance.uniform(0, 3), -chance.uniform(0, 0.3)])
    first, second = (gateway_fails, holder_fails) if lead >= 0 else (holder_fails, gateway_fails)
    first()
    time.sleep(abs(lead))
    second()


def fail(line, chance, node):
    how = chance.choice(["kill", "pause", *DIRECTIONS])
    if how in DIRECTIONS:
        line.cut([node], line.nodes, how)
    else:
        getattr(line, how)([node])
