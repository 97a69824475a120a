"""One run: a new plant of paired lines, and for each a process that harms it while its clients work."""

import itertools
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from random import Random
from string import Template
from threading import Event
from types import SimpleNamespace
from typing import Any, TypeVar

from . import clients
from .episodes import DECK
from .line import Line
from .tools import COPIES, PAIRS, Disks, Journal, Links, Plant, Processes, entries

AnyLine = TypeVar("AnyLine", bound=Line)


def record_run(baton: Path, directory: Path, lines: int, duration_s: float, seed: int) -> None:
    """Leaves the plant in `directory/plant`, and the record in `directory/record`."""
    files = [write_file(directory, number) for number in range(1, lines + 1)]
    subprocess.run([baton, "init", directory / "plant", "--from", *files], check=True, stdout=subprocess.DEVNULL)
    plant = Plant(directory / "plant")
    machine = SimpleNamespace(processes=Processes(directory / "output"), disks=Disks(directory / "backup"), links=Links())
    with ProcessPoolExecutor(lines) as pool:
        list(pool.map(partial(run_line, plant, machine, directory / "record", duration_s, seed), plant.lines))


def words_for(number: int) -> dict[str, str]:
    return {"name": f"line-{number:02}", "one": f"127.21.{number}", "two": f"127.22.{number}"}


def line_text(number: int, rig_file: Path) -> str:
    nodes, rig = (Template(file.read_text()) for file in (Path(__file__).with_name("line.toml"), rig_file))
    rigs = (rig.substitute(words_for(number), gateway=pair, number=last) for last, pair in enumerate(PAIRS, 8))
    return nodes.substitute(words_for(number)) + "".join(rigs)


def write_file(directory: Path, number: int) -> Path:
    file = directory / f"{words_for(number)['name']}.toml"
    file.write_text(line_text(number, Path(__file__).with_name("rig.toml")))
    return file


def run_line(plant: Any, machine: Any, record: Path, duration_s: float, seed: int, name: str) -> None:
    with Journal(record, name, "paired") as journal:
        line = Line(plant, name, machine, journal)
        work = [partial(clients.dose, line, pair, Random(f"{seed}/{name}/{pair}")) for pair in PAIRS]
        work += [partial(clients.read_sensors, line, copy) for copy in COPIES]
        work += [partial(clients.turn_dials, line, Random(f"{seed}/{name}/dials"))]
        if line.recover():
            with at_work(work):
                play(line, DECK, Random(f"{seed}/{name}"), time.monotonic() + duration_s)
        finish(line, gateway=line.gateways, rack=line.racks)


def finish(line: Line, **sources: list[str]) -> None:
    """Stops the line, and copies these nodes' logs into its record."""
    line.journal.write("end", t=time.monotonic_ns(), unix_ns=time.time_ns())
    line.kill(line.all)
    for source, nodes in sources.items():
        for node in nodes:
            for file in sorted(Path(line.all[node]["log"]).glob("*.jsonl*")):
                for entry in entries(file):
                    line.journal.write(f"{source}_{entry.pop('kind')}", **entry | {"node": node})


@contextmanager
def at_work(work: Sequence[Callable[[Event], None]]) -> Iterator[None]:
    """Runs each client until the event that it is given is set."""
    stopping = Event()
    with ThreadPoolExecutor(len(work)) as pool:
        tasks = [pool.submit(client, stopping) for client in work]
        try:
            yield
        finally:
            stopping.set()
        for task in tasks:
            task.result()


def play(line: AnyLine, deck: Sequence[tuple[Callable[[AnyLine, Random], None], str]], chance: Random, until: float,
         at_least: int = 1) -> None:
    shuffled = (card for _ in itertools.count() for card in chance.sample(deck, len(deck)))
    for count, (episode, faults) in enumerate(shuffled, 1):
        begun = time.monotonic_ns()
        episode(line, Random(chance.random()))
        is_redundant = line.recover()
        line.journal.write("episode", name=episode.__name__, faults=faults, begun=begun, ended=time.monotonic_ns())
        line.audit()
        if not is_redundant or time.monotonic() > until and count >= at_least:
            return
