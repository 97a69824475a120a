"""The very stories in which bugs were found. The other episodes draw their faults, and would seldom meet them."""

import time
from pathlib import Path

from .journal import now
from .token_episodes import LONG_S, others

# A connected majority has 2 s, and a longer wait shows by how much it missed them.
REUNION_S = 4


def stale_survivors_token_ends(line, chance):
    """It has missed saved writes, and is still alone when its token expires or a gateway's restart ends it."""
    survivor, gateway = chance.choice(line.copies), chance.choice([None, *line.gateways[:2]])
    line.cut([survivor], line.copies)
    time.sleep(3)
    line.kill(others(line.copies, survivor))
    time.sleep(3)
    line.arbiter.grant(survivor, LONG_S if gateway else 2)
    time.sleep(1)
    if gateway:
        line.kill([gateway])
        line.start([gateway])
    time.sleep(4)


def survivor_restarts_beside_a_dead_copy(line, chance):
    """That ends its token, and the hidden copies that return make a majority only with it."""
    survivor, *rest = chance.sample(line.copies, len(line.copies))
    grant_behind_a_cut(line, survivor)
    line.kill([survivor, *rest[:line.minority]])
    line.mend_links()
    line.start([survivor])
    await_output(line)


def copies_return_after_a_gateway_died(line, chance):
    """The dead gateway has ended the token, and cannot say so."""
    survivor = chance.choice(line.copies)
    line.kill(others(line.copies, survivor))
    time.sleep(3)
    line.arbiter.grant(survivor, LONG_S)
    time.sleep(1)
    line.kill([chance.choice(line.gateways)])
    time.sleep(chance.choice([0, 1.2, 4]))
    line.start(line.copies)
    await_output(line)


def majority_returns_after_the_survivor_died(line, chance):
    """A gateway has died with it, and so have as many hidden copies as can be spared."""
    survivor, *rest = chance.sample(line.copies, len(line.copies))
    grant_behind_a_cut(line, survivor)
    line.kill([survivor, chance.choice(line.gateways), *rest[:line.minority - 1]])
    line.mend_links()
    await_output(line)


def gateways_die_at_their_first_command(line, chance):
    """They have no time to tell the holder that they obeyed it. Only it has their states, and no copy fails."""
    # The holder must have the state of every gateway, also of one that has only just come back.
    time.sleep(2)
    begun = now()
    line.kill(line.gateways)
    before = logged_cycles(line)
    line.start(line.gateways)
    while now() - begun < REUNION_S * 1e9 and logged_cycles(line) <= before:
        time.sleep(0.002)
    line.kill(line.gateways)
    line.start(line.gateways)
    time.sleep(REUNION_S)
    line.journal.write("crash_loop", begun=begun, ended=now())


def grant_behind_a_cut(line, survivor):
    line.cut(others(line.copies, survivor), [survivor, *line.gateways])
    time.sleep(3)
    line.arbiter.grant(survivor, LONG_S)
    time.sleep(1)


def await_output(line):
    """Says that a majority is together from now on, and leaves it alone."""
    line.journal.write("reunion", t=now(), gateways=others(line.gateways, *line.down))
    time.sleep(REUNION_S)


def logged_cycles(line):
    """The last few, as the lines of the gateways' logs."""
    found = set()
    for gateway in line.gateways:
        for file in sorted(Path(line.nodes[gateway]["log"]).glob("*.jsonl"))[-1:]:
            with open(file, "rb") as log:
                log.seek(max(0, file.stat().st_size - 8192))
                found.update(text for text in log if b'"kind":"cycle"' in text)
    return found
