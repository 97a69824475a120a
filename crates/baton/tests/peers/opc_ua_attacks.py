"""Stories of people who want the OPC UA adapter to fail, told beside a client that must not notice."""

import asyncio
import contextlib
import hashlib
import socket
import struct
import time
from datetime import datetime, timedelta, timezone
from pathlib import Path

from asyncua import ua
from asyncua.crypto.security_policies import SecurityPolicyBasic256Sha256, SignerSha256
from asyncua.ua.ua_binary import struct_from_binary, struct_to_binary
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import padding, rsa

import plant
from opc_ua import BROKEN, Screen, Writer, client, connected, dial, outcome, point, secure_client
from plant import RECIPE, eventually, order

POLICIES = b"http://opcfoundation.org/UA/SecurityPolicy#"
# For each way in which a variant can hold another: its bytes before, at each level, and after.
NESTINGS = {
    "diagnostic info": (b"\x19", b"\x40", b"\0"),
    "data value": (b"", b"\x17\x01", b"\0"),
    "variant": (b"", b"\x18", b"\0"),
    "array of data values": (b"", b"\x97\x01\0\0\0\x01", b"\0"),
    "extension object": (b"", b"\x16\x01\0\x55\x02\x01\x01\0\0\0", b"\0"),
}
# A client that waits this long for a write takes the server for dead. Most wait for five seconds.
CLIENTS_PATIENCE = 4


def numbers(*values):
    return struct.pack(f"<{len(values)}i", *values)


def string(data):
    return numbers(len(data)) + data


def chunk(kind, body):
    return kind + numbers(8 + len(body)) + body


HELLO = chunk(b"HELF", numbers(0, 65535, 65535, 0, 0, -1))


def opening(policy, rest, certificate=b""):
    thumbprint = hashlib.sha1(certificate).digest() if certificate else b""
    return chunk(b"OPNF", numbers(0) + string(POLICIES + policy) + string(certificate) + string(thumbprint) + rest)


def write_of(variant):
    """A request to write one value, which is these bytes."""
    request = ua.WriteRequest()
    request.Parameters.NodesToWrite = [ua.WriteValue(ua.NodeId(RECIPE, 2), 13)]
    body = struct_to_binary(request)
    return body[: body.index(RECIPE.encode()) + len(RECIPE)] + numbers(13, -1) + b"\x01" + variant


def nested(way, size):
    before, level, after = NESTINGS[way]
    return before + level * (size // len(level)) + after


def server_certificate():
    return x509.load_pem_x509_certificate((plant.adapter_dir("a", "opcua") / "certificate.pem").read_bytes())


async def refusal_of(data):
    """The name of the error with which the adapter answers this, after a Hello."""
    reader, writer = await dial("a")
    with contextlib.closing(writer):
        writer.write(HELLO + data)
        assert (await reader.readexactly(28)).startswith(b"ACKF")
        kind, _, code = struct.unpack("<4sII", await reader.readexactly(12))
        assert kind == b"ERRF"
        return ua.StatusCode(code).name


async def beside_a_client(attack):
    """Repeats an attack for six seconds, while an encrypted client writes, subscribes and renews."""
    session = await secure_client(SecurityPolicyBasic256Sha256)
    session.secure_channel_timeout = 4000
    await session.connect()
    screen = await Screen().watch(session, [point(session)])

    async def keep_attacking():
        until = time.monotonic() + 6
        while time.monotonic() < until:
            await attack()

    writer = Writer(session, "a")
    attacking, value = asyncio.create_task(keep_attacking()), 0
    while not attacking.done():
        value = (value + 1) % 100
        await asyncio.wait_for(writer.write(value), CLIENTS_PATIENCE)
        await asyncio.sleep(0.05)
    await attacking
    await screen.shows(RECIPE, value)
    assert await point(await connected("a")).read_value() == value
    assert plant.http("a", "/v1/status")["adapters"][0]["starts"] == 1


async def nesting():
    async def attack():
        for way in NESTINGS:
            request = opening(b"None", numbers(1, 1) + write_of(nested(way, 65_000)))
            assert await refusal_of(request) == "BadDecodingError", way
            assert await refusal_of(opening(b"None", numbers(1, 1) + write_of(nested(way, 1)))) == "BadServiceUnsupported"

    await beside_a_client(attack)


async def nesting_with_a_token():
    """Whoever has signed in may send megabytes, and encrypts them so that no relay could look inside."""

    session = await secure_client(SecurityPolicyBasic256Sha256)
    await session.connect()
    protocol = session.uaclient.protocol

    async def attack():
        for way in NESTINGS:
            protocol._request_id += 1
            answer = protocol._callbackmap[protocol._request_id] = asyncio.Future()
            request = write_of(nested(way, 1 << 20))
            protocol.transport.write(protocol._connection.message_to_binary(request, request_id=protocol._request_id))
            assert struct_from_binary(ua.ServiceFault, await answer).ResponseHeader.ServiceResult.name == "BadDecodingError"

    await beside_a_client(attack)


async def short_blocks():
    certificate = server_certificate().public_bytes(serialization.Encoding.DER)

    async def attack():
        for size in (0, 1, 16, 255, 256, 257, 511):
            request = opening(b"Basic256Sha256", b"\1" * size, certificate)
            assert await refusal_of(request) == "BadSecurityChecksFailed", size

    await beside_a_client(attack)


async def rsa_work():
    """A hundred connections at a time, each with sound blocks: as many as fit, or as the adapter will try."""
    certificate = server_certificate()
    block = certificate.public_key().encrypt(bytes(200), padding.OAEP(padding.MGF1(hashes.SHA1()), hashes.SHA1(), None))
    der = certificate.public_bytes(serialization.Encoding.DER)

    async def attack():
        requests = [opening(b"Basic256Sha256", block * count, der) for count in (240, 5) * 50]
        assert set(await asyncio.gather(*map(refusal_of, requests))) == {"BadSecurityChecksFailed"}

    await beside_a_client(attack)


async def decoding_work():
    """A hundred strangers each keep sending the request that takes longest to decode."""
    request = write_of(b"\x97" + numbers(65_000) + bytes(65_000))
    plain = ua.OpenSecureChannelRequest()
    plain.Parameters.SecurityMode = ua.MessageSecurityMode.None_

    async def stranger():
        reader, writer = await dial("a")

        async def answer():
            header = await reader.readexactly(8)
            return header + await reader.readexactly(int.from_bytes(header[4:], "little") - 8)

        with contextlib.closing(writer):
            writer.write(HELLO + opening(b"None", numbers(0, 0) + struct_to_binary(plain)))
            await answer()
            channel = (await answer())[8:12]
            for sequence in range(1, 21):
                writer.write(chunk(b"MSGF", channel + numbers(1, sequence, sequence) + request))
            for _ in range(20):
                assert (await answer()).startswith(b"MSGF")

    await beside_a_client(lambda: asyncio.gather(*(stranger() for _ in range(100))))


async def chained_filter():
    """Each element of an event filter may name the next, and the library follows them by recursion."""
    session = await connected("a")
    subscription = await session.create_subscription(100, Screen())
    negations = [ua.ContentFilterElement(ua.FilterOperator.Not, [ua.ElementOperand(at + 1)]) for at in range(65_000)]
    last = ua.ContentFilterElement(ua.FilterOperator.Not, [ua.LiteralOperand(ua.Variant(True))])
    parameters = ua.MonitoringParameters(1, 0.0, ua.EventFilter([], ua.ContentFilter([*negations, last])), 1, True)
    item = ua.MonitoredItemCreateRequest(ua.ReadValueId(ua.NodeId(2253), 12), ua.MonitoringMode.Reporting, parameters)
    request = ua.CreateMonitoredItemsParameters(subscription.subscription_id, ua.TimestampsToReturn.Both, [item])
    assert await outcome(session.uaclient.create_monitored_items(request)) == "BadNotSupported"
    await point(session).write_value(1.0)


async def borrowed_certificate():
    """A certificate is public, so naming one that the adapter trusts must be of no use without its key."""
    session = await secure_client(SecurityPolicyBasic256Sha256)
    await session.connect()
    thief = await secure_client(SecurityPolicyBasic256Sha256)
    thief.security_policy.asymmetric_cryptography.Signer = SignerSha256(rsa.generate_private_key(65537, 2048))
    assert await outcome(thief.connect()) == "BadSecurityChecksFailed"

    # Nor can a session be moved to a channel that is not its application's.
    plain = await connected("a")
    plain.uaclient.protocol.authentication_token = session.uaclient.protocol.authentication_token
    assert await outcome(plain.activate_session("anyone", plant.TOKEN)) == "BadSecurityChecksFailed"
    assert await outcome(point(plain).read_value()) == "BadSecureChannelIdInvalid"

    # And each activation needs a signature of the latest nonce.
    session._server_nonce = bytes(32)
    assert await outcome(session.activate_session("anyone", plant.TOKEN)) == "BadApplicationSignatureInvalid"


async def look_alike():
    """A stranger puts a real client's thumbprint, which is public, in the name of its own certificate."""
    plant.reconfigure("[opcua]", '[opcua]\nclient_certificates = "trusted"')
    files = plant.adapter_dir("a", "opcua")

    def make(stem, common_name):
        key, now = rsa.generate_private_key(65537, 2048), datetime.now(timezone.utc)
        name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, common_name)])
        unsigned = x509.CertificateBuilder(name, name, key.public_key(), 1, now - timedelta(1), now + timedelta(1))
        certificate = unsigned.sign(key, hashes.SHA256())
        Path(f"{stem}.der").write_bytes(certificate.public_bytes(serialization.Encoding.DER))
        form = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        Path(f"{stem}.pem").write_bytes(key.private_bytes(*form))
        return certificate.fingerprint(hashes.SHA1()).hex()

    async def verdict_on(stem):
        session = client("a")
        await session.set_security(SecurityPolicyBasic256Sha256, f"{stem}.der", f"{stem}.pem", None, files / "certificate.pem")
        return await outcome(session.connect())

    async def refuses(stem):
        with contextlib.suppress(*BROKEN):
            return await verdict_on(stem) == "BadCertificateUntrusted"

    thumbprint = make("real", "scada")
    other = make("stranger", f"scada [{thumbprint}].der")
    # As an earlier release filed it.
    (files / f"rejected/scada [{thumbprint}].der [{other}].der").write_bytes(Path("stranger.der").read_bytes())
    order("restart", "a.opcua")
    await eventually(lambda: refuses("real"))
    assert await refuses("stranger")
    for path in files.glob(f"rejected/*{thumbprint}*"):
        path.rename(files / "trusted" / f"scada [{thumbprint}].der")
    assert [path.name for path in files.glob("rejected/*")] == [f"{other}.der"]
    assert await verdict_on("real") == "Good" and await refuses("stranger")


async def tampering():
    """Whoever is on the path changes a bit of a sound request, repeats it, or asks to go on in the clear."""
    renewal = ua.OpenSecureChannelRequest()
    renewal.Parameters.RequestType = ua.SecurityTokenRequestType.Renew
    renewal.Parameters.SecurityMode = ua.MessageSecurityMode.None_

    def flip(at):
        return lambda sound: sound[:at] + bytes([sound[at] ^ 1]) + sound[at:][1:]

    def downgrade(sound):
        plain = opening(b"None", numbers(sequence, 99) + struct_to_binary(renewal))
        return plain[:8] + sound[8:12] + plain[12:]

    for refusal, tamper in [
        ("BadTcpSecureChannelUnknown", flip(9)),
        ("BadSecureChannelTokenUnknown", flip(13)),
        *(("BadSecurityChecksFailed", flip(at)) for at in (16, 40, -49, -33, -1)),
        ("BadSecurityChecksFailed", lambda sound: chunk(b"MSGF", sound[8:-16])),
        ("BadSecurityChecksFailed", lambda sound: b"MSGC" + sound[4:]),
        ("BadSecurityChecksFailed", downgrade),
        ("BadSequenceNumberInvalid", lambda sound: sound * 2),
    ]:
        session = await secure_client(SecurityPolicyBasic256Sha256)
        await session.connect()
        protocol = session.uaclient.protocol
        sound = protocol._connection.message_to_binary(struct_to_binary(ua.GetEndpointsRequest()), request_id=99)
        sequence = protocol._connection._sequence_number
        assert await last_words(protocol, tamper(sound)) == refusal, refusal


async def hoarding():
    """A user leaves requests unfinished on many connections: together, more than the adapter's memory."""
    bystander = await connected("a")
    for _ in range(60):
        session = await connected("a")
        protocol = session.uaclient.protocol
        chunks = protocol._connection.message_to_binary(bytes(15 << 20), request_id=99)
        protocol.transport.write(chunks[:-1])
        while protocol.transport and protocol.transport.get_write_buffer_size():
            await asyncio.sleep(0.01)
    await asyncio.sleep(2)
    await point(bystander).write_value(1.0)
    assert plant.http("a", "/v1/status")["adapters"][0]["starts"] == 1


async def last_words(protocol, data):
    """Sends bytes on a client's connection, and gives the name of the error with which it is closed."""
    heard = bytearray()
    protocol.data_received = heard.extend
    protocol.transport.write(data)
    async with asyncio.timeout(CLIENTS_PATIENCE):
        while b"ERRF" not in heard:
            await asyncio.sleep(0.01)
    return ua.StatusCode(struct.unpack_from("<I", heard, heard.index(b"ERRF") + 8)[0]).name


async def back_way():
    """The library listens on loopback, where the host's other users could try it unguarded."""
    await connected("a")
    directory = str(plant.adapter_dir("a", "opcua").resolve()).encode()
    adapter = next(path.parent for path in Path("/proc").glob("[0-9]*/cmdline") if directory in read_or_nothing(path))
    sockets = {str(link.readlink()) for link in (adapter / "fd").iterdir() if link.exists()}
    rows = [row.split() for row in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    listening = [row[1] for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in sockets]
    [port] = [int(address[9:], 16) for address in listening if address.startswith("0100007F")]
    with socket.create_connection(("127.0.0.1", port)) as inside:
        inside.sendall(chunk(b"HELF", numbers(0, 65535, 65535, 0, 0) + string(f"opc.tcp://127.0.0.1:{port}/".encode())))
        assert inside.recv(4) == b"ERRF"


def read_or_nothing(path):
    try:
        return path.read_bytes()
    except OSError:
        return b""


plant.tell(globals())
