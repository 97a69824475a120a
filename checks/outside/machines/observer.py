"""What runs on the one machine that is never harmed: the clients, the reference clock and the arbiter."""

import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from recorder import clients
from recorder.arbiter import Arbiter
from recorder.engineer import Engineer
from recorder.journal import Journal, now
from recorder.plant import Connection

from .witness import serve_time


def observe(plant, address, record, seed, baton=None):
    """Loads every line until SIGTERM. The record's clock is this machine's. With `baton`, it also applies revisions all the while."""
    serve_time(address)
    asked_to_stop, unix_offset = threading.Event(), now() - time.time_ns()
    signal.signal(signal.SIGTERM, lambda *_: asked_to_stop.set())

    def load(line):
        with clients.at_work(plant, record, line, seed):
            print(f"{line} is under load", flush=True)
            if baton:
                with Journal(record, line, "engineer") as journal:
                    revise(Engineer(baton, plant, line, journal), [Connection(plant, copy) for copy in plant.nodes(line, "copy").values()],
                           random.Random(f"{seed}/{line}/engineer"), asked_to_stop)
            asked_to_stop.wait()
        with Journal(record, line, "line") as journal:
            hosts = {node["id"]: node["address"] for node in plant.processes if node["line"] == line}
            journal.write("line", **plant.describe(line), hosts=hosts, unix_offset=unix_offset, ended=now())

    with ThreadPoolExecutor(len(plant.lines)) as pool:
        list(pool.map(load, plant.lines))


def revise(engineer, connections, chance, stopping):
    while not stopping.wait(chance.uniform(1, 8)):
        for work in [engineer.begin(engineer.draft(chance), is_rival=is_rival) for is_rival in [False, True][:chance.choice([1, 1, 2])]]:
            work.finish()
        engineer.list_revisions(connections)


def keep_time(address):
    serve_time(address)
    signal.pause()


def grant(baton, plant, record, hosts, duration_s):
    """Grants a token on every line that has a copy on one of the hosts, to the first such copy."""

    def grant_on(line):
        copies = {node["address"]: name for name, node in plant.nodes(line, "copy").items()}
        if survivor := next((copies[host] for host in hosts if host in copies), None):
            with Journal(record, line, f"grant-{now():020}") as journal:
                Arbiter(baton, plant, line, journal).grant(survivor, duration_s)

    with ThreadPoolExecutor(len(plant.lines)) as pool:
        list(pool.map(grant_on, plant.lines))
