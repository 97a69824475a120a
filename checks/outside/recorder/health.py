"""Leaves a whole line without faults for a while, and asks `baton status` how it is."""

import json
import subprocess
import time
from typing import Any

from .journal import now
from .plant import Connection

REST_NS = 3_500_000_000


def rest(line: Any) -> None:
    """The line must just have been seen whole."""
    whole_since = now()
    connections = [Connection(line.plant, line.nodes[copy]) for copy in line.copies]  # type: ignore[no-untyped-call]
    command = [line.machine.baton, "status", line.plant.directory, "--line", line.name, "--json"]
    while now() < whole_since + REST_NS:
        time.sleep(0.25)
        before, begun = overrides(connections), now()
        (report,) = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)["lines"]
        reasons = {it["id"]: [wait["reason"] for wait in it["status"]["waiting"]] if it["status"] else [it["error"]]
                   for it in report["copies"]}
        line.journal.write("health", whole_since=whole_since, begun=begun, ended=now(), health=report["health"],
                           reasons=reasons, overrides=[before, overrides(connections)])


def overrides(connections: list[Any]) -> dict[str, list[str]]:
    """The points that each copy both lists as overridden, and shows so when they are read."""
    found = {}
    for connection in connections:
        call, listed = connection.call("GET", "/v1/overrides")
        names = [it["point"] for it in listed] if call["code"] == 200 else []
        read = connection.call("POST", "/v1/read", {"points": names})[1].get("points", {}) if names else {}
        found[connection.copy] = [name for name, reading in read.items() if "in_use" in reading]
    return found
