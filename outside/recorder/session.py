"""One run on one machine: a new plant, and for each line a supervisor and a process of clients."""

import random
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from . import episodes
from .collect import collect
from .journal import Journal, now
from .machine import Machine
from .plant import Plant
from .supervisor import Stuck, Supervisor


def record_run(baton, directory, init_flags, duration_s, seed):
    """Leaves the plant in `directory/plant`, and the record in `directory/record`."""
    subprocess.run([baton, "init", directory / "plant", *init_flags], check=True, stdout=subprocess.DEVNULL)
    plant, machine, record = Plant(directory / "plant"), Machine(directory), directory / "record"
    with ThreadPoolExecutor(len(plant.lines)) as pool:
        list(pool.map(partial(run_line, plant, machine, record, duration_s, seed), plant.lines))
    with ProcessPoolExecutor(8) as pool:
        list(pool.map(partial(collect, plant, record), plant.lines))


def run_line(plant, machine, record, duration_s, seed, name):
    with Journal(record, name, "faults") as journal:
        line = Supervisor(plant, name, machine, journal)
        line.start(line.nodes)
        command = [sys.executable, "-m", "recorder.clients", plant.directory, record, name, str(seed)]
        # Leaving this block closes the clients' input, and waits for their last reads.
        with subprocess.Popen(command, cwd=Path(__file__).parents[1], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as clients:
            clients.stdout.readline()
            try:
                play(line, f"{seed}/{name}", duration_s)
            except Stuck:
                print(f"{name} is stuck", file=sys.stderr)
        line.kill(line.nodes)


def play(line, seed, duration_s):
    line.recover()
    time.sleep(1)
    line.back_up()
    line.recover()
    end = now() + duration_s * 1e9
    for number, episode in enumerate(episodes.deal(random.Random(seed))):
        chance = random.Random(f"{seed}/{number}")
        time.sleep(chance.uniform(0.3, 1.3))
        if now() > end:
            return
        line.journal.write("episode", t=now(), name=episode.__name__)
        episode(line, chance)
        line.recover()
