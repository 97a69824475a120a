"""Keeps the processes of a paired `baton bench` on three small machines, which are sets of this one's cores."""

import json
import os
from contextlib import suppress
from pathlib import Path
from typing import Any

MACHINES = ("m1", "m2", "m3")


class Machines:
    """Each machine gets `cores`, and the clients and racks get the rest. With 0, all share all."""

    def __init__(self, bench: int, plant: Path, cores: int) -> None:
        listed = json.loads((plant / "processes.json").read_text())["processes"]
        self.listed = {"\0".join(it["argv"]) + "\0": it for it in listed if it["kind"] != "device"}
        self.bench, self.cores, self.ours = bench, cores, sorted(os.sched_getaffinity(0))
        self.nodes: dict[int, dict[str, Any]] = {}

    def place(self) -> list[int]:
        """Moves the processes that are new, and gives the nodes that run."""
        children = [self.bench]
        for path in Path(f"/proc/{self.bench}/task").glob("*/children"):
            with suppress(OSError):
                children += map(int, path.read_text().split())
        for pid in children:
            if pid not in self.nodes:
                with suppress(OSError):
                    self.place_one(pid)
        return [pid for pid in children if pid in self.nodes]

    def place_one(self, pid: int) -> None:
        node = self.listed.get(Path(f"/proc/{pid}/cmdline").read_text())
        if self.cores:
            first = self.cores * (MACHINES.index(node["host"]) if node else len(MACHINES))
            for thread in os.listdir(f"/proc/{pid}/task"):
                os.sched_setaffinity(int(thread), self.ours[first : first + self.cores] if node else self.ours[first:])
        if node:
            self.nodes[pid] = node
