"""The runs of `scripts/measure-adapters`. They go side by side, so that all meet the same machine."""

import asyncio
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from asyncua import Client

LINES = 2
# The first case only gives the clients time to subscribe.
BENCH = f"bench --json --lines {LINES} --case sensors,steady --seconds 20".split()
MQTT = "--mqtt mqtt://127.0.0.1:1883"


class Counter:
    count = 0

    def datachange_notification(self, *_):
        self.count += 1

    def status_change_notification(self, _):
        pass


async def subscribe(url, token, count):
    """Watches points spread over the whole line until the copy goes, and prints how many changes came."""
    client, counter = Client(url, timeout=30, watchdog_intervall=30), Counter()
    client.set_user("scada")
    client.set_password(token)
    await client.connect()
    line = (await client.nodes.objects.get_children())[-1]
    nodes = [node for folder in await line.get_children() for node in await folder.get_children()]
    subscription = await client.create_subscription(1000, counter)
    await subscription.subscribe_data_change(nodes[:: len(nodes) // count])
    while client.uaclient.protocol and client.uaclient.protocol.transport:
        await asyncio.sleep(1)
    print(counter.count)


def subscribers(count):
    def commands(manifest):
        firsts = [process for process in manifest["processes"] if process["id"] == "a"]
        return [[sys.executable, __file__, copy["opcua"], manifest["token"], str(count)] for copy in firsts]

    return commands


def broker(_):
    listen = "sleep 1; mosquitto_sub -t 'spBv1.0/#' -F %l -W 50 | awk '{ n += $1 } END { print n }'"
    return [["timeout", "55", "/usr/sbin/mosquitto"], ["sh", "-c", listen]]


def run(name, flags, clients):
    with tempfile.TemporaryDirectory() as scratch:
        plant = Path(scratch) / "plant"
        bench = subprocess.Popen([sys.argv[1], *BENCH, "--dir", plant, *flags.split()], **QUIET)
        time.sleep(6)
        manifest = json.loads((plant / "processes.json").read_text())
        enter = ["nsenter", "--net", "--target", str(bench.pid)]
        attached = [subprocess.Popen(enter + command, **QUIET) for command in clients(manifest)]
        steady = json.loads(bench.communicate()[0])["cases"][-1]
        received = sum(int(client.communicate()[0] or 0) for client in attached)
    cost, saved = steady["cost"], steady["writes"]["saved_ms"]
    return (
        f"| {name} | {100 * cost['copy_cores'] / LINES:.1f} | {cost['pss_mib'] / LINES:.0f} "
        f"| {saved['p50']:.1f} / {saved['p99']:.1f} | {steady['lost_cycles']} | {received // LINES} |"
    )


QUIET = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
RUNS = [
    ("No adapter", "", lambda _: []),
    ("OPC UA, no client", "--opcua", lambda _: []),
    ("OPC UA, 5,000 items", "--opcua", subscribers(5_000)),
    ("OPC UA, 50,000 items", "--opcua", subscribers(50_000)),
    ("MQTT", MQTT, broker),
]

if len(sys.argv) == 4:
    asyncio.run(subscribe(sys.argv[1], sys.argv[2], int(sys.argv[3])))
else:
    print("| For each line | Copies and adapters, % of a core | MiB | Write p50 / p99, ms | Lost cycles | Changes or bytes received |")
    print("|---|---|---|---|---|---|")
    print(*ThreadPoolExecutor(len(RUNS)).map(lambda row: run(*row), RUNS), sep="\n")
