"""Stories of a viewer or an anonymous client who asks for all that it can, beside an operator who must not notice."""

import asyncio
import struct
import time
from pathlib import Path

from asyncua import ua
from asyncua.ua.ua_binary import struct_from_binary, struct_to_binary

import plant
from opc_ua import Screen, Writer, connected, outcome, point
from opc_ua_subscriptions import DISABLED, REPORTING, Bare, Display, request_of, value_of
from plant import RECIPE, eventually

NAMESPACES, BINARY_SCHEMA, PROPERTY_TYPE = 2255, 7617, 68


async def sign_in(role):
    return await signed_in_with(plant.baton(f"token add {role} --role {role}"))


async def signed_in_with(token):
    async def is_taken():
        return await outcome(connected("a", token)) == "Good"

    await eventually(is_taken)
    return await connected("a", token)


async def is_served(operator):
    screen = await Screen().watch(operator, [point(operator)])
    await point(operator).write_value(42.0)
    await screen.shows(RECIPE, 42.0)
    assert plant.http("a", "/v1/status")["adapters"][0]["starts"] == 1


def repeating(session, request, last, count):
    """Encodes a request that ends in a list of `last` alone, as if the list had it so many times."""
    request.RequestHeader.AuthenticationToken = session.secret
    one = struct_to_binary(last)
    return struct_to_binary(request).removesuffix(struct.pack("<i", 1) + one) + struct.pack("<i", count) + one * count


def send(session, body):
    protocol = session.protocol
    protocol._request_id += 1
    answer = protocol._callbackmap[protocol._request_id] = asyncio.Future()
    protocol.transport.write(protocol._connection.message_to_binary(body, request_id=protocol._request_id))
    return answer


async def takes_items_until_refused(session, node, at_once, rounds):
    item = ua.MonitoredItemCreateRequest(value_of(node), REPORTING, Display.wishes(0))
    for _ in range(rounds):
        request = request_of(ua.CreateMonitoredItemsRequest, SubscriptionId=await session.subscribe(), ItemsToCreate=[item])
        await send(session, repeating(session, request, item, at_once))
        answer = await send(session, repeating(session, request, item, 1))
        if struct_from_binary(ua.CreateMonitoredItemsResponse, answer).Results[0].StatusCode.name == "BadTooManyMonitoredItems":
            return
    raise AssertionError("it was never refused")


async def reads():
    """Thousands at a time, without waiting for their answers."""
    viewer, operator = Bare(await sign_in("viewer")), await sign_in("operator")
    read = repeating(viewer, request_of(ua.ReadRequest, NodesToRead=[value_of(RECIPE)]), value_of(RECIPE), 1)
    for value in range(10):
        for _ in range(1000):
            send(viewer, read)
        await asyncio.sleep(0.1)
        await point(operator).write_value(value)
    await is_served(operator)


async def own_reads():
    """A write passes the reads before it on its own connection. Those are answered in their turn, or refused."""
    session = Bare(await sign_in("operator"))
    writer = Writer(session.client, "a")

    def read(node, count):
        return repeating(session, request_of(ua.ReadRequest, NodesToRead=[value_of(node)]), value_of(node), count)

    costly, large = read(BINARY_SCHEMA, 2), read(RECIPE, 60_000)
    waiting = [send(session, costly) for _ in range(1000)]
    await writer.write(1.0)
    assert not waiting[-1].done(), "the write has waited for the reads"
    surplus = [send(session, large) for _ in range(12)]
    refusal = await asyncio.wait_for(surplus[-1], plant.PATIENCE)
    assert struct_from_binary(ua.ServiceFault, refusal).ResponseHeader.ServiceResult.name == "BadServerTooBusy"
    await writer.write(2.0)
    assert not waiting[-1].done(), "the write has waited for the reads"
    following = next(it for it in waiting if not it.done())
    await asyncio.wait_for(following, plant.PATIENCE)


async def untaken_answers():
    """Its client is slow to take answers, which soon fill the buffers between the two."""
    session = Bare(await sign_in("operator"))
    read = repeating(session, request_of(ua.ReadRequest, NodesToRead=[value_of(BINARY_SCHEMA)]), value_of(BINARY_SCHEMA), 30)
    session.protocol.transport.pause_reading()
    writes = []
    for value in range(1, 8):
        send(session, read)
        await asyncio.sleep(1)
        writes.append(asyncio.create_task(point(session.client).write_value(float(value))))
        until = time.monotonic() + 3
        while plant.value("a") != value:
            assert time.monotonic() < until, "the write waits behind an answer"
            await asyncio.sleep(0.05)


async def items():
    viewer, operator = Bare(await sign_in("viewer")), await sign_in("operator")
    await takes_items_until_refused(viewer, RECIPE, at_once=50_000, rounds=10)
    await is_served(operator)


async def items_of_many():
    """Without a limit on their sum, these come to more than the server's memory."""
    item = ua.MonitoredItemCreateRequest(value_of(RECIPE), REPORTING, Display.wishes(0))
    for token in Path("tokens").read_text().split():
        viewer = Bare(await signed_in_with(token))
        request = request_of(ua.CreateMonitoredItemsRequest, SubscriptionId=await viewer.subscribe(), ItemsToCreate=[item])
        answer = await send(viewer, repeating(viewer, request, item, 65_000))
    results = struct_from_binary(ua.CreateMonitoredItemsResponse, answer).Results
    assert [results[at].StatusCode.name for at in (0, -1)] == ["Good", "BadTooManyMonitoredItems"]
    await is_served(await sign_in("operator"))


async def viewers_and_an_operator():
    viewers = [Bare(await signed_in_with(token)) for token in Path("tokens").read_text().split()]
    return viewers, Bare(await sign_in("operator"))


async def items_taken_back():
    """The greediest loses its newest subscription, and is told."""
    viewers, operator = await viewers_and_an_operator()
    item = ua.MonitoredItemCreateRequest(value_of(RECIPE), DISABLED, Display.wishes(0))

    async def last_of(session, count):
        request = request_of(ua.CreateMonitoredItemsRequest, SubscriptionId=await session.subscribe(), ItemsToCreate=[item])
        answer = await send(session, repeating(session, request, item, count))
        return request.Parameters.SubscriptionId, last_result(answer)

    made = [await last_of(viewers[at], 65_000) for at in (0, 0, 0, 0, 1, 2, 3)]
    made.append(await last_of(viewers[4], 50_000))
    assert all(status == "Good" for _, status in made), made
    assert (await last_of(operator, 12_000))[1] == "Good", "the operator has no room for its line"
    notice = (await viewers[0].call(ua.PublishRequest)).Parameters
    assert notice.SubscriptionId == made[3][0]
    assert notice.NotificationMessage.NotificationData[0].Status.name == "BadTooManyMonitoredItems"
    await is_served(operator.client)


def last_result(answer):
    """The last item's status, without decoding the tens of thousands before it."""
    size, after = len(struct_to_binary(ua.MonitoredItemCreateResult())), len(struct.pack("<i", -1))
    return ua.StatusCode(*struct.unpack("<I", bytes(answer)[-size - after :][:4])).name


async def references_taken_back():
    """The greediest loses its session."""
    viewers, operator = await viewers_and_an_operator()
    for viewer in viewers:
        for count in (10, 1):
            while await browse(viewer, count) == "Good":
                pass
    assert await browse(operator, 10) == "Good", "the operator cannot browse"
    assert await browse(viewers[0], 1) == "BadSessionIdInvalid"


async def uploads_taken_back():
    """The viewers begin requests and never end them."""
    viewers, operator = await viewers_and_an_operator()
    for viewer, mib in zip(viewers, (15, 15, 15, 3.9)):
        chunks = viewer.protocol._connection.message_to_binary(bytes(int(mib * 2**20)), request_id=1000)
        viewer.protocol.transport.write(chunks[:-1])
        while viewer.protocol.transport.get_write_buffer_size():
            await asyncio.sleep(0.05)
    await asyncio.sleep(1)
    read = request_of(ua.ReadRequest, NodesToRead=[value_of(RECIPE)])
    answer = await asyncio.wait_for(send(operator, repeating(operator, read, value_of(RECIPE), 60_000)), plant.PATIENCE)
    assert len(answer) > 60_000, "the operator's read was refused"


def browse(session, count):
    """Each of them has the server keep some two thousand references."""
    inverse = ua.BrowseDescription(ua.NodeId(PROPERTY_TYPE), ua.BrowseDirection.Inverse)
    return outcome(session.call(ua.BrowseRequest, RequestedMaxReferencesPerNode=1, NodesToBrowse=[inverse] * count))


async def anonymous_items():
    anonymous, operator = Bare(await connected("a", token=None)), await sign_in("operator")
    await takes_items_until_refused(anonymous, NAMESPACES, at_once=1000, rounds=20)
    await is_served(operator)


async def sessions():
    viewer, operator = Bare(await sign_in("viewer")), await sign_in("operator")
    for _ in range(42):
        await asyncio.gather(*(outcome(Bare(viewer.client, ua.NodeId()).create_another()) for _ in range(100)))
    await is_served(operator)
    await is_served(await connected("a"))


async def browse_paths():
    viewer, operator = Bare(await sign_in("viewer")), await sign_in("operator")

    def translate(start, steps, count=1):
        path = ua.BrowsePath(start, ua.RelativePath(steps))
        return viewer.call(ua.TranslateBrowsePathsToNodeIdsRequest, BrowsePaths=[path] * count)

    def step(name, is_inverse=False):
        return ua.RelativePathElement(ua.NodeId(), is_inverse, True, name)

    there_and_back = [step(ua.QualifiedName(RECIPE, 2)), step(ua.QualifiedName("R01", 2), is_inverse=True)]
    folder = ua.NodeId("/R01", 2)
    [found] = (await translate(folder, there_and_back)).Results[0].Targets
    assert found.TargetId.Identifier == "/R01"
    assert await outcome(translate(folder, there_and_back * 1000)) == "BadQueryTooComplex"
    to_any_name = [step(ua.QualifiedName(), is_inverse=True)]
    assert await outcome(translate(ua.NodeId(PROPERTY_TYPE), to_any_name, 200)) == "BadTooManyOperations"
    await is_served(operator)


async def large_standard_nodes():
    """A few bytes ask for a value of 100 kB, or for thousands of references that the server must then keep."""
    viewer, operator = Bare(await sign_in("viewer")), await sign_in("operator")

    def read(count):
        return outcome(viewer.call(ua.ReadRequest, NodesToRead=[value_of(BINARY_SCHEMA)] * count))

    assert await browse(viewer, 200) == await read(1000) == "BadTooManyOperations"
    assert [await browse(viewer, 10) for _ in range(20)][::19] == ["Good", "BadNoContinuationPoints"]
    await is_served(operator)


plant.tell(globals())
