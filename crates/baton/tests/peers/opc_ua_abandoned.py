"""Stories of a hot-redundant SCADA client, which gives a write up without hanging up."""

import asyncio
import socket
import struct

from asyncua import ua

import plant
from opc_ua import BROKEN, SERVICE_LEVEL, connected, outcome, point, shows
from plant import order

# A little over the second for which a client is taken to wait.
PATIENCE = 1.2


async def fail_over(first, other, release, meanwhile=None):
    """Writes 11 at a server that is held up, and 22 at another. Only then is the first released."""
    second = await connected(other)
    old = asyncio.create_task(outcome(point(first).write_value(11.0)))
    await asyncio.sleep(PATIENCE)
    await point(second).write_value(22.0)
    if meanwhile:
        await meanwhile()
    release()
    # A server that has been frozen for two seconds hangs up instead.
    [result] = await asyncio.gather(old, return_exceptions=True)
    assert result == "BadOutOfService" or isinstance(result, BROKEN), result
    assert plant.value(other) == 22.0


async def saves_another(session):
    """One copy's writes are saved in order, so no earlier one can follow this."""

    async def does():
        return await outcome(point(session, "R01-RCP002").write_value(1.0)) == "Good"

    await plant.eventually(does)


async def frozen_adapter():
    first, reads = await connected("a"), []

    async def keep_alive():
        reads.append(asyncio.create_task(first.get_node(SERVICE_LEVEL).read_value()))
        await asyncio.sleep(0.05)

    order("pause", "a.opcua")
    await fail_over(first, "b", lambda: order("resume", "a.opcua"), keep_alive)


async def hung_up():
    """At once, with other requests behind the write, and at a server that wakes within the second."""
    second = await connected("b")
    for _ in range(5):
        first = await connected("a")
        order("pause", "a.opcua")
        requests = [point(first).write_value(11.0), *(first.create_subscription(100, None) for _ in range(100))]
        sent = asyncio.gather(*requests, return_exceptions=True)
        await asyncio.sleep(0.1)
        first.uaclient.protocol.transport.write_eof()
        await point(second).write_value(22.0)
        order("resume", "a.opcua")
        await sent
        await saves_another(await connected("a"))
        assert plant.value("a") == 22.0


async def frozen_copy():
    frozen, other = plant.others(plant.holder())
    first = await connected(frozen)
    order("pause", frozen)
    await shows(first.get_node(SERVICE_LEVEL), 1)
    await fail_over(first, other, lambda: order("resume", frozen))


def cut(session):
    """As when a link is cut. Gives the way to heal it, whereupon TCP delivers all that was sent meanwhile."""
    transport, held = session.uaclient.protocol.transport, []
    write, transport.write = transport.write, held.append

    def heal():
        transport.write = write
        write(b"".join(held))

    return heal


async def held_on_its_way():
    first = await connected("a")
    await fail_over(first, "b", cut(first))
    await point(first).write_value(33.0)


async def given_up_at_once():
    """Its requests say that it waits longer. It tries again if this host is too slow to fail over in a second."""
    first, second = await connected("a"), await connected("b")
    for _ in range(20):
        heal = cut(first)
        old = asyncio.create_task(outcome(point(first).write_value(11.0)))
        await asyncio.sleep(0.1)
        await point(second).write_value(22.0)
        heal()
        if await old == "Good":
            return


async def given_up_at_once_while_frozen():
    frozen, other = plant.others(plant.holder())
    first, second = await connected(frozen), await connected(other)
    for newer, process in [(22.0, f"{frozen}.opcua"), (33.0, frozen)]:
        order("pause", process)
        old = asyncio.create_task(outcome(point(first).write_value(11.0)))
        await asyncio.sleep(0.2)
        await point(second).write_value(newer)
        order("resume", process)
        await asyncio.gather(old, return_exceptions=True)
        first = await connected(frozen)
        await saves_another(first)
        assert plant.value(frozen) == newer


def leave_out_timestamps(session):
    """The standard lets a client do so."""
    protocol = session.uaclient.protocol
    fill_in = protocol._setup_request_header

    def without_a_time(header, *more, **named):
        fill_in(header, *more, **named)
        header.Timestamp = ua.FILETIME_EPOCH_AS_UTC_DATETIME

    protocol._setup_request_header = without_a_time


def lose_packets(transport, are_lost):
    """The server's kernel drops packets that bear a signature (RFC 2385) which it does not expect."""
    tcp_md5sig, peer = 14, socket.inet_aton(transport.get_extra_info("peername")[0])
    signature = struct.pack("H2x4s120x2xH4x80s", socket.AF_INET, peer, are_lost, b"x")
    transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, tcp_md5sig, signature)


async def undated_and_hung_up():
    """Once TCP has timed out, the end of the stream follows only when the write has been acknowledged."""
    first, second = await connected("a"), await connected("b")
    leave_out_timestamps(first)
    transport = first.uaclient.protocol.transport
    lose_packets(transport, True)
    old = asyncio.gather(point(first).write_value(11.0), return_exceptions=True)
    await asyncio.sleep(0.7)
    transport.write_eof()
    await point(second).write_value(22.0)
    lose_packets(transport, False)
    await old
    await saves_another(await connected("a"))
    assert plant.value("a") == 22.0


async def undated():
    first, second = await connected("a"), await connected("b")
    leave_out_timestamps(first)
    for _ in range(20):
        heal = cut(first)
        old = asyncio.create_task(outcome(point(first).write_value(11.0)))
        await asyncio.sleep(0.1)
        await point(second).write_value(22.0)
        await asyncio.sleep(0.3)
        heal()
        if await old == "Good":
            return


async def copy_without_a_majority():
    """The copy has the write in time, and hears from a majority again only when the client has given up."""
    session, before = await connected("c"), plant.value("c")
    order("pause", "a", "b")
    old = asyncio.create_task(outcome(point(session).write_value(11.0)))
    await asyncio.sleep(PATIENCE)
    order("resume", "a", "b")
    assert await old in ("BadTimeout", "BadOutOfService")
    await saves_another(session)
    assert plant.value("c") == before != 11.0


plant.tell(globals())
