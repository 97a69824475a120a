"""One line of three copies in a network namespace of its own, and a Modbus rack at which outputs are judged."""

import atexit
import json
import os
import shutil
import signal
import socket
import socketserver
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

BATON = os.environ["BATON"]
CONTROL = "--control" in sys.argv
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))

if "OWN_NETWORK" not in os.environ:
    env = {**os.environ, "OWN_NETWORK": "1", "PYTHONDONTWRITEBYTECODE": "1"}
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], env)
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))


def require(holds, why):
    if not holds:
        sys.exit(f"no verdict: {why}")


def within(seconds, test):
    end = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < end:
        time.sleep(0.03)
    return found


def wait_for(what, seconds, test):
    require(within(seconds, test), f"waited in vain for {what}")


def conclude(shows, words):
    print("BUG:" if shows else "sound:", words)
    sys.exit(3 if shows else 0)


class Rack:
    """Sensors are floats, and None is a bad one. Outputs are in percent. Its watchdog is off."""

    def __init__(self, sensors, outputs, gateway="g1"):
        self.sensors, self.out, self.gateway = dict(sensors), dict.fromkeys(outputs, 0.0), gateway
        self.address, self.writes = f"127.23.2.{gateway[1:]}", []
        rack = self

        class Handler(socketserver.StreamRequestHandler):
            def handle(self):
                self.request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                try:
                    while len(head := self.rfile.read(7)) == 7:
                        answer = rack.answer(self.rfile.read(int.from_bytes(head[4:6], "big") - 1))
                        self.wfile.write(head[:4] + struct.pack(">H", len(answer) + 1) + head[6:] + answer)
                except OSError:
                    pass

        server = socketserver.ThreadingTCPServer((self.address, 5020), Handler)
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def answer(self, request):
        code, first, count = struct.unpack(">BHH", request[:5])
        if code == 16:
            values = struct.unpack(f">{count}H", request[6:])
            self.out.update(zip(list(self.out)[first:], (it / 100 for it in values), strict=False))
            self.writes.append((time.monotonic(), dict(self.out)))
            return request[:5]
        if code == 4:
            values = [it() if callable(it) else it for it in list(self.sensors.values())]
            table = b"".join(struct.pack(">f", float("nan") if it is None else it) for it in values)
        else:
            table = b"".join(struct.pack(">H", round(it * 100)) for it in self.out.values())
        return bytes([code, 2 * count]) + table[2 * first : 2 * (first + count)]

    def toml(self):
        ins = [f'{{ tag = "{it}", table = "input", address = {2 * n}, format = "f32" }}' for n, it in enumerate(self.sensors)]
        outs = [f'{{ tag = "{it}", table = "holding", address = {n}, raw = [0, 10000] }}' for n, it in enumerate(self.out)]
        return (
            f'\n[[modbus]]\nname = "rack-{self.gateway}"\ngateway = "{self.gateway}"\naddress = "{self.address}"\nport = 5020\n'
            f"timeout_ms = 400\ninputs = [{', '.join(ins)}]\noutputs = [{', '.join(outs)}]\n"
        )


class Plant:
    def __init__(self, body, *racks, files=None):
        self.folder, self.running = Path(tempfile.mkdtemp()), {}
        atexit.register(self.close)
        copies = ", ".join(f'{{ name = "{it}", address = "127.23.0.{n + 1}" }}' for n, it in enumerate("abc"))
        gateways = ", ".join(f'{{ name = "{it.gateway}", address = "127.23.1.{it.gateway[1:]}" }}' for it in racks)
        text = f'name = "line"\ncopy = [{copies}]\ngateway = [{gateways}]\n{body}' + "".join(it.toml() for it in racks)
        for name, content in {"line.toml": text, **(files or {})}.items():
            (self.folder / name).write_text(content)
        made = self.command("init", "plant", "--from", "line.toml")
        require(made.returncode == 0, made.stderr)
        listed = json.loads((self.folder / "plant/processes.json").read_text())
        self.token, self.nodes = listed["token"], listed["processes"]
        self.copies = [it for it in self.nodes if it["kind"] == "copy"]
        self.gateways = len(racks)
        self.start()

    def command(self, *args):
        return subprocess.run([BATON, *args], cwd=self.folder, capture_output=True, text=True, timeout=90)

    def start(self):
        """Starts whatever does not run, and waits until the line is whole."""
        for n, node in enumerate(self.nodes):
            if n not in self.running:
                with open(self.folder / f"{node['kind']}-{node['id']}.out", "a") as out:
                    env = {**os.environ, "TMPDIR": str(self.folder)}
                    self.running[n] = subprocess.Popen(node["argv"], stdout=out, stderr=out, env=env)

        def is_whole(copy):
            status = self.call("/v1/status", copy=copy)[1]
            return status.get("state") == "serving" and len(status.get("driven", [])) == self.gateways

        wait_for("the line", 60, lambda: all(map(is_whole, range(3))))
        time.sleep(1)

    def kill(self, *ids):
        """These nodes, or all."""
        doomed = [self.running.pop(n) for n in list(self.running) if not ids or self.nodes[n]["id"] in ids]
        for it in doomed:
            it.kill()
        for it in doomed:
            it.wait()

    def close(self):
        self.kill()
        shutil.rmtree(self.folder, ignore_errors=True)

    def call(self, path, body=None, copy=0):
        data = None if body is None else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        try:
            with OPENER.open(urllib.request.Request(self.copies[copy]["http"] + path, data, headers), timeout=10) as answer:
                return answer.status, json.loads(answer.read() or "{}")
        except urllib.error.HTTPError as error:
            return error.code, json.loads(error.read() or "{}")
        except OSError:
            return 0, {}

    def save(self, points):
        code, body = self.call("/v1/write", {"points": points})
        require(code == 200, f"a write gets {code}: {body}")

    def value(self, name):
        return self.call("/v1/read", {"points": [name]})[1].get("points", {}).get(name, {}).get("value")

    def system_alarm(self, name):
        """The list that has it, and its entry."""
        code, seen = self.call("/v1/overview")
        require(code == 200, f"the overview gets {code}")
        lists = ("system_alarms", "returned_alarms", "shelved_alarms")
        return next(((where, it) for where in lists for it in seen.get(where, []) if it["name"] == name), (None, {}))
