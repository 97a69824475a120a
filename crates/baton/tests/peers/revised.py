"""Stories of an OPC UA client and a Sparkplug host, while the line is revised."""

import asyncio
import json
import logging
import os
import re
import socket
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import plant
from asyncua import Client, ua
from paho.mqtt import client as mqtt
from plant import NODES, TOKEN, eventually
from pysparkplug._protobuf import Payload

logging.getLogger("asyncua").setLevel(logging.CRITICAL)
FIRST = Path("plant/lines/line-01/line.toml").read_text()
KG = "{ name = 'W', unit = 'kg', span = [0, 1000], initial = 500 }"
TONNES = "{ name = 'W', unit = 't', span = [0, 1000], initial = 0.5 }"
WITHOUT_D = re.sub(r'\[\[copy]]\nname = "d"\n(.+\n)+', "", FIRST)
# A copy looks at these in every beat of a watch.
FEW_POINTS = FIRST.replace("{01..20}", "{01..02}")


async def revise(points: str, file: str = WITHOUT_D) -> None:
    """Gives the line a unit X with these points, before all its others, and takes away any fourth copy."""
    unit = f"[[unit]]\nname = 'X'\ngateways = ['g1']\npoints = [{points}]\n\n[[unit]]"
    Path("new.toml").write_text(file.replace("[[unit]]", unit, 1).replace("[mqtt]", "[mqtt]\ninterval_ms = 100"))
    await asyncio.to_thread(plant.baton, "apply plant new.toml --yes")


class Shown(dict[str, ua.DataValue]):
    def datachange_notification(self, node, _, data) -> None:
        self[node.nodeid.Identifier] = data.monitored_item.Value

    def status_change_notification(self, _) -> None:
        pass


async def opc_ua() -> None:
    session, shown = Client(NODES["a"]["opcua"], timeout=30, watchdog_intervall=30), Shown()
    session.set_user("anyone")
    session.set_password(TOKEN)
    await session.connect()
    weight, spare, span = (session.get_node(f"ns=2;s=X-{name}") for name in ("W", "SPARE", "W/EURange"))

    async def is_there() -> bool:
        return (await spare.read_data_value(raise_on_bad_status=False)).StatusCode.is_good()

    await revise(KG + ", { name = 'SPARE', span = [0, 1] }")
    await eventually(is_there)
    await (await session.create_subscription(100, shown)).subscribe_data_change([weight, spare, span])
    await eventually(lambda: len(shown) == 3)
    await revise(KG.replace("1000", "2000"))
    plant.http("a", "/v1/write", {"points": {"X-W": 1500}})
    await eventually(lambda: shown["X-W"].Value.Value == 1500 and shown["X-W/EURange"].Value.Value.High == 2000)
    await eventually(lambda: shown["X-SPARE"].StatusCode.name == "BadNodeIdUnknown")

    assert len(await session.get_node(ua.ObjectIds.Server_ServerRedundancy_ServerUriArray).read_value()) == 3
    forwarded = ua.FindServersParameters(EndpointUrl="opc.tcp://localhost:14840")
    assert (await session.uaclient.find_servers(forwarded))[0].DiscoveryUrls[0] == forwarded.EndpointUrl

    revising = asyncio.create_task(revise(TONNES))
    while plant.http("a", "/v1/catalog?only=X-W")["points"][0]["unit"] == "kg":
        await asyncio.sleep(0.005)
    await asyncio.gather(asyncio.wait_for(weight.write_value(7.0), 2), return_exceptions=True)
    await revising
    assert plant.value("a", "X-W") == 1000


async def sparkplug() -> None:
    broker = urlsplit(json.loads(Path("plant/options.json").read_text())["mqtt"])
    user = subprocess.check_output(["id", "-un"], text=True)
    Path("broker.conf").write_text(f"listener {broker.port} {broker.hostname}\nuser {user}log_dest none\nallow_anonymous true\n")
    command = ["setpriv", "--pdeathsig", "KILL", os.environ["MOSQUITTO"], "-c", "broker.conf"]
    subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    await eventually(lambda: socket.socket().connect_ex((broker.hostname, broker.port)) == 0)
    units: dict[int, str] = {}
    told: list[tuple[float, str]] = []
    births: list[set[str]] = []

    def hear(message: mqtt.MQTTMessage) -> None:
        if "/NBIRTH/" in message.topic:
            births.append({metric.name for metric in Payload.FromString(message.payload).metrics})
        for metric in Payload.FromString(message.payload).metrics:
            if metric.name == "X-W":
                units.clear()
                units[metric.alias] = metric.properties.values[list(metric.properties.keys).index("engUnit")].string_value
            if metric.alias in units:
                told.append((metric.double_value, units[metric.alias]))

    host = mqtt.Client()
    host.on_message = lambda _, __, message: hear(message)
    host.connect(broker.hostname, broker.port)
    host.subscribe("spBv1.0/baton/+/line-01")
    host.loop_start()
    for points, weight in [(KG, (500, "kg")), (TONNES, (0.5, "t"))] * 2:
        # The adapter wakes to the new value, before it can have asked for the catalog.
        adapter = f"{plant.holder()}.sparkplug"
        plant.order("pause", adapter)
        await revise(points, FEW_POINTS)
        plant.order("resume", adapter)
        await eventually(lambda weight=weight: told[-1:] == [weight])
    assert set(told) == {(500, "kg"), (0.5, "t")}, told

    # The end of its watch comes before the catalog that lacks the point.
    holder, born = plant.holder(), len(births)
    plant.order("pause", f"{holder}.sparkplug")
    await revise(KG.replace("'W'", "'OTHER'"), FEW_POINTS)
    plant.order("resume", f"{holder}.sparkplug")

    def is_born_without_trouble() -> bool:
        adapters = plant.http(holder, "/v1/status")["adapters"]
        assert "nothing is published" not in json.dumps(adapters), adapters
        return any("X-OTHER" in names for names in births[born:])

    await eventually(is_born_without_trouble)


plant.tell(globals())
