"""What is done to a line of kettles, beside all that is done to any paired line."""

import time
from collections.abc import Callable
from random import Random

from paired import episodes as paired
from paired.episodes import harm, linger
from paired.tools import COPIES, HOME, PAIRS

from .line import KettleLine

OUT_OF_SYNC_S = 35


def machine_loses_power(line: KettleLine, chance: Random) -> None:
    line.cut_power(line.machine_of(chance.choice(COPIES)), chance)
    linger(line, chance)


def blackout(line: KettleLine, chance: Random) -> None:
    """The racks have power of their own. The shorter outages end before their watchdogs trip."""
    line.cut_power(line.nodes, chance)
    line.note("blackout")
    linger(line, chance)


def blackout_strikes_twice(line: KettleLine, chance: Random) -> None:
    blackout(line, chance)
    line.heal()
    time.sleep(chance.choice([chance.uniform(0, 0.3), chance.uniform(1.4, 3)]))
    blackout(line, chance)


def volume_is_rolled_back(line: KettleLine, chance: Random) -> None:
    nodes = snapshot(line, chance)
    line.kill(nodes)
    roll_back(line, nodes)


def volume_is_rolled_back_in_a_blackout(line: KettleLine, chance: Random) -> None:
    """Another machine misses the last writes, and those two come back first. Only the third has everything."""
    nodes = snapshot(line, chance)
    behind = line.machine_of(chance.choice([copy for copy in COPIES if copy not in nodes]))
    line.cut_power(behind, chance)
    time.sleep(2)
    blackout(line, chance)
    roll_back(line, nodes)
    line.start(nodes + behind)
    time.sleep(5)


def machine_stays_dead(line: KettleLine, chance: Random) -> None:
    dead, other = chance.sample(COPIES, 2)
    line.cut_power(line.machine_of(dead), chance)
    time.sleep(OUT_OF_SYNC_S)
    line.cut_power([other], chance)
    if chance.random() < 0.5:
        line.machine.disks.spoil(line.all[other], "empty", 0)
    line.start([other])
    line.note("lone_restart", dead=dead, node=other)
    time.sleep(10)


def machine_is_patched(line: KettleLine, chance: Random) -> None:
    nodes = line.machine_of(chance.choice(COPIES))
    code, said = line.command("drain", line.all[nodes[0]]["host"], "--line", line.name)
    drained = time.monotonic_ns()
    time.sleep(1)
    status = line.call("GET", "/v1/status", copy=nodes[0])
    line.note("drain", code=code, said=said, nodes=nodes, drained=drained, leaders=[status["holder"], status["log"]["leader"]])
    line.cut_power(nodes, chance)
    linger(line, chance)


def revision(line: KettleLine, _: Random) -> None:
    line.revise()


def revision_meets_a_fault(line: KettleLine, chance: Random) -> None:
    def strike() -> None:
        time.sleep(chance.uniform(0, chance.choice([0.3, 3])))
        chance.choice([paired.machine_fails, machine_loses_power, blackout])(line, chance)
        line.heal()

    if not line.revise(strike):
        line.recover()
        line.revise()


def copies_come_and_go(line: KettleLine, chance: Random) -> None:
    change_copies(line, chance, revision)


def copies_come_and_go_through_faults(line: KettleLine, chance: Random) -> None:
    change_copies(line, chance, revision_meets_a_fault)


def gateway_moves(line: KettleLine, chance: Random) -> None:
    line.files.moved[chance.choice(line.gateways)] = next(line.files.free_addresses)
    line.revise()


def program_faults(line: KettleLine, chance: Random) -> None:
    """Its cause is gone before the holder fails, so only its memory keeps it stopped."""
    unit = chance.choice(list(PAIRS))
    is_saved = line.call("POST", "/v1/write", {"points": {f"{unit}-DIVIDE.Divisor": 0}}).get("saved")
    time.sleep(2)
    stopped, alarms = time.monotonic_ns(), line.call("GET", "/v1/alarms").get("alarms", ())
    line.call("POST", "/v1/write", {"points": {f"{unit}-DIVIDE.Divisor": 1}})
    harm(line, chance, [HOME])
    linger(line, chance)
    line.recover()
    if is_saved:
        line.note("reset", unit=unit, stopped=stopped, alarms=[alarm["name"] for alarm in alarms])
    line.call("POST", "/v1/write", {"points": {f"{unit}-DIVIDE-FAULT.CODE": 0}})


def change_copies(line: KettleLine, chance: Random, apply: Callable[[KettleLine, Random], None]) -> None:
    edition = line.files.edition
    for guests in ({f"{letter}{edition}": next(line.files.free_addresses) for letter in "de"}, {}):
        line.files.guests = guests
        apply(line, chance)
        line.recover()


def snapshot(line: KettleLine, chance: Random) -> list[str]:
    """Of one machine's volumes, after which the line goes on, perhaps to another revision."""
    nodes = line.machine_of(chance.choice(COPIES))
    line.freeze(nodes)
    for node in nodes:
        line.machine.processes.pause(line.all[node])
        line.volume(node).take_snapshot()
    line.recover()
    if chance.random() < 0.5:
        line.revise()
    return nodes


def roll_back(line: KettleLine, nodes: list[str]) -> None:
    for node in nodes:
        line.volume(node).roll_back()
    line.note("rollback", nodes=nodes)


DECK: list[tuple[Callable[[KettleLine, Random], None], str]] = [
    *dict.fromkeys(paired.DECK),
    *[(paired.machine_fails, "single"), (blackout, "several"), (revision, "planned"), (revision_meets_a_fault, "several")] * 2,
    (machine_loses_power, "single"), (blackout_strikes_twice, "several"), (machine_stays_dead, "several"),
    (volume_is_rolled_back, "single"), (volume_is_rolled_back_in_a_blackout, "several"), (machine_is_patched, "planned"),
    (copies_come_and_go, "planned"), (copies_come_and_go_through_faults, "several"), (gateway_moves, "planned"),
    (program_faults, "single"),
]
NAMES = list(dict.fromkeys(episode.__name__ for episode, _ in DECK))
