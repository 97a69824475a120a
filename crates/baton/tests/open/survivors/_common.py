"""A small line in a network namespace of its own, whose nodes have disks that can be slow or have a bad sector."""

import atexit
import http.client
import json
import mmap
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BATON, CONTROL = os.environ["BATON"], "--control" in sys.argv
LINE = """name = "bar"
copy = [{ name = "a", address = "127.22.0.1" }, { name = "b", address = "127.22.0.2" }, { name = "c", address = "127.22.0.3" }]
gateway = [{ name = "g1", address = "127.22.1.1", simulate = true }]
%s
[[unit]]
name = "U"
gateways = ["g1"]
sensors = [{ name = "TT", span = [0, 100] }]
points = [{ name = "P{001..200}", span = [0, 1e9] }, { name = "HAND", unit = "pct", span = [0, 100] }]
actuators = [{ name = "VALVE", safe = 0, follows = "HAND" }, { name = "PUMP", safe = 0 }]
motors = [{ actuator = "PUMP" }]
"""


def require(holds, otherwise):
    if not holds:
        sys.exit(otherwise)


def within(seconds, probe):
    ends = time.monotonic() + seconds
    while not (result := probe()) and time.monotonic() < ends:
        time.sleep(0.1)
    return result


def wait_for(what, seconds, probe):
    require(result := within(seconds, probe), f"not within {seconds} s: {what}")
    return result


def conclude(shows, text):
    print("BUG:" if shows else "sound:", text)
    sys.exit(3 if shows else 0)


def baton(*args, program=BATON, **env):
    done = subprocess.run(
        [program, *map(str, args)], capture_output=True, text=True, timeout=90, stdin=subprocess.DEVNULL, env=os.environ | env
    )
    return done.returncode, done.stdout, done.stderr


class Node:
    def __init__(self, entry, plant):
        self.__dict__.update(entry)
        self.plant, self.process, self.notes = plant, None, Path(tempfile.mkdtemp())
        self.folder = Path(self.data).parent
        (self.notes / "dials").write_bytes(bytes(64))
        self.dials = mmap.mmap(os.open(self.notes / "dials", os.O_RDWR), 64)

    def start(self):
        env = {"LD_PRELOAD": str(self.plant.root / "disk.so"), "DISK_NOTES": str(self.notes), "DISK_DIRS": self.data}
        with open(self.notes / "output", "ab") as out:
            self.process = subprocess.Popen(self.argv, stdout=out, stderr=out, env=os.environ | env)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def said(self):
        return (self.notes / "output").read_text().splitlines()

    def set_disk(self, sync_ms=0, hung=0, fails_percent=0):
        self.dials[:12] = struct.pack("3i", sync_ms, hung, fails_percent)

    def spoil_a_sector(self, path):
        """The one in the middle of this file can no longer be read."""
        os.link(path, self.notes / f"unreadable-{path.stat().st_ino}")
        self.dials[16:24] = struct.pack("Q", path.stat().st_ino)

    def call(self, method, path, body=None, token=None, chunked=False, headers=()):
        link = http.client.HTTPConnection(self.http.split("//")[1], timeout=8)
        body = None if body is None else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {token or self.plant.token}", **dict(headers)}
        try:
            link.request(method, path, iter([body]) if chunked else body, headers)
            answer = link.getresponse()
            return answer.status, json.loads(answer.read())
        except (OSError, ValueError, http.client.HTTPException):
            return 0, {}
        finally:
            link.close()

    def status(self):
        return self.call("GET", "/v1/status")[1]

    def write(self, points, **more):
        return self.call("POST", "/v1/write", {"points": points}, **more)

    def save(self, points):
        wait_for("a saved write", 10, lambda: self.write(points)[0] == 200)

    def records(self, **query):
        return self.call("POST", "/v1/records", {"limit": 2000, **query})[1]


class Plant:
    def __init__(self, more="", program=BATON):
        if "ISOLATED" not in os.environ:
            os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], os.environ | {"ISOLATED": "1"})
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.root, self.nodes = Path(tempfile.mkdtemp()), []
        tempfile.tempdir = os.environ["TMPDIR"] = str(self.root)
        atexit.register(self.end)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
        source = Path(__file__).with_name("_disk.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self.root / "disk.so", source], check=True)
        self.folder, self.file = self.root / "plant", self.root / "line.toml"
        os.environ["BATON_PLANT"] = str(self.folder)
        self.file.write_text(LINE % more)
        done = baton("init", self.folder, "--from", self.file, program=program)
        require(done[0] == 0, done[2])
        manifest = json.loads((self.folder / "processes.json").read_text())
        self.token, self.nodes = manifest["token"], [Node(it, self) for it in manifest["processes"] if "data" in it]
        self.copies = [it for it in self.nodes if it.kind == "copy"]
        self.gateway = next(it for it in self.nodes if it.kind == "gateway")
        for node in self.nodes:
            node.start()
        wait_for("a healthy line", 40, lambda: self.health(program) == "healthy")

    def end(self):
        for node in self.nodes:
            node.kill()
        shutil.rmtree(self.root, ignore_errors=True)

    def health(self, program=BATON):
        return json.loads(baton("status", self.folder, "--json", program=program)[1])["lines"][0]["health"]

    def make_survivor(self, copy):
        for other in self.copies:
            if other is not copy:
                other.kill()
        grant = ("arbiter", "grant", self.folder, "--line", "bar", "--survivor", copy.id, "--yes")
        wait_for("a token", 40, lambda: time.sleep(1) or baton(*grant)[0] == 0)
        wait_for("the survivor takes a write", 10, lambda: copy.write({"U-P200": 1})[0] == 202)

    def outputs(self):
        """The gateway's last command, by its log, if that is fresh."""
        last = {}
        for path in sorted(Path(self.gateway.log).glob("*.jsonl")):
            for row in path.read_text().split("\n")[:-1]:
                record = json.loads(row)
                if "actuators" in record:
                    names = record["actuators"]
                elif record["kind"] == "cycle" and time.monotonic_ns() - record["t"] < 1e9:
                    last = dict(zip(names, record["values"], strict=False))
        return last
