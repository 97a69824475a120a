"""A plant as `processes.json` describes it, and calls to its copies."""

import http.client
import json
import select
import ssl
import tomllib
from urllib.parse import urlsplit

from .journal import now

# A machine that loses its power closes nothing, so a connection that has lain idle may lead to a life that is over.
IDLE_LIMIT_NS = 1_000_000_000


class Plant:
    def __init__(self, directory):
        self.directory = directory
        manifest = json.loads((directory / "processes.json").read_text())
        self.token = manifest["token"]
        self.processes = [process for process in manifest["processes"] if process["kind"] in ("copy", "gateway")]
        self.lines = sorted({process["line"] for process in self.processes})

    def nodes(self, line, kind):
        return {p["id"]: p for p in self.processes if p["line"] == line and p["kind"] == kind}

    def describe(self, line):
        """What the checker must know of a line. The defaults are those of docs/configuration.md."""
        timing = {"lease_ms": 1500, "hold_ms": 3000, "max_input_age_ms": 500, "action_deadline_ms": 5000}
        file = tomllib.loads((self.directory / "lines" / line / "line.toml").read_text())
        return {"copies": list(self.nodes(line, "copy")), "gateways": list(self.nodes(line, "gateway")),
                "timing": timing | file.get("timing", {}), "restart": file.get("restart", "strict")}


def readings(body):
    """What a copy gives apart from a value comes fourth, and only if there is any."""
    def fields(point):
        apart = {field: point[field] for field in ("unsaved", "in_use", "last_known") if field in point}
        return [point["value"], point["version"], point["quality"], *([apart] if apart else [])]

    return {name: fields(point) for name, point in body.get("points", {}).items()}


class Connection:
    """One thread's connection to one copy. It never repeats a request by itself."""

    def __init__(self, plant, process, timeout_s=4):
        self.copy, self._last_used = process["id"], 0
        self._headers = {"Authorization": f"Bearer {plant.token}", "Content-Type": "application/json"}
        url = urlsplit(process["http"])
        if url.scheme == "https":
            trust = ssl.create_default_context(cafile=plant.directory / "authority.pem")
            self._http = http.client.HTTPSConnection(url.netloc, timeout=timeout_s, context=trust)
        else:
            self._http = http.client.HTTPConnection(url.netloc, timeout=timeout_s)

    def call(self, method, path, body=None, headers=()):
        """Gives the call's `copy`, `begun`, `ended` and `code` (None without an answer), and the body."""
        payload = None if body is None else json.dumps(body).encode()
        begun = now()
        if self._http.sock and select.select([self._http.sock], [], [], 0)[0]:
            self._http.close()  # An idle connection is readable only if the copy has closed it, or died.
        if begun - self._last_used > IDLE_LIMIT_NS:
            self._http.close()
        try:
            self._http.request(method, path, payload, self._headers | dict(headers))
            response = self._http.getresponse()
            self.clock = response.getheader("baton-clock-ms")
            code, text = response.status, response.read()
        except (OSError, http.client.HTTPException):
            self._http.close()
            code, text = None, b""
        self._last_used = now()
        call = {"copy": self.copy, "begun": begun, "ended": self._last_used, "code": code}
        return call, json.loads(text) if text else {}

    def events(self, path, body):
        """Gives each server-sent event, until the stream is refused, ends or falls silent."""
        try:
            self._http.request("POST", path, json.dumps(body).encode(), self._headers)
            response = self._http.getresponse()
            for text in response if response.status == 200 else ():
                if text.startswith(b"data:") and text.endswith(b"\n"):
                    yield json.loads(text.removeprefix(b"data:"))
        except (OSError, http.client.HTTPException):
            pass
        finally:
            self._http.close()
