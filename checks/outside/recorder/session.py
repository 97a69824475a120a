"""One run on one machine: a new plant, and for each line a supervisor and a process of clients."""

import random
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace

from . import clients, deck
from .clocks import Clocks
from .collect import collect
from .disks import Disks
from .health import rest
from .journal import Journal, now
from .links import Links
from .plant import Plant
from .processes import Processes
from .rig import furnish
from .supervisor import Stuck, Supervisor


def record_run(baton, directory, init_flags, duration_s, seed, episodes, drift_percent):
    """Leaves the plant in `directory/plant`, and the record in `directory/record`."""
    subprocess.run([baton, "init", directory / "plant", *init_flags], check=True, stdout=subprocess.DEVNULL)
    plant, record = Plant(directory / "plant"), directory / "record"
    furnish(plant)
    machine = SimpleNamespace(baton=baton, processes=Processes(directory / "output"),
                              disks=Disks(directory / "backup"), links=Links(), clocks=Clocks(directory, drift_percent, seed))
    with ThreadPoolExecutor(len(plant.lines)) as pool:
        list(pool.map(partial(run_line, plant, machine, record, duration_s, seed, episodes), plant.lines))
    with ProcessPoolExecutor(8) as pool:
        list(pool.map(partial(collect, plant, record), plant.lines))


def run_line(plant, machine, record, duration_s, seed, episodes, name):
    with Journal(record, name, "faults") as journal:
        line = Supervisor(plant, name, machine, journal)
        line.start(line.nodes)
        with clients.at_work(plant, record, name, seed):
            try:
                play(line, f"{seed}/{name}", duration_s, episodes)
            except Stuck:
                print(f"{name} is stuck", file=sys.stderr)
        line.kill(line.nodes)


def play(line, seed, duration_s, episodes):
    line.recover()
    time.sleep(1)
    line.back_up()
    line.recover()
    end = now() + duration_s * 1e9
    for number, episode in enumerate(deck.deal(random.Random(seed), episodes)):
        chance = random.Random(f"{seed}/{number}")
        time.sleep(chance.uniform(0.3, 1.3))
        if now() > end:
            return
        line.journal.write("episode", t=now(), name=episode.__name__)
        episode(line, chance)
        line.recover()
        # The other episodes meet a line that has only just become whole.
        if duration_s >= deck.SHORT_RUN_S and chance.random() < 0.5:
            rest(line)
