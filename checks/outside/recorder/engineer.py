"""Plays the people who change one line's file, and records what `baton apply` and `baton rollback` told them."""

import itertools
import json
import re
import shutil
import subprocess
import threading
from types import SimpleNamespace as Draft

from .journal import now

COPY_TABLE = re.compile(r"\[\[copy]]\n(?:.+\n)+\n")
NAMES = "abcdef"


def name_recruits(plant):
    """Finds addresses for copies that each line does not have yet."""
    recruits = []
    for number, line in enumerate(plant.lines, 1):
        copies = plant.nodes(line, "copy")
        for place, name in enumerate(NAMES, 1):
            if name not in copies:
                addresses = [f"127.{network}.{number}.{place}" for network in (22, 150)][:len(copies["a"].get("addresses", [1]))]
                directory = plant.file(line).with_name(name)
                recruits.append({"line": line, "kind": "copy", "id": name, "address": addresses[0], "addresses": addresses,
                                 "argv": [*copies["a"]["argv"][:2], str(directory)], "data": str(directory / "data"),
                                 "http": f"http://{addresses[0]}:7400"})
    (plant.directory / "recruits.json").write_text(json.dumps(recruits))


class Engineer:
    def __init__(self, baton, plant, line, journal):
        self._baton, self._plant, self._line, self._journal = baton, plant, line, journal
        self._first, self._serial = plant.file(line).read_text(), itertools.count(1)
        described = plant.describe(line)
        self._has_racks = bool(described["racks"])
        # The last draft that the line is known to have run, and by number those since its copies last changed.
        self.running = Draft(mark=1.0, extras=0, roster=described["roster"])
        self.earlier, self.newest = {1: self.running}, 1

    def draft(self, chance):
        return Draft(mark=round(1 + next(self._serial) / 100, 2), extras=chance.choice([0, 1, 7, 40]), roster=self.running.roster)

    def draft_copies(self, roster):
        return Draft(**vars(self.running) | {"roster": roster})

    def begin(self, draft, is_rival=False, if_revision=None, rollback_to=None):
        """A rival works at a desk of their own, in a copy of the plant's directory."""
        desk = self._plant.directory.with_name("desks") / self._line
        desk.mkdir(parents=True, exist_ok=True)
        plant = self._rivals_plant(desk) if is_rival else self._plant.directory
        (file := desk / f"{next(self._serial)}.toml").write_text(self._text(draft))
        command = ["rollback", plant, "--to", str(rollback_to)] if rollback_to else ["apply", plant, file]
        command += ["--line", self._line, "--yes", "--json", "--note", f"mark {draft.mark}", "--patience", "60s"]
        command += ["--if-revision", str(if_revision)] if if_revision else []
        return Work(self, [self._baton, *command], draft, if_revision=if_revision, is_rollback=bool(rollback_to))

    def note(self, draft, **outcome):
        self._journal.write("apply", mark=draft.mark, roster=draft.roster, **outcome)
        if outcome["code"] == 0 and outcome["revision"] >= self.newest:
            self.earlier = (self.earlier if draft.roster == self.running.roster else {}) | {outcome["revision"]: draft}
            self.running, self.newest = draft, outcome["revision"]

    def list_revisions(self, connections):
        for connection in connections:
            call, listed = connection.call("GET", "/v1/revisions")
            if call["code"] == 200:
                self._journal.write("revisions", **call, listed=[[each["number"], each["unix_ms"], each["note"]] for each in listed])

    def _rivals_plant(self, desk):
        shutil.rmtree(desk / "plant", ignore_errors=True)
        unneeded = shutil.ignore_patterns("data", "log*", "changes", "desks", "first-start", ".*", "*.new", "*.tmp")
        return shutil.copytree(self._plant.directory, desk / "plant", ignore=unneeded)

    def _text(self, draft):
        """Extras go first in each rig, so that all which follows them has another place."""
        text, rigs = self._first.split("# The outside check's test rig", 1)
        rigs = "#" + rigs.replace("initial = 1.0 }", f"initial = {draft.mark} }}")
        extras = {"points": f'name = "EXTRA{{001..{draft.extras:03}}}", span = [0, 100], initial = 3',
                  "alarms": 'name = "ALSO", when = "EXTRA001 > 2", text = "An alarm that comes and goes"'}
        if not self._has_racks:
            extras |= {"actuators": 'name = "SPARE", safe = 0', "loops": 'name = "MORE", pv = "NOISE", actuator = "SPARE", setpoint = 50, gain = 2, integral_s = 3'}
        for key, entry in extras.items() if draft.extras else ():
            rigs = rigs.replace(f"\n{key} = [", f"\n{key} = [{{ {entry} }},")
        tables = {re.search('name = "(.*)"', table)[1]: table for table in COPY_TABLE.findall(text)}
        recruits = self._plant.nodes(self._line, "copy")
        copies = "".join(tables.get(name) or f'[[copy]]\nname = "{name}"\naddress = {json.dumps(recruits[name]["addresses"])}\n\n' for name in draft.roster)
        return COPY_TABLE.sub("", text).replace("[[gateway]]", copies + "[[gateway]]", 1) + rigs


class Work(threading.Thread):
    """One run of the command, which is recorded at the moment when it ends."""

    def __init__(self, engineer, command, draft, **asked):
        super().__init__()
        self._engineer, self._draft, self._asked, self._begun = engineer, draft, asked, now()
        self.child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.start()

    def run(self):
        printed, said = self.child.communicate()
        ended, code = now(), self.child.returncode
        revision = json.loads(printed)["lines"][0]["revision"] if code == 0 else None
        self._engineer.note(self._draft, begun=self._begun, ended=ended, code=code, revision=revision, said=said[-600:], **self._asked)

    def finish(self):
        self.join()
        return self.child.returncode == 0
