"""Stories of OPC UA clients that go by the standard, or give doubtful values."""

import datetime

import plant
from asyncua import ua
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from opc_ua import client, connected, name_of, point
from plant import COPIES, NODES, RECIPE, eventually, order

COMMAND = "R01-M206.CMD"


async def results(session, *writes):
    """A fault of the whole service raises an error."""
    request = ua.WriteParameters()
    for name, value in writes:
        node, data = point(session, name).nodeid, ua.DataValue(ua.Variant(value))
        request.NodesToWrite.append(ua.WriteValue(NodeId=node, AttributeId=ua.AttributeIds.Value, Value=data))
    return [name_of(status) for status in await session.uaclient.write(request)]


async def doubtful_writes():
    anonymous, session = await connected("a", token=None), await connected("a")
    assert await results(anonymous, (RECIPE, 1.0), (COMMAND, 0)) == ["BadUserAccessDenied"] * 2
    assert await results(session, (COMMAND, 0)) == ["Good"]
    assert await results(session, (COMMAND, 0.5), (RECIPE, 2.0)) == ["BadOutOfRange", "Good"]
    twice = await results(session, (COMMAND, 0), (RECIPE, 3.0), (COMMAND, 1))
    assert twice == ["BadInvalidArgument", "Good", "BadInvalidArgument"]
    assert (plant.value("a", COMMAND), plant.value("a")) == (0, 3)


async def find_servers():
    found = await client("b").connect_and_find_servers()
    wanted = {f"urn:baton:line-01:{copy}": [NODES[copy]["opcua"]] for copy in COPIES}
    assert {server.ApplicationUri: server.DiscoveryUrls for server in found} == wanted


async def certificate_dates():
    path = plant.adapter_dir("a", "opcua") / "certificate.pem"
    await eventually(path.exists)
    made = x509.load_pem_x509_certificate(path.read_bytes())
    key = serialization.load_pem_private_key(path.with_name("key.pem").read_bytes(), None)
    now, day = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=1)
    for start, end, words in [
        (now + day, now + 2 * day, "is not valid until"),
        (now - day, now + datetime.timedelta(seconds=6), "expired at"),
    ]:
        dated = x509.CertificateBuilder(made.issuer, made.subject, made.public_key(), 1, start, end, list(made.extensions))
        path.write_bytes(dated.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))
        order("restart", "a.opcua")
        await eventually(lambda words=words: words in (plant.http("a", "/v1/status")["adapters"][0]["trouble"] or ""))


plant.tell(globals())
