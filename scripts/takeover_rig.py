"""One running line for scripts/measure-takeovers, seen only through its processes, its HTTP and its gateways' logs."""

import http.client
import json
import signal
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

KINDS = ("P", "PI", "PID", "CASCADE")
UNITS = [f"U{number:03}" for number in range(1, 257)]
FAULTS = ("kill", "stall", "handover", "cut")
TRUTHS = {f"{unit}-TRUE_{kind}": (kind, unit) for kind in KINDS for unit in UNITS}
TIMER_ENDED = "TIMER-DONE.ACTIVE"
SAMPLE_EVERY_S = 0.5
PATIENCE_S = 60
# A stalled copy answers nothing, and another must be asked in time for the sample.
ANSWER_WITHIN_S = 0.3
MAJORITY = 3


def wait_for(what, find):
    deadline = time.monotonic() + PATIENCE_S
    while not (found := find()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {PATIENCE_S} s for {what}")
        time.sleep(0.01)
    return found


class Log:
    """Follows one gateway's computed commands."""

    def __init__(self, directory):
        self.directory, self.path, self.offset = Path(directory), None, 0
        self.holder, self.t, self.longest_gap, self.changes = None, None, 0, 0

    def catch_up(self):
        for path in sorted(self.directory.glob("*.jsonl")):
            if self.path is None or path > self.path:
                self.path, self.offset = path, 0
            if path == self.path:
                with open(path, "rb") as file:
                    file.seek(self.offset)
                    for text in (text for text in file if text.endswith(b"\n")):
                        self.offset += len(text)
                        self._note(json.loads(text))
        return self

    def _note(self, record):
        if record["kind"] == "cycle":
            self.changes += self.holder not in (None, record["holder"])
            self.longest_gap = max(self.longest_gap, record["t"] - (self.t or record["t"]))
            self.holder, self.t = record["holder"], record["t"]


class Line:
    def __init__(self, baton, directory, net):
        self.baton, self.directory = baton, directory
        file = directory.with_suffix(".toml")
        file.write_text(Path(__file__).with_name("takeovers.toml").read_text().replace("NET.", f"{net}."))
        subprocess.run([baton, "init", directory, "--from", file], check=True, stdout=subprocess.DEVNULL)
        manifest = json.loads((directory / "processes.json").read_text())
        self.token = manifest["token"]
        self.nodes = {node["id"]: node for node in manifest["processes"]}
        self.copies = [name for name, node in self.nodes.items() if node["kind"] == "copy"]
        self.logs = [Log(node["log"]) for node in self.nodes.values() if node["kind"] == "gateway"]
        self.samples = {loop: [] for loop in TRUTHS.values()}
        self.running, self.victim = {}, None
        self.timer_began = self.timer_ended = None
        self.is_over = threading.Event()
        self.sampler = threading.Thread(target=self._sample, daemon=True)

    def __enter__(self):
        try:
            for name in self.nodes:
                self._start(name)
            wait_for("control", lambda: self._holder() and self._serving() == self.copies)
        except BaseException:
            self.__exit__()
            raise
        self.sampler.start()
        return self

    def __exit__(self, *_):
        self.is_over.set()
        for process in self.running.values():
            process.kill()
            process.wait()

    def start_timer(self):
        self.timer_began = time.monotonic()
        assert self._call(self._holder(), "write", {"points": {"TIMER-GO": 1}}, PATIENCE_S)["saved"]

    def take_over(self, fault, dice):
        """Strikes the holder, waits until another copy computes for every gateway, and mends the fault."""
        old, others = wait_for("a holder and a majority without it", self._ready)
        for log in self.logs:
            log.longest_gap = 0
        self.victim = old
        mend = self._strike(fault, old, dice.choice(others))
        new = wait_for(f"a successor after a {fault} of {old}", lambda: (holder := self._holder()) != old and holder)
        mend()
        self.victim = None
        return {"from": old, "to": new, "gap_ms": round(max(log.longest_gap for log in self.logs) / 1e6, 1)}

    def changes_of_holder(self):
        return max(log.catch_up().changes for log in self.logs)

    def is_audit_clean(self):
        return subprocess.run([self.baton, "audit", self.directory], stdout=subprocess.DEVNULL).returncode == 0

    def _strike(self, fault, copy, successor):
        """Returns what mends it."""
        process, address = self.running[copy], self.nodes[copy]["address"]
        if fault == "kill":
            process.kill()
            process.wait()
            return lambda: self._start(copy)
        if fault == "stall":
            process.send_signal(signal.SIGSTOP)
            return lambda: process.send_signal(signal.SIGCONT)
        if fault == "cut":
            rules = f"ip saddr {address} meta l4proto udp drop; ip daddr {address} meta l4proto udp drop;"
            subprocess.run(["nft", f"table ip cut {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"], check=True)
            return lambda: subprocess.run(["nft", "delete table ip cut"], check=True)
        wait_for(f"{copy} to hand over", lambda: self._call(copy, "handover", {"to": successor}, PATIENCE_S) or self._holder() != copy)
        return lambda: None

    def _start(self, name):
        with open(self.directory / f"{name}.out", "ab") as output:
            self.running[name] = subprocess.Popen(self.nodes[name]["argv"], stdout=output, stderr=output)

    def _holder(self):
        """The copy whose computed command every gateway accepted last, if they agree."""
        holders = {log.catch_up().holder for log in self.logs}
        return holders.pop() if len(holders) == 1 else None

    def _serving(self):
        return [copy for copy in self.copies if (self._call(copy, "status") or {}).get("state") == "serving"]

    def _ready(self):
        serving, holder = self._serving(), self._holder()
        others = [copy for copy in serving if copy != holder]
        return holder and len(others) >= MAJORITY and (holder, others)

    def _call(self, copy, path, body=None, timeout=ANSWER_WITHIN_S):
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        request = urllib.request.Request(f"{self.nodes[copy]['http']}/v1/{path}", body and json.dumps(body).encode(), headers)
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=timeout) as answer:
                return json.load(answer)
        except (OSError, http.client.HTTPException):
            return None

    def _sample(self):
        """Takes each value from the first copy that has it fresh."""
        while not self.is_over.wait(SAMPLE_EVERY_S - time.monotonic() % SAMPLE_EVERY_S):
            wanted = set(TRUTHS)
            for copy in (copy for copy in self.copies if wanted and copy != self.victim):
                points = (self._call(copy, "read", {"points": [*wanted, TIMER_ENDED]}) or {}).get("points", {})
                now = time.monotonic()
                if points.pop(TIMER_ENDED, {}).get("value") == 1:
                    self.timer_ended = self.timer_ended or now
                for name, reading in points.items():
                    if reading["quality"] == "good":
                        self.samples[TRUTHS[name]].append((now, reading["value"]))
                        wanted.remove(name)
