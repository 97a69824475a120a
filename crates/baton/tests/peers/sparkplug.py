"""Stories of a historian, told with Mosquitto, the paho client and pysparkplug's decoder."""

import asyncio
import itertools
import json
import os
import random
import signal
import socket
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

from paho.mqtt import client as mqtt
from pysparkplug._protobuf import Payload

import plant
from plant import COPIES, RECIPE, SENSOR, eventually, order

BROKER = urlsplit(json.loads(Path("plant/options.json").read_text())["mqtt"])
GOOD, STALE = 192, 500
PUBLISH, CONNECTION_ACCEPTED, PING_ANSWER = 0x30, b"\x20\x02\x00\x00", b"\xd0\x00"


async def start_broker(more="allow_anonymous true"):
    Path("broker.conf").write_text(f"listener {BROKER.port} {BROKER.hostname}\nuser {user()}\nlog_dest none\n{more}\n")
    command = ["setpriv", "--pdeathsig", "KILL", os.environ["MOSQUITTO"], "-c", "broker.conf"]
    broker = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    await eventually(lambda: socket.socket().connect_ex((BROKER.hostname, BROKER.port)) == 0)
    return broker


def user():
    """Mosquitto would otherwise give up root, and with it our files."""
    return subprocess.check_output(["id", "-un"], text=True).strip()


class Historian:
    """A Sparkplug host, which holds the edge node to the rules as it listens."""

    def __init__(self, prepare=lambda client: None):
        self.births, self.deaths, self.faults, self.heard = [], [], [], 0
        self.session = self.sequence = None
        # The deaths that the node published itself. A will is written too early to have a timestamp.
        self.farewells = []
        self.names, self.points = {}, {}
        self.client = mqtt.Client()
        prepare(self.client)
        self.client.on_connect = lambda *_: self.client.subscribe("spBv1.0/baton/+/line-01", 1)
        self.client.on_subscribe = lambda *_: self.ask_for_birth()
        self.client.on_message = lambda _, __, message: self.hear(message)
        self.client.connect(BROKER.hostname, BROKER.port)
        self.client.loop_start()

    def command(self, payload):
        self.client.publish("spBv1.0/baton/NCMD/line-01", payload)

    def ask_for_birth(self):
        metric = {"name": "Node Control/Rebirth", "datatype": 11, "boolean_value": True}
        self.command(Payload(metrics=[metric]).SerializeToString())

    def hear(self, message):
        handlers = {"NBIRTH": self.birth, "NDATA": self.data, "NDEATH": self.death}
        if handle := handlers.get(message.topic.split("/")[2]):
            try:
                assert (message.qos, message.retain) == (int(handle == self.death), False)
                handle(Payload.FromString(message.payload))
            except Exception as fault:
                self.faults.append(fault)

    def birth(self, payload):
        metrics = {metric.name: metric for metric in payload.metrics}
        session = metrics["bdSeq"].long_value
        assert self.session in (None, session), "two publishers at once"
        assert payload.HasField("seq") and payload.seq == 0 and payload.timestamp
        assert not metrics["Node Control/Rebirth"].HasField("alias")
        points = [metric for metric in payload.metrics if metric.HasField("alias")]
        self.names = {metric.alias: metric.name for metric in points}
        self.points = {metric.name: reading(metric) for metric in points}
        self.session, self.sequence = session, 0
        self.births.append((session, metrics["Properties/Holder"].string_value))

    def data(self, payload):
        if not self.births:
            return
        assert self.session is not None, "data from the dead"
        self.sequence = (self.sequence + 1) % 256
        assert payload.seq == self.sequence, "a message is missing, or another's"
        self.points.update((self.names[metric.alias], reading(metric)) for metric in payload.metrics)
        self.heard += 1

    def death(self, payload):
        [metric] = payload.metrics
        assert metric.name == "bdSeq" and not payload.HasField("seq")
        self.deaths.append(metric.long_value)
        if payload.HasField("timestamp"):
            self.farewells.append(metric.long_value)
        if metric.long_value == self.session:
            self.session = None

    async def sees(self, condition):
        await eventually(lambda: self.faults or condition())
        assert not self.faults, self.faults

    async def follows_a_write(self, copy, value):
        plant.http(copy, "/v1/write", {"points": {RECIPE: value}})
        await self.sees(lambda: self.points.get(RECIPE) == (value, GOOD))


def reading(metric):
    properties = dict(zip(metric.properties.keys, metric.properties.values))
    quality = properties["Quality"].int_value if "Quality" in properties else GOOD
    return (None if metric.is_null else metric.double_value, quality)


async def birth_and_data():
    await start_broker()
    historian = Historian()
    await historian.follows_a_write("b", 42.5)
    catalog = plant.http("a", "/v1/catalog")
    names = [entry["name"] for entry in catalog["points"] + catalog["actuators"] + catalog["alarm_counts"]]
    assert len(names) == 50_400 + len(catalog["alarm_counts"]) and sorted(historian.names.values()) == sorted(names)

    births = len(historian.births)
    historian.ask_for_birth()
    await historian.sees(lambda: len(historian.births) > births)
    assert len(set(historian.births)) == 1 and historian.births[0][1] == plant.holder()
    await historian.follows_a_write("c", 43.5)

    order("pause", plant.GATEWAYS[0])
    await historian.sees(lambda: historian.points[SENSOR][1] == STALE)
    order("resume", plant.GATEWAYS[0])
    await historian.sees(lambda: historian.points[SENSOR][1] == GOOD)


async def takeovers():
    await start_broker()
    historian = Historian()
    await historian.follows_a_write("a", 1.0)
    for value, (fault, cure) in enumerate([("kill", "restart"), ("pause", "resume")], start=2):
        session, old = historian.births[-1]
        order(fault, old)
        await historian.sees(lambda: historian.births[-1][1] != old)
        assert session in historian.deaths and historian.births[-1][0] != session
        successor = historian.births[-1]
        order(cure, old)
        await eventually(lambda: plant.state(old) == "serving")
        await historian.follows_a_write(old, float(value))
        heard = historian.heard
        await historian.sees(lambda: historian.heard > heard + 3)
        assert historian.births[-1] == successor, "the old holder came back to the broker"

    order("kill", *plant.others(historian.births[-1][1]))
    await historian.sees(lambda: historian.session is None)


async def farewells():
    await start_broker()
    historian = Historian()
    await historian.follows_a_write("a", 1.0)
    for leave in (lambda copy: plant.baton(f"handover --to {plant.others(copy)[0]}"), lambda copy: order("stop", copy)):
        session, old = historian.births[-1]
        leave(old)
        await historian.sees(lambda: historian.births[-1][1] != old)
        assert session in historian.farewells and historian.deaths.count(session) == 1

    session, last = historian.births[-1]
    order("stop", f"{last}.sparkplug")
    await historian.sees(lambda: historian.session is None)
    assert historian.farewells[-1] == session


async def restarts():
    await start_broker()
    historian = Historian()
    await historian.follows_a_write("a", 1.0)
    for _ in range(2):
        session, holder = historian.births[-1]
        order("restart", f"{holder}.sparkplug")
        await historian.sees(lambda: session in historian.deaths and historian.session is not None)
        assert historian.births[-1] == (session + 1, holder), historian.births


async def bad_broker():
    """It is absent, frozen, killed, and then not a broker at all. A host sends nonsense."""
    rng = random.Random(1)
    plant.http("a", "/v1/write", {"points": {RECIPE: 1.0}})
    broker, historian = await start_broker(), Historian()
    await historian.sees(lambda: historian.points.get(RECIPE) == (1.0, GOOD))

    write = Payload(metrics=[{"name": RECIPE, "datatype": 10, "double_value": 99}])
    for _ in range(10_000):
        historian.command(rng.choice([rng.randbytes(200), write.SerializeToString()]))
        historian.ask_for_birth()
    heard = historian.heard
    await historian.sees(lambda: historian.heard > heard + 3)
    assert plant.value("a") == 1.0 and not historian.deaths

    broker.send_signal(signal.SIGSTOP)
    plant.http("a", "/v1/write", {"points": {RECIPE: 2.0}})
    await asyncio.sleep(3)
    historian.client.on_connect = None
    broker.kill()
    broker.wait()

    callers = []

    async def babble(_, writer):
        callers.append(writer.get_extra_info("peername")[0])
        writer.write(rng.randbytes(100_000))
        writer.close()

    async with await asyncio.start_server(babble, BROKER.hostname, BROKER.port):
        await eventually(lambda: plant.NODES[plant.holder()]["address"] in callers)
    await start_broker()
    historian = Historian()
    await historian.sees(lambda: historian.points.get(RECIPE) == (2.0, GOOD))


async def slow_broker():
    """It takes the birth, and then nothing for some seconds."""
    server = socket.socket()
    server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    server.bind((BROKER.hostname, BROKER.port))
    server.listen()
    server.settimeout(60)
    connection, _ = server.accept()
    connection.settimeout(60)
    connection.sendall(CONNECTION_ACCEPTED)
    messages = published(connection.makefile("rb"))
    recipes = [metric for metric in next(messages).metrics if "-RCP" in metric.name][:1000]
    for value in range(1, 21):
        plant.http("a", "/v1/write", {"points": {metric.name: value for metric in recipes}})
        await eventually(lambda: plant.value(plant.holder(), recipes[0].name) == value)
        # However long the writes take, the adapter must not give this broker up.
        connection.sendall(PING_ANSWER)
        await asyncio.sleep(0.25)
    values = (it.double_value for message in messages for it in message.metrics if it.alias == recipes[0].alias)
    old = list(itertools.takewhile(lambda value: value != 20, values))
    assert len(old) <= 2, f"old values were queued for it: {old}"


def published(stream):
    """The payloads that an MQTT client publishes at QoS 0."""
    while True:
        [kind], length = stream.read(1), 0
        for shift in itertools.count(step=7):
            [byte] = stream.read(1)
            length |= (byte & 127) << shift
            if byte < 128:
                break
        body = stream.read(length)
        if kind == PUBLISH:
            yield Payload.FromString(body[2 + int.from_bytes(body[:2], "big") :])


async def tls_and_password():
    """The broker borrows a certificate of the plant's own authority: that of the copy at its address."""
    pem = plant.node_dir("a") / "tls.pem"
    subprocess.run(["mosquitto_passwd", "-c", "-b", "passwords", "baton", "open sesame"], check=True)
    await start_broker(f"certfile {pem}\nkeyfile {pem}\npassword_file passwords")
    for copy in COPIES:
        adapter = plant.adapter_dir(copy, "sparkplug")
        (adapter / "mqtt-authority.pem").write_text(Path("plant/authority.pem").read_text())
        login = adapter / "mqtt-login"
        login.touch(0o600)
        login.write_text("baton\nopen sesame\n")
    plant.reconfigure("mqtt://", "mqtts://")

    def prepare(client):
        client.tls_set("plant/authority.pem")
        client.username_pw_set("baton", "open sesame")

    await Historian(prepare).follows_a_write("a", 5.0)


def trouble():
    return plant.http(plant.holder() or "a", "/v1/status")["adapters"][0]["trouble"] or ""


async def dropped_birth():
    for limit in ("message_size_limit", "max_packet_size"):
        broker = await start_broker(f"allow_anonymous true\n{limit} 131072")
        await eventually(lambda: "has not passed on the birth" in trouble())
        broker.kill()
        broker.wait()
        await eventually(lambda: "cannot reach" in trouble())
    await start_broker()
    await Historian().follows_a_write("a", 1.0)
    await eventually(lambda: not trouble())


async def rebirth():
    await start_broker()
    historian = Historian()
    await historian.follows_a_write("a", 1.0)
    for _ in range(3):
        births = len(historian.births)
        historian.ask_for_birth()
        await asyncio.sleep(0.3)
        heard, between = historian.heard, 0
        while len(historian.births) == births:
            between = historian.heard - heard
            await asyncio.sleep(0.01)
        assert between == 0, f"{between} data messages came before the birth"


async def self_signed():
    for name in ("broker", "another"):
        make = f"openssl req -x509 -newkey rsa:2048 -nodes -keyout {name}.key -out {name}.pem -subj /CN=broker"
        subprocess.run(make.split(), check=True, capture_output=True)
    await start_broker("allow_anonymous true\ncertfile broker.pem\nkeyfile broker.key")

    def trust(name):
        for copy in COPIES:
            text = "\ufeff" + Path(name).read_text()
            (plant.adapter_dir(copy, "sparkplug") / "mqtt-authority.pem").write_text(text)

    trust("another.pem")
    plant.reconfigure("mqtt://", "mqtts://")
    await eventually(lambda: "self-signed and not trusted" in trouble())
    trust("broker.pem")

    def prepare(client):
        client.tls_set("broker.pem")
        client.tls_insecure_set(True)

    await Historian(prepare).follows_a_write("a", 5.0)


plant.tell(globals())
