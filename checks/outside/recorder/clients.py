"""One line's clients, in a process of their own. They know nothing of the faults."""

import itertools
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from .journal import Journal
from .operating import Operator
from .plant import Connection, Plant, readings
from .rig import sample_of, write_recipe
from .swaps import Swapper
from .watcher import watch

WRITES_PER_SECOND = 50
WRITERS_PER_COPY = 2
DOSERS = 2
SWAPPERS = 2
SETTLE_S = 3
RECIPE_EVERY_S = 5


class Targets:
    """The points and actuators that the clients use."""

    def __init__(self, catalog, chance):
        def names(kind):
            return [point["name"] for point in catalog["points"] if point["kind"] == kind]

        recipes = [name for name in names("written") if "RCP" in name]
        # Writers race on the hot points. A cold one is seldom written again, so its loss stays visible.
        self.hot, self.cold = recipes[:8], recipes[8:808]
        # A group is only ever written whole, and with one value. The last needs many datagrams.
        self.groups = [recipes[808:814], recipes[814:820], recipes[820:1020]]
        # A recipe is too large to read ten times a second, so a few of its points, from end to end, stand for it.
        self.recipe = [name for name in names("written") if "-LOT" in name]
        self.recipe_sample = sample_of(self.recipe)
        self.written = recipes[:1020] + self.recipe_sample
        self.swapped = recipes[1020]
        self.sensors = chance.sample([loop["pv"] for loop in catalog["loops"] if not loop["pv"].startswith("RIG-")], 6)
        self.live = self.sensors + chance.sample([name for name in names("computed") if not name.startswith("RIG-")], 4)
        self.watched = self.hot[:2] + self.groups[0] + self.groups[2][::199] + self.live[5:7]
        self.actuators = [actuator["name"] for actuator in catalog["actuators"] if actuator["actions"]]

    def for_write(self, chance):
        return chance.choices([[chance.choice(self.hot)], [chance.choice(self.cold)], *self.groups], [40, 40, 9, 9, 2])[0]

    def for_read(self, chance):
        return self.hot + self.groups[0] + self.groups[1] + self.groups[2][::66] + self.recipe_sample + chance.sample(self.cold, 8) + self.live


class Clients:
    def __init__(self, plant, line, journal, seed):
        self.plant, self.journal, self.seed = plant, journal, f"{seed}/{line}"
        self.copies = plant.nodes(line, "copy")
        self.stopping, self.settled = threading.Event(), threading.Event()
        self.serial = itertools.count(1)
        self.targets = Targets(self._catalog(), random.Random(self.seed))
        self.operator = Operator(plant, line, journal, self.seed)
        journal.write("targets", written=self.targets.written, groups=[*self.targets.groups, self.targets.recipe_sample],
                      sensors=self.targets.sensors, recipe=self.targets.recipe_sample)

    def run(self, until):
        with ThreadPoolExecutor(64) as pool:
            readers = [pool.submit(self._read, copy) for copy in self.copies]
            readers += [pool.submit(watch, self._connect(copy), self.targets.watched, self.journal, self.settled)
                        for copy in self.copies]
            changers = [pool.submit(self._write, copy, n) for copy in self.copies for n in range(WRITERS_PER_COPY)]
            changers += [pool.submit(self._dose, n) for n in range(DOSERS)] + [pool.submit(self._chase), pool.submit(self._load_recipes)]
            changers += [pool.submit(self._swap, n) for n in range(SWAPPERS)]
            changers += [pool.submit(task, self.stopping) for task in self.operator.tasks()]
            readers += [pool.submit(self.operator.watch_alarms, copy, self.settled) for copy in self.copies]
            try:
                until()
                self.stopping.set()
                for changer in changers:
                    changer.result()
                time.sleep(SETTLE_S)
            finally:
                self.stopping.set()
                self.settled.set()
            for reader in readers:
                reader.result()

    def _connect(self, copy):
        return Connection(self.plant, self.copies[copy])

    def _catalog(self):
        for copy in list(self.copies) * 60:
            call, catalog = self._connect(copy).call("GET", "/v1/catalog")
            if call["code"] == 200:
                return catalog
            time.sleep(0.2)
        raise TimeoutError("no copy gives the catalog")

    def _write(self, copy, number):
        chance, connection = random.Random(f"{self.seed}/write/{copy}/{number}"), self._connect(copy)
        rate = WRITES_PER_SECOND / WRITERS_PER_COPY / len(self.copies)
        while not self.stopping.wait(chance.expovariate(rate)):
            spoiler = {}
            if chance.random() < 0.02:
                spoiler = chance.choice([{"NO-SUCH-POINT": 1}, {self.targets.cold[0]: 101}, {self.targets.live[0]: 1}])
            self._write_once(connection, self.targets.for_write(chance), spoiler)

    def _chase(self):
        """Writes one point at each copy in turn, before the news of the last write can have spread."""
        chance, connections = random.Random(f"{self.seed}/chase"), [self._connect(copy) for copy in self.copies]
        while not self.stopping.wait(0.2):
            point = chance.choice(self.targets.hot)
            for connection in chance.sample(connections, len(connections)):
                self._write_once(connection, [point], {})

    def _swap(self, number):
        chance, connections = random.Random(f"{self.seed}/swap/{number}"), [self._connect(copy) for copy in self.copies]
        Swapper(connections, self.journal, self.serial, chance).run(self.targets.swapped, self.stopping)

    def _load_recipes(self):
        chance, connections = random.Random(f"{self.seed}/recipes"), [self._connect(copy) for copy in self.copies]
        while not self.stopping.wait(chance.expovariate(1 / RECIPE_EVERY_S)):
            write_recipe(chance.choice(connections), self.targets.recipe, next(self.serial) / 1e6, self.journal)

    def _write_once(self, connection, points, spoiler):
        # No two attempts send the same value, so a value that is read names its write.
        value = next(self.serial) / 1e6
        call, body = connection.call("POST", "/v1/write", {"points": dict.fromkeys(points, value) | spoiler})
        self.journal.write("write", **call, points=points, value=value, spoiled=bool(spoiler), answer=body)

    def _read(self, copy):
        """The copy's only reader, so its reads are in order. It pounces on a copy that comes back."""
        chance, connection = random.Random(f"{self.seed}/read/{copy}"), self._connect(copy)
        everything, was_answered = self.targets.written + self.targets.live, False
        for turn in itertools.count():
            if self.settled.wait(0.1 if was_answered else 0.02):
                break
            if turn % 2 == 0:
                call, body = connection.call("GET", "/v1/status")
                self.journal.write("status", **call, reasons=len(body.get("waiting", ())),
                                   **{key: body.get(key) for key in ("state", "epoch", "holder", "driven")})
            was_answered = self._read_once(connection, self.targets.for_read(chance) if was_answered else everything)
            if not was_answered and body.get("state") == "survivor":
                # If it refuses some points, it must still be right about the rest.
                for names in (self.targets.live, [chance.choice(self.targets.hot)], [chance.choice(self.targets.cold)]):
                    self._read_once(connection, names)
        self._read_once(connection, everything, settled=True)

    def _read_once(self, connection, names, settled=False):
        call, body = connection.call("POST", "/v1/read", {"points": names})
        self.journal.write("read", **call, state=body.get("state"), points=readings(body), settled=settled)
        return call["code"] == 200

    def _dose(self, number):
        chance = random.Random(f"{self.seed}/dose/{number}")
        connections, past = [self._connect(copy) for copy in self.copies], []
        with ThreadPoolExecutor(2) as pair:
            while not self.stopping.wait(chance.expovariate(1)):
                identity = f"dose-{next(self.serial)}"
                # A short dose is over before it is repeated, so "busy" cannot hide a second run. A long one can be cut.
                dose = {"actuator": chance.choice(self.targets.actuators), "value": chance.randrange(1, 100),
                        "duration_ms": chance.choice([10, 10, 20, 20, 300, 300, 6000])}
                # One time in five, two clients fight over the id, perhaps at two gateways.
                rival = dose | {"actuator": chance.choice(self.targets.actuators)} if chance.random() < 0.2 else dose
                first = pair.map(self._ask, chance.sample(connections, 2), [identity] * 2, [dose, rival])
                is_over = any(list(first))
                for _ in range(40):
                    if is_over or self.stopping.wait(0.1):
                        break
                    is_over = self._ask(chance.choice(connections), identity, dose)
                past.append((identity, dose))
                for earlier in (past[-1], chance.choice(past[-12:]), chance.choice(past)):
                    self._ask(chance.choice(connections), *earlier)

    def _ask(self, connection, identity, dose):
        call, body = connection.call("PUT", f"/v1/actions/{identity}", dose)
        self.journal.write("action", **call, id=identity, dose=dose, state=body.get("state"),
                           running=body.get("running", False), ran_ms=body.get("ran_ms"))
        return call["code"] == 409 or call["code"] == 200 and body["state"] != "pending"


@contextmanager
def at_work(plant, record, line, seed):
    """The clients work while this block lasts. Then they let the line settle, and read every copy whole."""
    command = [sys.executable, "-m", __name__, plant.directory, record, line, str(seed)]
    with subprocess.Popen(command, cwd=Path(__file__).parents[1], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        child.stdout.readline()
        yield


def main(plant, record, line, seed):
    with Journal(Path(record), line, "clients") as journal:
        clients = Clients(Plant(Path(plant)), line, journal, seed)
        print("ready", flush=True)
        clients.run(until=sys.stdin.read)


if __name__ == "__main__":
    main(*sys.argv[1:])
