"""Rivals who read a point, and write it on that condition. Each write has a key and a deadline, and is repeated."""

import random
import threading
from collections.abc import Iterator
from typing import Any

AHEAD_MS = 3000
MOST_REPEATS = 20


class Swapper:
    def __init__(self, connections: list[Any], journal: Any, serial: Iterator[int], chance: random.Random) -> None:
        self.connections, self.journal, self.serial, self.chance = connections, journal, serial, chance

    def run(self, point: str, stopping: threading.Event) -> None:
        past: list[dict[str, Any]] = []
        while not stopping.wait(self.chance.expovariate(5)):
            connection = self.chance.choice(self.connections)
            call, body = connection.call("POST", "/v1/read", {"points": [point], "confirm": True})
            if call["code"] != 200:
                continue
            shown, number = body["points"][point], next(self.serial)
            self.journal.write("confirmed", **call, state=body["state"], value=shown["value"], version=shown["version"])
            swap = {"key": f"swap-{number}", "point": point, "value": number / 1e6, "expects": shown["version"]}
            if self.chance.random() < 0.1:
                self._send(connection, swap, is_late=True)
                continue
            stopping.wait(self.chance.expovariate(10))
            for _ in range(MOST_REPEATS):
                if self._send(self.chance.choice(self.connections), swap) in (200, 412):
                    past.append(swap)
                    break
                if stopping.wait(0.1):
                    break
            for earlier in self.chance.sample(past[-12:], min(len(past), 1)):
                other = {"value": next(self.serial) / 1e6} if self.chance.random() < 0.2 else {}
                self._send(self.chance.choice(self.connections), earlier | other)

    def _send(self, connection: Any, swap: dict[str, Any], is_late: bool = False) -> Any:
        if connection.call("GET", "/v1/me")[0]["code"] != 200:
            return None
        headers = {"Idempotency-Key": swap["key"], "baton-deadline-ms": int(connection.clock) + (0 if is_late else AHEAD_MS)}
        write = {"points": {swap["point"]: swap["value"]}, "if": {swap["point"]: swap["expects"]}}
        call, body = connection.call("POST", "/v1/write", write, headers)
        self.journal.write("swap", **call, **swap, late=is_late, version=body.get("versions", {}).get(swap["point"]))
        return call["code"]
