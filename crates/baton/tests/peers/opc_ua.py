"""Stories of a SCADA client, told with asyncua."""

import asyncio
import collections
import contextlib
import json
import logging
import random
import struct
import time
from pathlib import Path
from urllib.parse import urlsplit

from asyncua import Client, ua
from asyncua.crypto import cert_gen, security_policies
from cryptography.x509.oid import ExtendedKeyUsageOID

import plant
from plant import COPIES, NODES, RECIPE, SENSOR, TOKEN, eventually, order

logging.getLogger("asyncua").setLevel(logging.CRITICAL)
SERVICE_LEVEL, REDUNDANCY_SUPPORT, SERVER_URI_ARRAY = 2267, 3709, 11314
STALE = "UncertainNoCommunicationLastUsableValue"
# The bytes of a request up to the end of its session's token.
HEADERS = 67
BROKEN = (OSError, asyncio.TimeoutError, asyncio.IncompleteReadError, ua.UaError)


def client(copy, token=TOKEN):
    made = Client(NODES[copy]["opcua"], timeout=30, watchdog_intervall=30)
    if token:
        made.set_user("anyone")
        made.set_password(token)
    return made


async def connected(copy, token=TOKEN):
    made = client(copy, token)
    await made.connect()
    return made


def point(session, name=RECIPE):
    return session.get_node(f"ns=2;s={name}")


def name_of(status):
    """Without the bits that tell of a queue's overflow."""
    return ua.StatusCode(status.value & 0xFFFF0000).name


async def status(node):
    return name_of((await node.read_data_value(raise_on_bad_status=False)).StatusCode)


async def shows(node, wanted):
    """Waits for a status, or for a value that is Good. A copy that has just woken says that it is stale."""

    async def does():
        shown = await node.read_data_value(raise_on_bad_status=False)
        status = name_of(shown.StatusCode)
        return status == wanted if isinstance(wanted, str) else (shown.Value.Value, status) == (wanted, "Good")

    await eventually(does)


async def outcome(attempt):
    try:
        await attempt
        return "Good"
    except ua.UaStatusCodeError as error:
        return name_of(ua.StatusCode(error.code))


class Writer:
    """Writes beside an attack. A write that could not be begun within a second is given up.

    That fails the story, unless the host kept the adapter or this program from a core for half of that second,
    and no thread of the adapter was at work for a whole one. Even then it is asked again only for four seconds.
    """

    def __init__(self, session, copy):
        self.point, self.adapter = point(session), plant.running(f"{copy}.opcua")
        self.times = plant.times_of_threads([Path("/proc/self"), self.adapter])

    async def write(self, value):
        until = time.monotonic() + 4
        while True:
            result = await outcome(self.point.write_value(value))
            before, self.times = self.times, plant.times_of_threads([Path("/proc/self"), self.adapter])
            if result == "Good":
                return
            ran = waited = 0
            for thread, (run, wait) in self.times.items():
                run_before, wait_before = before.get(thread, (0, 0))
                waited = max(waited, wait - wait_before)
                if thread.is_relative_to(self.adapter):
                    ran = max(ran, run - run_before)
            is_late = result in ("BadOutOfService", "BadTimeout")
            is_excused = is_late and waited >= 0.5 and ran < 1 and time.monotonic() < until
            assert is_excused, f"{result}, after {ran} s of work and {waited} s without a core"


class Screen(dict):
    """The last value and status that a subscription has shown of each point."""

    def datachange_notification(self, node, value, data):
        self[node.nodeid.Identifier] = (value, name_of(data.monitored_item.Value.StatusCode))

    def status_change_notification(self, _):
        pass

    async def watch(self, session, nodes, **options):
        subscription = await session.create_subscription(100, self)
        await subscription.subscribe_data_change(nodes, **options)
        return self

    async def shows(self, name, value, status="Good"):
        await eventually(lambda: self.get(name) == (value, status))


async def every_point():
    catalog = {entry["name"]: entry for entry in plant.http("b", "/v1/catalog")["points"]}
    assert len(catalog) == 50_000
    catalog |= {entry["name"]: entry for part in ("actuators", "alarm_counts") for entry in plant.http("b", "/v1/catalog")[part]}
    await eventually(lambda: plant.http("b", "/v1/read", {"points": ["SYS.STOPPED"]})["points"]["SYS.STOPPED"]["value"] == 0)
    async with client("b") as session:
        assert await session.get_namespace_index("urn:baton:line-01") == 2
        line = await session.nodes.objects.get_child("2:line-01")
        nodes = [node for folder in await line.get_children() for node in await folder.get_children()]
        assert sorted(node.nodeid.Identifier for node in nodes) == sorted(catalog)

        readings = await session.read_attributes(nodes)
        assert {reading.StatusCode.name for reading in readings} == {"Good"}
        assert all(isinstance(reading.Value.Value, float) for reading in readings)

        path = ["0:Objects", "2:line-01", "2:R01", f"2:{SENSOR}"]
        sensor, listed = await session.nodes.root.get_child(path), catalog[SENSOR]
        span = await (await sensor.get_child("0:EURange")).read_value()
        unit = await (await sensor.get_child("0:EngineeringUnits")).read_value()
        assert (span.Low, span.High) == (listed["min"], listed["max"])
        assert unit.DisplayName.Text == listed["unit"]
        assert await sensor.get_path(as_string=True) == ["0:Root", *path]
        modes = await (await session.get_node("ns=2;s=R01-FIC101.MODE").get_child("0:EnumValues")).read_value()
        assert [(it.Value, it.DisplayName.Text) for it in modes[:2]] == [(0, "manual"), (1, "auto")]

        screen = await Screen().watch(session, nodes)
        await eventually(lambda: len(screen) == len(catalog))
        first = screen[SENSOR]
        plant.http("c", "/v1/write", {"points": {RECIPE: 12.5}})
        await screen.shows(RECIPE, 12.5)
        await eventually(lambda: screen[SENSOR] != first)


async def every_point_as_a_viewer():
    """As SCADA servers do it: with a token of the usual rate, a thousand items at a time."""
    token = plant.baton("token add scada --role viewer")
    names = [entry["name"] for entry in plant.http("b", "/v1/catalog")["points"]]
    async with client("b", token) as session:
        screen = Screen()
        subscription = await session.create_subscription(100, screen)
        for start in range(0, len(names), 1000):
            handles = await subscription.subscribe_data_change([point(session, name) for name in names[start : start + 1000]])
            assert all(isinstance(handle, int) for handle in handles), handles[0]
        await eventually(lambda: len(screen) == len(names))
        plant.http("c", "/v1/write", {"points": {RECIPE: 12.5}})
        await screen.shows(RECIPE, 12.5)
        await eventually(lambda: all(status == "Good" for _, status in screen.values()))


async def good_means_saved():
    session = await connected("a")
    await point(session).write_value(42.5)
    order("kill", *COPIES)
    order("restart", *COPIES)
    await eventually(lambda: plant.state("b") == "serving")
    assert plant.value("b") == 42.5

    session = await connected("b")
    order("kill", "a", "c")
    assert await outcome(point(session).write_value(43.0)) == "BadTimeout"


async def quality():
    session = await connected("c")
    level, recipe, sensor = session.get_node(SERVICE_LEVEL), point(session), point(session, SENSOR)
    await recipe.write_value(7.0)
    screen = await Screen().watch(session, [recipe, sensor])
    slow = await Screen().watch(session, [recipe], sampling_interval=1500)
    await recipe.write_value(8.0)
    await slow.shows(RECIPE, 8.0)

    order("pause", *plant.GATEWAYS)
    await shows(sensor, STALE)
    await screen.shows(SENSOR, await sensor_value(sensor), STALE)
    await shows(level, 170)
    order("resume", *plant.GATEWAYS)
    await eventually(lambda: screen[SENSOR][1] == "Good")

    order("kill", "a", "b")
    await screen.shows(RECIPE, 8.0, STALE)
    await shows(level, 50)
    plant.baton("arbiter grant --survivor c --yes")
    await shows(level, 190)
    await screen.shows(RECIPE, 8.0, "UncertainSubNormal")
    unsaved = ua.DataValue(ua.Variant(9.0))
    [result] = await session.uaclient.write_attributes([recipe.nodeid], [unsaved])
    assert result.name == "UncertainSubstituteValue"
    await screen.shows(RECIPE, 9.0, "UncertainSubstituteValue")

    order("restart", "c")
    await eventually(lambda: plant.state("c"))
    session = await connected("c")
    assert await session.get_node(SERVICE_LEVEL).read_value() == 1
    assert await status(point(session)) == "BadOutOfService"
    assert await outcome(point(session).write_value(1.0)) == "BadOutOfService"


async def sensor_value(node):
    return (await node.read_data_value(raise_on_bad_status=False)).Value.Value


async def levels():
    """The service level of each copy that answers, asked without a token."""
    found = {}
    for copy in COPIES:
        with contextlib.suppress(OSError):
            async with client(copy, token=None) as session:
                found[copy] = await session.get_node(SERVICE_LEVEL).read_value()
    return found


async def best_copy():
    found = await levels()
    return max(found, key=found.get) if 255 in found.values() else None


async def hung_disk():
    """The test holds up copy c's disk."""
    plant.http("a", "/v1/write", {"points": {RECIPE: 5.0}})

    async def ranks_it_last():
        found = await levels()
        return found.get("c") == 100 and min(found.get("a", 0), found.get("b", 0)) >= 250

    await eventually(ranks_it_last)


async def moves_on():
    first = await eventually(best_copy)
    assert await levels() == {copy: 255 if copy == plant.holder() else 250 for copy in COPIES}
    session = await connected(first)
    assert await session.get_node(REDUNDANCY_SUPPORT).read_value() == ua.RedundancySupport.Hot
    uris = await session.get_node(SERVER_URI_ARRAY).read_value()
    servers = [(await client(copy).connect_and_find_servers())[0] for copy in COPIES]
    assert uris == [server.ApplicationUri for server in servers]
    assert [server.DiscoveryUrls for server in servers] == [[NODES[c]["opcua"]] for c in COPIES]
    endpoints = await session.get_endpoints()
    assert {endpoint.EndpointUrl.rstrip("/") for endpoint in endpoints} == {NODES[first]["opcua"]}
    await point(session).write_value(21.0)

    order("kill", first)
    with contextlib.suppress(*BROKEN):
        await point(session).read_value()
        raise AssertionError("a dead copy answered")
    second = await eventually(best_copy)
    session = await connected(second)
    screen = await Screen().watch(session, [point(session)])
    await screen.shows(RECIPE, 21.0)
    await point(session).write_value(22.0)
    await screen.shows(RECIPE, 22.0)


async def left_at_a_frozen_copy():
    frozen, other = plant.others(plant.holder())
    session = await connected(frozen)
    order("pause", frozen)
    left = asyncio.create_task(point(session).write_value(1.0))
    await asyncio.sleep(3)
    await point(await connected(other)).write_value(2.0)
    order("resume", frozen)
    [result] = await asyncio.gather(left, return_exceptions=True)
    assert isinstance(result, BaseException), "the abandoned write was made"
    await shows(point(await connected(frozen)), 2.0)
    assert plant.value(other) == 2.0


async def left_at_a_frozen_adapter():
    session = await connected("a")
    order("pause", "a.opcua")
    left = asyncio.create_task(point(session).write_value(1.0))
    await asyncio.sleep(3)
    await point(await connected("b")).write_value(2.0)
    order("resume", "a.opcua")
    [result] = await asyncio.gather(left, return_exceptions=True)
    assert isinstance(result, BaseException), "the abandoned write was made"
    await shows(point(await connected("a")), 2.0)
    assert plant.value("b") == 2.0


async def users():
    assert await outcome(connected("a", "not a token")) == "BadUserAccessDenied"
    anonymous = await connected("a", token=None)
    assert await status(point(anonymous)) == "BadUserAccessDenied"
    assert await outcome(point(anonymous).write_value(1.0)) == "BadUserAccessDenied"
    assert await outcome(Screen().watch(anonymous, point(anonymous))) == "BadUserAccessDenied"

    tokens = [plant.baton(f"token add {role} --role {role}") for role in ("viewer", "operator")]

    async def are_known():
        return await outcome(connected("a", tokens[-1])) == "Good"

    await eventually(are_known)
    viewer, operator = [await connected("a", token) for token in tokens]
    assert await status(point(viewer)) == "Good"
    assert await point(viewer).get_user_access_level() == {ua.AccessLevel.CurrentRead}
    assert await outcome(point(viewer).write_value(1.0)) == "BadUserAccessDenied"
    assert await outcome(point(operator, "R01-FIC101.GAIN").write_value(1.0)) == "BadUserAccessDenied"
    await point(operator).write_value(33.0)

    log = plant.node_dir("a") / "changes/changes.log"
    await eventually(lambda: log.exists() and "33.0" in log.read_text())
    record = json.loads(log.read_text().splitlines()[-1])
    address = operator.uaclient.protocol.transport.get_extra_info("sockname")[0]
    assert (record["who"], record["from"], record["outcome"]) == ("operator", address, "saved")

    plant.baton("token revoke viewer")
    await eventually(lambda: viewer.uaclient.protocol is None or viewer.uaclient.protocol.transport is None)


async def bound_token():
    """The copy takes it in many spellings, each of which would pass for another user here."""
    token = Path("bound").read_text()
    assert await outcome(connected("a", token)) == "BadUserAccessDenied"


async def secure_client(policy, token=TOKEN):
    session, key, certificate = client("a", token), Path("key.pem"), Path("certificate.der")
    use = [ExtendedKeyUsageOID.CLIENT_AUTH]
    await cert_gen.setup_self_signed_certificate(key, certificate, session.application_uri, "scada", use, {})
    theirs = plant.adapter_dir("a", "opcua") / "certificate.pem"
    await session.set_security(policy, str(certificate), str(key), server_certificate=str(theirs))
    return session


async def secure(policy, token=TOKEN):
    session = await secure_client(policy, token)
    async with session:
        await point(session).write_value(float(len(policy.URI)))
        assert plant.value("a") == len(policy.URI)


async def encrypted():
    usual = security_policies.SecurityPolicyBasic256Sha256
    await secure(usual)
    await secure(security_policies.SecurityPolicyAes128Sha256RsaOaep)
    await secure(security_policies.SecurityPolicyAes256Sha256RsaPss)
    assert (await outcome(secure(usual, token=None))).startswith("BadIdentityToken")
    offered = await client("a").connect_and_get_server_endpoints()
    assert ua.MessageSecurityMode.Sign not in {endpoint.SecurityMode for endpoint in offered}
    files = plant.adapter_dir("a", "opcua")
    assert (files / "key.pem").stat().st_mode & 0o077 == 0

    plant.reconfigure("[opcua]", '[opcua]\nclient_certificates = "trusted"')
    assert await outcome(secure(usual)) == "BadCertificateUntrusted"
    [rejected] = (files / "rejected").iterdir()
    rejected.rename(files / "trusted" / rejected.name)
    await secure(usual)


async def dial(copy):
    url = urlsplit(NODES[copy]["opcua"])
    return await asyncio.open_connection(url.hostname, url.port)


async def error_for(data):
    reader, writer = await dial("a")
    writer.write(data)
    kind, _, code = struct.unpack("<4sII", await reader.readexactly(12))
    assert kind == b"ERRF"
    return ua.StatusCode(code).name


async def bad_input():
    session = await connected("a")
    await point(session).write_value(5.0)
    for name, value, wanted in [
        ("R01-NOTHING", 1.0, "BadNodeIdUnknown"),
        (SENSOR, 1.0, "BadNotWritable"),
        (f"{RECIPE}/EURange", 1.0, "BadNotWritable"),
        (RECIPE, 100.5, "BadOutOfRange"),
        (RECIPE, float("nan"), "BadOutOfRange"),
        (RECIPE, "6", "BadTypeMismatch"),
        (RECIPE, True, "BadTypeMismatch"),
        (RECIPE, [6.0], "BadTypeMismatch"),
        (RECIPE, None, "BadTypeMismatch"),
    ]:
        assert await outcome(point(session, name).write_value(value)) == wanted, (name, value)
    too_many = session.write_values([point(session)] * 5001, [6.0] * 5001)
    assert await outcome(too_many) == "BadTooManyOperations"
    assert await status(point(session, "/R99")) == "BadNodeIdUnknown"
    assert await error_for(b"GET / HTTP/1.1\r\n\r\n") == "BadTcpMessageTypeInvalid"
    assert await error_for(b"HELF\xff\xff\xff\x7f") == "BadTcpMessageTooLarge"
    assert await error_for(b"MSGC\x10\0\0\0" + bytes(8)) == "BadRequestTooLarge"
    assert plant.value("a") == 5.0


async def mangle(copy, token, rng, until, sent):
    """Sends requests with a few bytes changed behind their headers, until the server hangs up.

    Each is counted in `sent`, under its token.
    """
    async with client(copy, token) as session:
        subscription = await session.create_subscription(100, Screen())
        transport = session.uaclient.protocol.transport
        write, sensor = transport.write, point(session, SENSOR)

        def mangled(data):
            data = bytearray(data)
            for _ in range(rng.randint(1, 3)):
                at = rng.randrange(min(HEADERS, len(data) - 1), len(data))
                data[at] = rng.choice([0, 1, 127, 255, rng.randrange(256)])
            write(data)
            sent[token] += 1

        transport.write = mangled
        requests = [
            sensor.read_value,
            sensor.get_children,
            session.nodes.server.get_children,
            lambda: sensor.write_value(1.0),
            lambda: session.nodes.root.get_child(["0:Objects", "2:line-01"]),
            lambda: session.create_subscription(100, Screen()),
            lambda: subscription.subscribe_data_change(sensor),
            lambda: subscription.deadband_monitor(sensor, 1, 2),
            lambda: subscription.subscribe_data_change(session.get_node(2258)),
        ]
        try:
            while not transport.is_closing() and time.monotonic() < until:
                with contextlib.suppress(ua.UaError):
                    await asyncio.wait_for(rng.choice(requests)(), 1)
        finally:
            transport.write = write


async def flood():
    """Strangers hold a thousand connections and send noise, while users read all and send nonsense."""
    copy, rng = plant.holder(), random.Random(1)
    session = await connected(copy)
    names = [entry["name"] for entry in plant.http(copy, "/v1/catalog")["points"]]
    nodes, held = [point(session, name) for name in names[:2000]], []

    async def idle():
        held.append(await dial(copy))
        del held[:-900]

    async def noise():
        _, writer = await dial(copy)
        with contextlib.closing(writer):
            writer.write(b"HELF" + struct.pack("<I", 4000) + rng.randbytes(60_000))
            await writer.drain()

    async def repeat(attack):
        while time.monotonic() < until:
            with contextlib.suppress(Exception):
                await asyncio.wait_for(attack(), 2)

    attacks = [idle, noise, lambda: session.read_values(nodes)] * 4
    sent = collections.Counter()
    attacks += [lambda token=token: mangle(copy, token, rng, until, sent) for token in (TOKEN, None)] * 2
    writes, writer = 0, Writer(session, copy)
    # On a busy host, this program needs more than one round to send all that.
    for _ in range(6):
        until = time.monotonic() + 10
        flooding = asyncio.gather(*map(repeat, attacks))
        while not flooding.done():
            writes += 1
            await writer.write(writes % 100)
        if len(held) > 128 and sent[TOKEN] and sent[None]:
            break
    assert len(held) > 128, "there was no flood"
    assert sent[TOKEN] and sent[None], "a user or a stranger sent no mangled request"
    assert await point(await connected(copy)).read_value() == writes % 100


if __name__ == "__main__":
    plant.tell(globals())
