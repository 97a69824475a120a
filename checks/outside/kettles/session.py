"""One run: a new plant of paired lines with two kettles and four trains each, and for each line a process that harms it."""

import json
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from random import Random
from types import SimpleNamespace
from typing import Any

from paired.session import at_work, finish, play
from paired.tools import PAIRS, Disks, Journal, Links, Plant, Processes

from . import clients
from .episodes import DECK
from .files import Files
from .line import KettleLine
from .record import trains_of
from .volumes import build_library

# In so long without a fault, every kettle and train ends a batch.
CALM_LIMIT_S = 60
TRAINS = [unit for pair in PAIRS for unit in trains_of(pair)]


def record_run(baton: Path, directory: Path, lines: int, duration_s: float, seed: int, episodes: list[str]) -> None:
    """Leaves the plant in `directory/plant`, and the record in `directory/record`."""
    files = [Files(directory, number) for number in range(1, lines + 1)]
    subprocess.check_output([baton, "init", directory / "plant", "--from", *(it.write() for it in files)])
    plant = Plant(directory / "plant")
    machine = SimpleNamespace(
        baton=baton, processes=Processes(directory / "output"), disks=Disks(directory / "backup"), links=Links(),
        volumes=directory / "volumes", library=build_library(directory),
        tokens={who: add_token(baton, plant, who) for who in ("clerk", *PAIRS)})
    with ProcessPoolExecutor(lines) as pool:
        list(pool.map(partial(run_line, plant, machine, directory / "record", duration_s, seed, episodes), plant.lines, files))


def add_token(baton: Path, plant: Any, who: str) -> str:
    said = subprocess.check_output([baton, "token", "add", who, "--role", "engineer", "--json"], cwd=plant.directory)
    return str(json.loads(said)["token"])


def run_line(plant: Any, machine: Any, record: Path, duration_s: float, seed: int, episodes: list[str],
             name: str, files: Files) -> None:
    with Journal(record, name, "kettles") as journal:
        line = KettleLine(plant, name, machine, journal, files)
        jobs = [*product([clients.operate, clients.keep_ledger, clients.force], PAIRS),
                *product([clients.operate, clients.change_formula], TRAINS)]
        work = [partial(client, line, unit, Random(f"{seed}/{name}/{unit}/{client.__name__}")) for client, unit in jobs]
        deck = [card for card in dict.fromkeys(DECK) if card[0].__name__ in episodes] or DECK
        if line.recover():
            with at_work([*work, partial(clients.take_notes, line, Random(f"{seed}/{name}/notes"))]):
                time.sleep(1)
                play(line, deck, Random(f"{seed}/{name}"), time.monotonic() + duration_s, at_least=len(episodes))
                let_batches_end(line)
            line.audit()
        finish(line, rack=line.racks)


def let_batches_end(line: KettleLine) -> None:
    def completed() -> dict[str, int]:
        call, units = line.connect("a").call("GET", "/v1/batches?last=20")
        return {unit["unit"]: max((it["number"] for it in unit["batches"] if it["state"] == "complete"), default=0)
                for unit in (units if call["code"] == 200 else ())}

    before, until, waiting = completed(), time.monotonic() + CALM_LIMIT_S, {*PAIRS, *TRAINS}
    while waiting and time.monotonic() < until:
        time.sleep(0.3)
        waiting -= {unit for unit, number in completed().items() if number > before.get(unit, 0)}
    line.note("calm", stuck=sorted(waiting))
