"""One paired line's processes, and the harm that can be done to them."""

import itertools
import json
import signal
import time
from collections.abc import Iterable
from typing import Any

from .tools import COPIES, HOME, PAIRS, Connection, is_whole

RECOVERY_LIMIT_S = 60


class Line:
    def __init__(self, plant: Any, name: str, machine: Any, journal: Any) -> None:
        self.plant, self.name, self.machine, self.journal = plant, name, machine, journal
        self.all = self.listed()
        self.racks = [f"{pair}-rack" for pair in PAIRS]
        self.nodes = [node for node in self.all if node not in self.racks]
        self.gateways = [node for node in self.nodes if node not in COPIES]
        self.spares: set[str] = set()
        self._down = set(self.all)
        self._cut: set[tuple[str, str]] = set()

    def listed(self) -> dict[str, Any]:
        processes = json.loads((self.plant.directory / "processes.json").read_text())["processes"]
        return {process["id"]: process for process in processes if process["line"] == self.name}

    def environment(self, node: str) -> dict[str, str]:
        return {}

    def audit(self) -> None:
        """Notes whatever must be looked at after each episode."""

    def connect(self, copy: str) -> Any:
        return Connection(self.plant, self.all[copy])

    def call(self, method: str, path: str, body: Any = None, copy: str = HOME) -> Any:
        return self.connect(copy).call(method, path, body)[1]

    def machine_of(self, node: str) -> list[str]:
        return [other for other in self.nodes if self.all[other]["host"] == self.all[node]["host"]]

    def start(self, nodes: Iterable[str]) -> None:
        for node in nodes:
            self.machine.processes.start(self.all[node], self.environment(node))
            self._down.discard(node)

    def kill(self, nodes: Iterable[str]) -> None:
        self.stop(nodes, signal.SIGKILL)

    def stop(self, nodes: Iterable[str], how: int = signal.SIGTERM) -> None:
        running = set(nodes) - self._down
        self._down |= running
        for child in [self.machine.processes.signal(self.all[node], how) for node in running]:
            child.wait(timeout=RECOVERY_LIMIT_S + 10)

    def freeze(self, nodes: Iterable[str]) -> None:
        for node in set(nodes) - self._down:
            self.journal.write("freeze", t=time.monotonic_ns(), node=node)
            self.machine.processes.signal(self.all[node], signal.SIGSTOP)

    def cut(self, senders: Iterable[str], receivers: Iterable[str], networks: Iterable[int] = (0, 1)) -> None:
        ends = itertools.product(senders, receivers, networks)
        links = {(self.all[one]["addresses"][n], self.all[other]["addresses"][n]) for one, other, n in ends if one != other}
        self.machine.links.set("cut", links - self._cut, True)
        self._cut |= links

    def heal(self) -> None:
        self.machine.links.set("cut", self._cut, False)
        self._cut = set()
        for node, process in self.all.items():
            code = None if node in self._down else self.machine.processes.exit_code(process)
            if code is not None:
                self.journal.write("exit", t=time.monotonic_ns(), node=node, code=code)
            if node in self._down or code is not None:
                self.start([node])
            self.machine.processes.resume(process)

    def alarms(self) -> list[str]:
        return [alarm["name"] for alarm in self.call("GET", "/v1/overview").get("system_alarms", ())]

    def expect_alarm(self, name: str) -> None:
        self.journal.write("alarm", t=time.monotonic_ns(), expected=name, shown=self.alarms())

    def recover(self) -> bool:
        """Heals everything, and returns whether the line became redundant. Its holder is then at home, and its motors run."""
        begun, is_redundant = time.monotonic_ns(), False
        while not is_redundant and time.monotonic_ns() - begun < RECOVERY_LIMIT_S * 1e9:
            self.heal()
            time.sleep(0.3)
            is_redundant = self._is_redundant()
        self.journal.write("recovery", begun=begun, ended=time.monotonic_ns())
        # A node that has only just been killed may still pass for present.
        time.sleep(2)
        self.call("POST", "/v1/handover", {"to": HOME})
        self.start_motors()
        time.sleep(1.5)
        self.spares = {it["name"] for it in self.call("GET", "/v1/status").get("gateways", ()) if it.get("spare")}
        return is_redundant

    def start_motors(self) -> None:
        self.journal.write("start", t=time.monotonic_ns())
        for pair in PAIRS:
            self.call("POST", "/v1/write", {"points": {f"{pair}-MOTOR.TRIP": 0, f"{pair}-MOTOR.CMD": 1}})

    def _is_redundant(self) -> bool:
        statuses = [self.call("GET", "/v1/status", copy=copy) for copy in COPIES]
        return is_whole(statuses, self.gateways) and not any(name.startswith("SYS-SPARE") for name in self.alarms())
