"""Changing a line's file, reboots, and what the gateways' logs show."""

import json
import os
import subprocess
import tempfile

from rigs.devices import scratch, within
from rigs.plant import BATON, wait_for
from rigs.plant import isolate as isolate_network


def isolate():
    """Gives the story a network and a temporary directory of its own. Gateways keep files in the second."""
    isolate_network()
    tempfile.tempdir = os.environ["TMPDIR"] = str(scratch())


def baton(*args, meanwhile=lambda: None):
    """Gives its exit status, and all that it printed. It answers no question."""
    with tempfile.TemporaryFile("w+") as out:
        command = subprocess.Popen([BATON, *map(str, args)], stdin=subprocess.DEVNULL, stdout=out, stderr=out)
        try:
            wait_for(f"`baton {args[0]}` ends", 30, lambda: meanwhile() or command.poll() is not None)
        finally:
            command.kill()
        out.seek(0)
        return command.returncode, out.read().strip()


def health(plant):
    done = subprocess.run([BATON, "status", plant.folder, "--json"], capture_output=True, timeout=20)
    return json.loads(done.stdout)["lines"][0]["health"]


def save(copy, points):
    wait_for(f"{copy.id} saves {points}", 10, lambda: copy.call("POST", "/v1/write", {"points": points})[0] == 200)


def hand_over(copy):
    """Whether that copy took the line."""
    return within(6, lambda: copy.call("POST", "/v1/handover", {"to": copy.id}, timeout=5)[0] == 200)


def grant(plant, copy, *more):
    return baton("arbiter", "grant", plant.folder, "--line", copy.line, "--survivor", copy.id, *more)


def apply(plant, file):
    """Runs `baton apply`, and starts any node that it adds. Gives its refusal, if it refuses."""
    status, text = baton("apply", plant.folder, file, "--yes", meanwhile=plant.start_newcomers)
    return text if status else None
