"""Runs one line's nodes, harms them on request, and records the whole state after each change."""

import itertools
import random
import threading
import time
from contextlib import contextmanager

from .arbiter import Arbiter
from .disks import LOG_FATES
from .journal import now
from .links import DROPS
from .plant import Connection
from .rig import recipe_points, write_recipe

RECOVERY_LIMIT_S = 60


class Stuck(Exception):
    """With every fault healed, the line did not become whole."""


def is_whole(statuses, gateways):
    """Whether all copies serve, and agree on who drives every gateway."""
    holder = statuses[0].get("holder")
    return bool(holder) and all(status.get("state") == "serving" and status["holder"] == holder
                                and (status["copy"] != holder or len(status["driven"]) == len(gateways)) for status in statuses)


class Supervisor:
    def __init__(self, plant, line, machine, journal):
        """`machine` has the `baton` program, and the `processes`, `disks`, `links` and `clocks` that all lines share."""
        self.plant, self.name, self.machine, self.journal = plant, line, machine, journal
        self.nodes = plant.nodes(line, "copy") | plant.nodes(line, "gateway")
        self.copies, self.gateways = list(plant.nodes(line, "copy")), list(plant.nodes(line, "gateway"))
        self.minority = (len(self.copies) - 1) // 2
        self.down, self.paused, self.full = set(self.nodes), set(), set()
        self.links = {fault: set() for fault in DROPS}
        self.holder, self.arbiter = None, Arbiter(machine.baton, plant, line, journal)
        self._connections = {copy: Connection(plant, self.nodes[copy]) for copy in self.copies}
        self._recipes = itertools.count(1)
        self.rates = machine.clocks.rates(line, self.copies, self.gateways)
        journal.write("line", **plant.describe(line), rates=self.rates)

    def start(self, names):
        def start(node):
            self.machine.processes.start(node, self.machine.clocks.environment(self.rates[node["id"]]))

        self._apply("start", start, set(names) & self.down, self.down.discard)

    def kill(self, names):
        self._apply("kill", self.machine.processes.kill, set(names) - self.down, self._note_down)

    def terminate(self, names):
        self._apply("terminate", self.machine.processes.terminate, set(names) - self.down - self.paused, self._note_down)

    def pause(self, names):
        self._apply("pause", self.machine.processes.pause, set(names) - self.down - self.paused, self.paused.add)

    def resume(self, names):
        self._apply("resume", self.machine.processes.resume, set(names) & self.paused, self.paused.discard)

    def fill_disks(self, names):
        self._apply("fill", self.machine.processes.fill_disk, set(names) - self.down, self.full.add)

    def free_disks(self):
        self._apply("free", self.machine.processes.free_disk, set(self.full), self.full.discard)

    def cut(self, these, those, direction="both", fault="cut"):
        outward = {(this, that) for this in these for that in those if this != that}
        inward = {(that, this) for this, that in outward}
        links = {"out": outward, "in": inward, "both": outward | inward}[direction] - self.links[fault]
        with self._change(fault, these):
            self.machine.links.set(fault, self._ends(links), True)
            self.links[fault] |= links

    def mend_links(self, among=None, faults=DROPS):
        for fault in faults:
            links = self.links[fault]
            if mended := {link for link in links if among is None or set(link) <= set(among)}:
                with self._change("mend", []):
                    self.machine.links.set(fault, self._ends(mended), False)
                    links -= mended

    def back_up(self, names=None):
        """Keeps their data, or every node's, to come back later as an old disk."""
        for name in names or self.nodes:
            node = self.nodes[name]
            self.pause([name])
            self.machine.disks.back_up(node)
            if name in self.gateways:
                self.machine.disks.back_up(node, "log")
            self.resume([name])

    def spoil_disk(self, name, how, seed, log=None):
        self.kill([name])
        self.machine.disks.spoil(self.nodes[name], how, seed)
        if name in self.gateways:
            log = log or random.Random(seed).choice(LOG_FATES)
            self.machine.disks.spoil_log(self.nodes[name], log, seed)
        self.journal.write("disk", t=now(), node=name, how=how, log=log)

    def hand_over(self, to):
        call, status = Connection(self.plant, self.nodes[to]).call("POST", "/v1/handover", {"to": to})
        self.journal.write("handover", **call, driven=status.get("driven", []))

    def begin_recipe(self, copy):
        """Gives the thread that waits for the answer. Its value is above any that the clients write."""
        arguments = Connection(self.plant, self.nodes[copy]), recipe_points(self.gateways), 90 + next(self._recipes) / 1000, self.journal
        writer = threading.Thread(target=write_recipe, args=arguments)
        writer.start()
        return writer

    def recover(self):
        """Heals everything, and waits until the line is whole."""
        self.mend_links()
        self.free_disks()
        self.resume(self.nodes)
        self.start(self.nodes)
        begun, has_healed = now(), False
        while not has_healed and now() - begun < RECOVERY_LIMIT_S * 1e9:
            time.sleep(0.2)
            self._note_exits()
            self.start(self.nodes)
            statuses = [connection.call("GET", "/v1/status")[1] for connection in self._connections.values()]
            self.holder, has_healed = statuses[0].get("holder"), is_whole(statuses, self.gateways)
        self.journal.write("recovery", begun=begun, ended=now(), whole=has_healed, statuses=None if has_healed else statuses)
        if not has_healed:
            raise Stuck

    def _apply(self, deed, do, names, note):
        self._note_exits()
        if names:
            with self._change(deed, names):
                for name in sorted(names):
                    do(self.nodes[name])
                    note(name)

    def _note_exits(self):
        for name in set(self.nodes) - self.down:
            if (code := self.machine.processes.exit_code(self.nodes[name])) is not None:
                self.journal.write("exit", t=now(), node=name, code=code)
                with self._change("exit", [name]):
                    self._note_down(name)

    def _note_down(self, name):
        self.down.add(name)
        self.paused.discard(name)
        self.full.discard(name)

    def _ends(self, links):
        return [(self.nodes[sender]["address"], self.nodes[receiver]["address"]) for sender, receiver in links]

    @contextmanager
    def _change(self, deed, names):
        begun = now()
        yield
        self.journal.write("change", begun=begun, ended=now(), deed=deed, nodes=sorted(names), down=sorted(self.down),
                           paused=sorted(self.paused), full=sorted(self.full),
                           **{fault: sorted(links) for fault, links in self.links.items()})
