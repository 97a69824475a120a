"""A running plant, as a story sees it. `commands/stories.rs` starts both and obeys `order`."""

import asyncio
import contextlib
import inspect
import json
import os
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

RECIPE = "R01-RCP001"
SENSOR = "R01-FT101"
PATIENCE = 60

MANIFEST = json.loads(Path("plant/processes.json").read_text())
TOKEN = MANIFEST["token"]
NODES = {process["id"]: process for process in MANIFEST["processes"]}
COPIES = [name for name, process in NODES.items() if process["kind"] == "copy"]
GATEWAYS = [name for name, process in NODES.items() if process["kind"] == "gateway"]


def order(verb, *nodes):
    """Has these processes killed, stopped, restarted, paused or resumed."""
    for node in nodes:
        print(verb, node, flush=True)
        sys.stdin.readline()


def baton(arguments):
    command = [os.environ["BATON"], *arguments.split()]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def http(copy, path, body=None):
    data = body and json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {TOKEN}"}
    request = urllib.request.Request(NODES[copy]["http"] + path, data, headers)
    tls = ssl.create_default_context(cadata=NODES[copy].get("authority"))
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
    with urllib.request.build_opener(*handlers).open(request) as answer:
        return json.load(answer)


def value(copy, point=RECIPE):
    return http(copy, "/v1/read", {"points": [point]})["points"][point]["value"]


def holder():
    return http(COPIES[0], "/v1/status")["holder"]


def others(*copies):
    return [copy for copy in COPIES if copy not in copies]


def node_dir(node):
    return Path("plant/lines/line-01") / node


def adapter_dir(copy, kind):
    return Path(f"plant/adapters/line-01.{copy}.{kind}")


def running(node):
    """Its process's directory in /proc."""
    wanted = "".join(f"{word}\0" for word in NODES[node]["argv"]).encode()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "cmdline").read_bytes() == wanted:
                return process
    raise AssertionError(f"{node} does not run")


def times_of_threads(processes):
    """For how many seconds each of their threads has run, and has waited for a core."""
    times = {}
    for thread in (thread for process in processes for thread in process.glob("task/*")):
        with contextlib.suppress(OSError):
            times[thread] = [int(ns) / 1e9 for ns in (thread / "schedstat").read_text().split()[:2]]
    return times


def reconfigure(old, new):
    """Changes the line's file, and restarts the copies one at a time."""
    file = Path("plant/lines/line-01/line.toml")
    file.write_text(file.read_text().replace(old, new))
    for copy in COPIES:
        order("restart", copy)
        deadline = time.monotonic() + PATIENCE
        while state(copy) != "serving":
            assert time.monotonic() < deadline, f"{copy} does not come back"
            time.sleep(0.1)


def state(copy):
    """None while it does not listen."""
    try:
        return http(copy, "/v1/status")["state"]
    except OSError:
        return None


async def eventually(attempt):
    """Repeats an attempt until it gives something true, and returns that."""
    deadline = time.monotonic() + PATIENCE
    while True:
        result = attempt()
        if result := await result if inspect.isawaitable(result) else result:
            return result
        assert time.monotonic() < deadline, "gave up waiting"
        await asyncio.sleep(0.1)


def tell(stories):
    asyncio.run(stories[sys.argv[1]]())
