"""What is done to a paired line. Each episode begins with a redundant line whose holder is at home."""

import time
from collections.abc import Callable
from random import Random

from .line import Line
from .tools import COPIES, HOME, PAIRS

# An alarm is looked for after so long.
LONG_S = 4


def writer_fails(line: Line, chance: Random) -> None:
    pair, writer, _ = roles(line, chance)
    harm(line, chance, [writer])
    linger(line, chance, f"SYS-SPARE-{pair}")


def spare_fails(line: Line, chance: Random) -> None:
    pair, _, spare = roles(line, chance)
    harm(line, chance, [spare])
    linger(line, chance, f"SYS-SPARE-{pair}")


def rack_is_lost_to_one(line: Line, chance: Random) -> None:
    pair, writer, spare = roles(line, chance)
    senders, receivers = chance.sample([[chance.choice([writer, writer, spare])], line.racks], 2)
    line.cut(senders, receivers)
    linger(line, chance, f"SYS-SPARE-{pair}")


def machine_fails(line: Line, chance: Random) -> None:
    harm(line, chance, line.machine_of(chance.choice(COPIES)))
    linger(line, chance)


def machine_loses_its_disks(line: Line, chance: Random) -> None:
    nodes = line.machine_of(chance.choice(COPIES))
    line.kill(nodes)
    for node in nodes:
        line.machine.disks.spoil(line.all[node], chance.choice(["empty", "corrupt", "truncated"]), chance.random())
    linger(line, chance)


def network_fails(line: Line, chance: Random) -> None:
    network = chance.randrange(2)
    line.cut(line.all, chance.choice([list(line.all), line.machine_of(chance.choice(COPIES))]), [network])
    linger(line, chance, f"SYS-NETWORK-{network + 1}")


def network_flaps(line: Line, chance: Random) -> None:
    network = chance.randrange(2)
    for _ in range(6):
        line.cut(line.all, line.all, [network])
        time.sleep(chance.uniform(0.05, 0.7))
        line.heal()
        time.sleep(chance.uniform(0.05, 0.7))


def switch_is_ordered(line: Line, chance: Random) -> None:
    _, writer, spare = roles(line, chance)
    for gateway in [spare, writer, spare]:
        line.call("POST", "/v1/switch", {"to": gateway}, chance.choice(COPIES))
        time.sleep(chance.random())


def machine_is_drained(line: Line, chance: Random) -> None:
    line.stop(line.machine_of(chance.choice(COPIES)))
    linger(line, chance)


def second_fault_during_a_switch(line: Line, chance: Random) -> None:
    _, writer, spare = roles(line, chance)
    harm(line, chance, [writer])
    time.sleep(chance.uniform(0, 0.25))
    harm(line, chance, [chance.choice([HOME, spare])])
    linger(line, chance)


def storm(line: Line, chance: Random) -> None:
    for _ in range(chance.randint(3, 8)):
        harm(line, chance, [chance.choice(line.nodes)])
        time.sleep(chance.choice([0.05, 0.15, 0.5, 2]))
        if chance.random() < 0.4:
            line.heal()


def roles(line: Line, chance: Random) -> tuple[str, str, str]:
    pair = chance.choice(list(PAIRS))
    writer, spare = sorted(PAIRS[pair], key=lambda gateway: gateway in line.spares)
    return pair, writer, spare


def harm(line: Line, chance: Random, nodes: list[str]) -> None:
    how = chance.choice(["kill", "freeze", "freeze", "deaf", "mute", "unplug"])
    others = [node for node in chance.choice([line.nodes, list(line.all)]) if node not in nodes]
    line.journal.write("harm", t=time.monotonic_ns(), how=how, nodes=nodes, others=others)
    if how == "kill":
        line.kill(nodes)
    if how == "freeze":
        line.freeze(nodes)
    if how in ("deaf", "unplug"):
        line.cut(others, nodes)
    if how in ("mute", "unplug"):
        line.cut(nodes, others)


def linger(line: Line, chance: Random, alarm: str | None = None) -> None:
    span = chance.choice([0.3, 1.2, LONG_S])
    time.sleep(span)
    if alarm and span == LONG_S:
        line.expect_alarm(alarm)


# With what is promised through each: most through one that is planned, and only safety through several faults.
DECK: list[tuple[Callable[[Line, Random], None], str]] = [
    *[(writer_fails, "single"), (machine_fails, "single")] * 3,
    *[(rack_is_lost_to_one, "single"), (second_fault_during_a_switch, "several")] * 2,
    (spare_fails, "single"), (machine_loses_its_disks, "single"), (network_fails, "single"), (network_flaps, "single"),
    (switch_is_ordered, "planned"), (machine_is_drained, "planned"), (storm, "several"),
]
