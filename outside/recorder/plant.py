"""A plant as `processes.json` describes it, and calls to its copies."""

import http.client
import json
import select
import ssl
import tomllib
from urllib.parse import urlsplit

from .journal import now


class Plant:
    def __init__(self, directory):
        self.directory = directory
        manifest = json.loads((directory / "processes.json").read_text())
        self.token = manifest["token"]
        self.processes = manifest["processes"]
        self.lines = sorted({process["line"] for process in self.processes})

    def nodes(self, line, kind):
        return {p["id"]: p for p in self.processes if p["line"] == line and p["kind"] == kind}

    def timing(self, line):
        """The line's `[timing]`, over the defaults in docs/configuration.md."""
        defaults = {"lease_ms": 1500, "hold_ms": 3000, "max_input_age_ms": 500, "action_deadline_ms": 5000}
        text = (self.directory / "lines" / line / "line.toml").read_text()
        return defaults | tomllib.loads(text).get("timing", {})


class Connection:
    """One thread's connection to one copy. It never repeats a request by itself."""

    def __init__(self, plant, process, timeout_s=4):
        self.copy = process["id"]
        self._headers = {"Authorization": f"Bearer {plant.token}", "Content-Type": "application/json"}
        url = urlsplit(process["http"])
        if url.scheme == "https":
            trust = ssl.create_default_context(cafile=plant.directory / "authority.pem")
            self._http = http.client.HTTPSConnection(url.netloc, timeout=timeout_s, context=trust)
        else:
            self._http = http.client.HTTPConnection(url.netloc, timeout=timeout_s)

    def call(self, method, path, body=None):
        """Gives the call's `copy`, `begun`, `ended` and `code` (None without an answer), and the body."""
        payload = None if body is None else json.dumps(body).encode()
        begun = now()
        if self._http.sock and select.select([self._http.sock], [], [], 0)[0]:
            self._http.close()  # An idle connection is readable only if the copy has closed it, or died.
        try:
            self._http.request(method, path, payload, self._headers)
            response = self._http.getresponse()
            code, text = response.status, response.read()
        except (OSError, http.client.HTTPException):
            self._http.close()
            code, text = None, b""
        call = {"copy": self.copy, "begun": begun, "ended": now(), "code": code}
        return call, json.loads(text) if text else {}
