"""Runs one host's nodes, and keeps a diary. Each run is a *life*, with a directory of its own among the notes."""

import json
import os
import shutil
import signal
import threading
import time
import uuid
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

from recorder.collect import entries, log_entries, rack_entries
from recorder.disks import Disks
from recorder.journal import Journal, now
from recorder.processes import Processes

from .witness import Witness


class Host:
    def __init__(self, baton, plant, address, disks, notes):
        self._plant, self._address, self._disks, self._notes = plant, address, disks, notes
        self._life = notes / "lives" / f"{address}-{uuid.uuid4().hex[:8]}"
        self._nodes = [self._placed(baton, node) for node in plant.processes if node["address"] == address]
        self._processes = Processes(self._life / "output")

    def live(self, reference, spoiling):
        """Ends only when it is killed, or after SIGTERM has ended every node."""
        witness = Witness(self._address, {reference, *(node["address"] for node in self._plant.processes)} - {self._address})
        self._life.mkdir(parents=True)
        self._note("life", host=self._address)
        self._prepare_disks(spoiling)
        asked_to_stop = threading.Event()
        signal.signal(signal.SIGTERM, lambda *_: asked_to_stop.set())
        self._note("beat", **witness.beat())
        # The beat must go on while the nodes are started, or that would look like a pause.
        with ThreadPoolExecutor(1) as pool:
            work = pool.submit(self._run_nodes, asked_to_stop)
            while not work.done():
                self._note("beat", **witness.beat())
            work.result()

    def _prepare_disks(self, spoiling):
        """An old disk is the one with which the host last started, unspoiled."""
        new, disks = self._plant.directory / "first-start" / self._address, Disks(self._notes / "backups")
        self._disks.mkdir(parents=True, exist_ok=True)
        for disk in list(new.glob("*")):
            shutil.move(disk, self._disks / disk.name)
        for node in self._nodes:
            if node["kind"] == "device":
                node["log"].mkdir(parents=True)
                (node["argv"][-1] / "log").symlink_to(node["log"])
            elif spoiling:
                disks.spoil(node, spoiling, f"{node['line']}/{node['id']}")
                self._note("disk", line=node["line"], node=node["id"], how=spoiling)
            else:
                disks.back_up(node)
        os.sync()  # The next power cut must take only what the nodes have left unsynced.

    def _run_nodes(self, asked_to_stop):
        for node in self._nodes:
            self._note("start", line=node["line"], node=node["id"])
            self._processes.start(node)
        running = self._nodes
        while not asked_to_stop.wait(0.02):
            running = [node for node in running if not self._has_exited(node)]
        self._note("stopping")
        for node in running:
            self._processes.signal(node, signal.SIGTERM)
        while running := [node for node in running if not self._has_exited(node)]:
            time.sleep(0.02)

    def _has_exited(self, node):
        if (code := self._processes.exit_code(node)) is not None:
            self._note("exit", line=node["line"], node=node["id"], code=code)
        return code is not None

    def _placed(self, baton, node):
        """The log is new in each life, so a gateway can learn nothing from it."""
        line, name = node["line"], node["id"]
        data, log = self._disks / f"{line}.{name}", self._life / f"{node['kind']}-logs" / line / name
        directory = self._plant.directory / "hosts" / self._address / "lines" / line / name
        places = [] if node["kind"] == "device" else ["--data", data, "--log", log]
        return node | {"data": data, "log": log, "argv": [baton, node["kind"], directory, *places]}

    def _note(self, kind, **fields):
        # Nothing may wait in a buffer, since a life ends without warning.
        with open(self._life / "diary.jsonl", "a") as diary:
            diary.write(json.dumps({"kind": kind, "t": now(), **fields}) + "\n")


def pack(notes, target):
    """Makes one small file of each life: its diary, and its gateways' and racks' logs."""
    with ProcessPoolExecutor() as pool:
        for life in (notes / "lives").iterdir():
            logs = [*life.glob("gateway-logs/*/*"), *life.glob("device-logs/*/*")]
            with Journal(target, "lives", life.name) as journal:
                for entry in entries(life / "diary.jsonl"):
                    journal.write(**entry)
                for log, logged in zip(logs, pool.map(read_log, logs)):
                    for entry in logged:
                        journal.write("logged", t=entry.pop("t"), line=log.parent.name, node=log.name, entry=entry)


def read_log(log):
    return list((rack_entries if log.parents[1].name == "device-logs" else log_entries)(log))
