"""A paired line of kettles, whose machines can lose power and whose files can be revised."""

import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from random import Random
from typing import Any

from paired.line import Line
from paired.tools import COPIES, PAIRS

from .files import Files
from .volumes import Volume

COMMAND_LIMIT_S = 150
# So many batches of each kettle are read again after each episode.
RECENT = 6


class KettleLine(Line):
    def __init__(self, plant: Any, name: str, machine: Any, journal: Any, files: Files) -> None:
        super().__init__(plant, name, machine, journal)
        self.files = files
        self._volumes: dict[str, Volume] = {}

    def volume(self, node: str) -> Volume:
        address = self.all[node]["address"]
        if address not in self._volumes:
            root = Path(self.all[node]["data"]).parent
            self._volumes[address] = Volume(root, self.machine.volumes / address, self.machine.library)
        return self._volumes[address]

    def environment(self, node: str) -> dict[str, str]:
        return {} if node in self.racks else self.volume(node).environment()

    def heal(self) -> None:
        self._forget({node for node in self._dismissed() if self.machine.processes.exit_code(self.all[node]) == 0})
        self._welcome()
        super().heal()

    def start_motors(self) -> None:
        """A kettle has none."""

    def cut_power(self, nodes: Iterable[str], chance: Random) -> None:
        self.kill(nodes)
        for node in nodes:
            share = chance.choice([0, 0.5])
            self.note("power_cut", node=node, share=share, harmed=self.volume(node).cut_power(share, chance))

    def note(self, kind: str, **fields: object) -> None:
        self.journal.write(kind, t=time.monotonic_ns(), **fields)

    def command(self, *words: object, meanwhile: Callable[[], None] = lambda: None) -> tuple[int, str]:
        """Runs `baton`, and starts any node that it adds to the plant."""
        with tempfile.TemporaryFile("w+") as output:
            child = subprocess.Popen(["timeout", str(COMMAND_LIMIT_S), self.machine.baton, *map(str, words)],
                                     cwd=self.plant.directory, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
            meanwhile()
            while child.poll() is None:
                self._welcome()
                time.sleep(0.1)
            output.seek(0)
            return child.returncode, output.read()

    def revise(self, meanwhile: Callable[[], None] | None = None) -> bool:
        """Applies the files as a new edition. That must succeed unless harm is done meanwhile."""
        self.files.edition += 1
        begun = time.monotonic_ns()
        code, said = self.command("apply", ".", self.files.write(), "--yes", meanwhile=meanwhile or (lambda: None))
        self.note("apply", begun=begun, edition=self.files.edition, code=code, said=said, is_harmed=bool(meanwhile))
        if code == 0:
            self._forget(self._dismissed())
        return code == 0

    def audit(self) -> None:
        """Notes what each copy now has of the batches' records, and of the line's."""
        for copy in COPIES:
            connection = self.connect(copy)
            call, units = connection.call("GET", f"/v1/batches?last={RECENT}")
            for unit in units if call["code"] == 200 else ():
                records = [connection.call("GET", f"/v1/batches/{unit['unit']}/{it['number']}")[1] for it in unit["batches"]]
                self.journal.write("audit", **call, unit=unit["unit"], records=records)
                asked, page = connection.call("GET", f"/v1/ended-batches?unit={unit['unit']}&last=500")
                if asked["code"] == 200 and not page["incomplete"] and not page["next"]:
                    kept = [[it["number"], it["state"], it["lot"], it["formula"]] for it in page["batches"]]
                    self.journal.write("ended_batches", **asked, unit=unit["unit"], kept=kept)
        begun, query = time.monotonic_ns(), {"kinds": ["write", "force"], "limit": 2000}
        answers = [self.call("POST", "/v1/records", query | {"who": who}, copy) for copy in COPIES for who in ("clerk", *PAIRS)]
        found = {(it["unix_ms"], it["series"], it["number"]): it for answer in answers for it in answer.get("records", ())}
        self.note("records", begun=begun, records=list(found.values()))

    def _welcome(self) -> None:
        """A node that has moved leaves its old self running, which must stop by itself."""
        for node, process in self.listed().items():
            is_wanted = node in self.all or node in self.files.guests
            if is_wanted and process["address"] != self.all.get(node, {}).get("address"):
                self.nodes += [node] * (node not in self.all)
                self.all[node] = process
                self.start([node])

    def _dismissed(self) -> set[str]:
        return set(self.nodes) - {*COPIES, *self.gateways, *self.files.guests}

    def _forget(self, nodes: set[str]) -> None:
        self.kill(nodes)
        self._down -= nodes
        for node in nodes:
            self.nodes.remove(node)
            del self.all[node]
