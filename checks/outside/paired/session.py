"""One run: a new plant of paired lines, and for each a process that harms it while its clients work."""

import subprocess
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random
from string import Template
from threading import Event
from types import SimpleNamespace
from typing import Any

from . import clients
from .episodes import DECK
from .line import Line
from .tools import COPIES, PAIRS, Disks, Journal, Links, Plant, Processes, entries


def record_run(baton: Path, directory: Path, lines: int, duration_s: float, seed: int) -> None:
    """Leaves the plant in `directory/plant`, and the record in `directory/record`."""
    files = [write_file(directory, number) for number in range(1, lines + 1)]
    subprocess.run([baton, "init", directory / "plant", "--from", *files], check=True, stdout=subprocess.DEVNULL)
    plant = Plant(directory / "plant")
    machine = SimpleNamespace(processes=Processes(directory / "output"), disks=Disks(directory / "backup"), links=Links())
    with ProcessPoolExecutor(lines) as pool:
        list(pool.map(partial(run_line, plant, machine, directory / "record", duration_s, seed), plant.lines))


def write_file(directory: Path, number: int) -> Path:
    nodes, rig = (Template(Path(__file__).with_name(name).read_text()) for name in ("line.toml", "rig.toml"))
    words = {"name": f"line-{number:02}", "one": f"127.21.{number}", "two": f"127.22.{number}"}
    rigs = (rig.substitute(words, gateway=pair, number=last) for last, pair in enumerate(PAIRS, 8))
    file = directory / f"{words['name']}.toml"
    file.write_text(nodes.substitute(words) + "".join(rigs))
    return file


def run_line(plant: Any, machine: Any, record: Path, duration_s: float, seed: int, name: str) -> None:
    with Journal(record, name, "paired") as journal:
        line = Line(plant, name, machine, journal)
        if line.recover():
            play_under_load(line, f"{seed}/{name}", duration_s)
        journal.write("end", t=time.monotonic_ns())
        line.kill(line.all)
        for source, nodes in (("gateway", line.gateways), ("rack", line.racks)):
            for node in nodes:
                for file in sorted(Path(line.all[node]["log"]).glob("*.jsonl*")):
                    for entry in entries(file):
                        journal.write(f"{source}_{entry.pop('kind')}", **entry | {"node": node})


def play_under_load(line: Line, seed: str, duration_s: float) -> None:
    stopping = Event()
    with ThreadPoolExecutor(len(PAIRS) + len(COPIES) + 1) as pool:
        tasks = [pool.submit(clients.dose, line, pair, Random(f"{seed}/{pair}"), stopping) for pair in PAIRS]
        tasks += [pool.submit(clients.read_sensors, line, copy, stopping) for copy in COPIES]
        tasks += [pool.submit(clients.turn_dials, line, Random(f"{seed}/dials"), stopping)]
        try:
            play(line, Random(seed), time.monotonic() + duration_s)
        finally:
            stopping.set()
        for task in tasks:
            task.result()


def play(line: Line, chance: Random, until: float) -> None:
    while True:
        for episode, faults in chance.sample(DECK, len(DECK)):
            begun = time.monotonic_ns()
            episode(line, Random(chance.random()))
            is_redundant = line.recover()
            line.journal.write("episode", name=episode.__name__, faults=faults, begun=begun, ended=time.monotonic_ns())
            if not is_redundant or time.monotonic() > until:
                return
