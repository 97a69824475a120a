"""A plant that is run by hand, with any release, through its commands."""

import atexit
import json
import os
import signal
import ssl
import subprocess
import sys
import tempfile
import urllib.error
import urllib.request
from pathlib import Path

from rigs.devices import scratch, unit
from rigs.plant import BATON, line_file, require
from rigs.plant import isolate as isolate_network


def isolate():
    """Gives the story a network and a temporary directory of its own."""
    isolate_network()
    tempfile.tempdir = os.environ["TMPDIR"] = str(scratch())
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))


def run(*args, program=None, env=None, timeout=90):
    """Gives its exit status, and all that it printed."""
    if env is None:
        env = {}
    done = subprocess.run(
        [program or BATON, *map(str, args)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=timeout,
        env={**os.environ, **env},
    )
    return done.returncode, done.stdout.strip()


def spawn(argv, output):
    with open(output, "ab") as out:
        process = subprocess.Popen(list(map(str, argv)), stdin=subprocess.DEVNULL, stdout=out, stderr=out)
    atexit.register(lambda: (process.kill(), process.wait()))
    return process


class Site:
    """A plant's directory. `program` is the release that its commands and its next starts use."""

    def __init__(self, *flags, program=None):
        self.folder, self.program, self.running = Path(tempfile.mkdtemp()) / "plant", program or BATON, {}
        self.must("init", self.folder, *flags)

    def baton(self, *args, **more):
        return run(*args, **{"program": self.program, **more, "env": {"BATON_PLANT": str(self.folder), **more.get("env", {})}})

    def must(self, *args, **more):
        status, text = self.baton(*args, **more)
        require(status == 0, f"`baton {args[0]}` fails: {text}")
        return text

    def manifest(self):
        return json.loads((self.folder / "processes.json").read_text())

    def entries(self, *names):
        """Each is named as `a` or as `line/a`. No names mean all."""
        return [it for it in self.manifest()["processes"] if not names or {it["id"], f"{it['line']}/{it['id']}"} & set(names)]

    def start(self, *names, program=None):
        for it in self.entries(*names):
            key, own = (it["line"], it["id"]), Path(it["argv"][0]).name
            path = Path(program or self.program)
            if key not in self.running or self.running[key].poll() is not None:
                first = path.with_name(own) if own.startswith(("baton-opcua", "baton-sparkplug")) else path
                self.running[key] = spawn([first, *it["argv"][1:]], self.folder.parent / f"{it['line']}.{it['id']}.txt")
        return self

    def stop(self, *names, how=signal.SIGTERM):
        due = [it for (line, node), it in self.running.items() if not names or {node, f"{line}/{node}"} & set(names)]
        for process in due:
            process.send_signal(how)
        for process in due:
            process.wait(20)

    def settle(self, seconds=30):
        self.must("status", "--wait", f"{seconds}s")
        return self

    def call(self, copy, method, path, body=None, token=None, authority=None):
        """Gives (status, body). The status is 0 where there was no answer."""
        entry = self.entries(copy)[0]
        trust = ssl.create_default_context(cadata=authority or entry["authority"]) if entry.get("authority") else None
        headers = {"Authorization": f"Bearer {token or self.manifest()['token']}", "Content-Type": "application/json"}
        request = urllib.request.Request(entry["http"] + path, body and json.dumps(body).encode(), headers, method=method)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))
        try:
            answer = opener.open(request, timeout=5)
        except urllib.error.HTTPError as error:
            answer = error
        except OSError as error:
            return 0, str(error)
        text = answer.read().decode()
        return answer.status, json.loads(text) if "json" in answer.headers.get("Content-Type", "") else text

    def read(self, *names, copy="a"):
        status, body = self.call(copy, "POST", "/v1/read", {"points": names, "confirm": True})
        require(status == 200, f"a read fails: {status} {body}")
        return body["points"]

    def value(self, name, copy="a"):
        return self.read(name, copy=copy)[name]["value"]

    def said(self, line, node):
        return (self.folder.parent / f"{line}.{node}.txt").read_text()


def charging_line():
    """Its recipe MIX has one parameter, which its one phase reports as T-CHARGE.Asked."""
    path = line_file(
        unit("""actuators = [{ name = "FEED", safe = 0 }]
phases = [{ name = "CHARGE", file = "charge.st" }]
[[unit.recipes]]
name = "MIX"
parameters = [{ name = "Acid", unit = "kg", span = [0, 1000], initial = 900 }]
steps = [{ name = "CHARGE", with = { Amount = "Acid" } }]"""),
        gateways=['name = "g1", simulate = true'],
    )
    path.with_name("charge.st").write_text("""PROGRAM Charge
VAR_EXTERNAL FEED : BOOL; END_VAR
VAR_INPUT Amount : REAL; END_VAR
VAR_OUTPUT Asked : REAL; END_VAR
    Asked := Amount;
    IF State = Running THEN Done := Amount <= 0.0; FEED := NOT Done; END_IF;
END_PROGRAM
""")
    return path
