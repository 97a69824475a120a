"""Stories of a client that does not wait for answers, while one of its writes is slow to reach the copy.

A busy machine may refuse any write as too old, so each story is repeated until it has been told in time.
"""

import asyncio
import contextlib
import json
from urllib.parse import urlsplit

import plant
from asyncua import ua
from asyncua.ua.ua_binary import struct_from_binary
from opc_ua import BROKEN, connected
from plant import RECIPE, eventually, order

# The link holds up a write of this point.
SLOW = "R01-RCP002"
OTHER = "R01-RCP003"
TRIP = "R01-M206.TRIP"
ATTEMPTS = 100


class Link:
    """Stands between the adapter and the copy `a`."""

    def __init__(self):
        self.is_free = asyncio.Event()
        self.held: list[bytes] = []

    async def session(self):
        file = plant.adapter_dir("a", "opcua") / "adapter.json"
        credentials = json.loads(file.read_text())
        self.copy, self.source = urlsplit(credentials["http"]), credentials["address"]
        self.server = await asyncio.start_server(self.serve, self.copy.hostname, 0)
        host, port = self.server.sockets[0].getsockname()
        file.write_text(json.dumps(credentials | {"http": f"http://{host}:{port}"}))
        await asyncio.to_thread(order, "restart", "a.opcua")

        async def connects():
            with contextlib.suppress(*BROKEN):
                return await connected("a")

        return await eventually(connects)

    async def serve(self, requests, to_adapter):
        answers, to_copy = await asyncio.open_connection(self.copy.hostname, self.copy.port, local_addr=(self.source, 0))
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.gather(self.pipe(requests, to_copy, SLOW), self.pipe(answers, to_adapter))

    async def pipe(self, reader, writer, held=None):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                if held and held.encode() in data:
                    self.held.append(data)
                    await self.is_free.wait()
                writer.write(data)

    @contextlib.asynccontextmanager
    async def holding(self, session, values):
        """Sends a write, which reaches the copy only at the end."""
        self.is_free.clear()
        held = send(session, values | {SLOW: 1.0})
        yield
        self.is_free.set()
        await held


def send(session, values):
    """The request leaves at once. The task gives the names of its different results."""
    request, protocol = ua.WriteRequest(), session.uaclient.protocol
    request.Parameters.NodesToWrite = [
        ua.WriteValue(NodeId=ua.NodeId(name, 2), AttributeId=ua.AttributeIds.Value, Value=ua.DataValue(value))
        for name, value in values.items()
    ]
    answer = protocol._send_request(request, timeout=plant.PATIENCE)

    async def results():
        data = await asyncio.wait_for(answer, plant.PATIENCE)
        protocol.check_answer(data, "to a write")
        return {it.name for it in struct_from_binary(ua.WriteResponse, data).Results}

    return asyncio.create_task(results())


async def start_and_stop():
    """Leaves the point at 0, unless a start has overwritten a stop that was saved."""
    link = Link()
    session = await link.session()
    stops = 0
    for attempt in range(ATTEMPTS):
        async with link.holding(session, {RECIPE: attempt + 1.0}):
            stop = await send(session, {RECIPE: 0.0})
        stops += stop == {"Good"}
        if stop == {"Good"} and (stops == 10 or plant.value("a") == attempt + 1.0):
            return
        await asyncio.sleep(0.1)
    raise AssertionError(f"only {stops} stops were saved")


async def large_and_small():
    """Nothing is held up. The large write is merely slower."""
    session = await connected("a")
    filler = {f"R0{unit}-RCP{number:03}": 1.0 for unit in range(1, 5) for number in range(2, 102)}
    both_saved = 0
    for _ in range(10 * ATTEMPTS):
        start, stop = await asyncio.gather(send(session, filler | {RECIPE: 70.0}), send(session, {RECIPE: 0.0}))
        if stop == {"Good"}:
            assert plant.value("a") == 0.0, "the start came last"
            both_saved += start == {"Good"}
        if both_saved == 40:
            return
    raise AssertionError(f"both were saved in only {both_saved} rounds")


async def late_stop():
    link = Link()
    session = await link.session()

    async def trips():
        if await send(session, {TRIP: 0.0, OTHER: 0.0}) != {"Good"}:
            return False
        async with link.holding(session, {TRIP: 1.0, OTHER: 70.0}):
            later = await send(session, {OTHER: 5.0})
        if later != {"Good"}:
            return False
        assert plant.value("a", OTHER) == 5.0, "the earlier value came last"
        return plant.value("a", TRIP) == 1.0

    await eventually(trips)


async def passed_stop() -> None:
    link = Link()
    session = await link.session()

    async def is_passed() -> bool:
        async with link.holding(session, {TRIP: 1.0}):
            release = await send(session, {TRIP: 0.0})
        if release != {"Good"}:
            return False
        assert plant.value("a", TRIP) == 0.0, "the earlier value came last"
        return True

    for _ in range(3):
        await eventually(is_passed)


async def row_of_stops() -> None:
    link = Link()
    session = await link.session()
    count = 100

    async def all_arrive() -> bool:
        link.is_free.clear()
        link.held.clear()
        row = [send(session, {TRIP: 1.0, SLOW: float(nth)}) for nth in range(count)]
        while len(link.held) < count and not any(it.done() for it in row):
            await asyncio.sleep(0.02)
        have_arrived = len(link.held) >= count
        link.is_free.set()
        await asyncio.gather(*row)
        return have_arrived

    await eventually(all_arrive)


async def is_saved_between(first, then):
    """`first` follows a write that is held up, and `then` follows that within 150 ms."""
    link = Link()
    session = await link.session()

    async def is_saved():
        async with link.holding(session, {}):
            sent = send(session, first)
            await asyncio.wait([sent], timeout=0.15)
            results, _ = await asyncio.gather(sent, send(session, then))
        assert len(results) == 1, f"it was saved in part: {results}"
        return results == {"Good"}

    await eventually(is_saved)


async def button():
    await is_saved_between({TRIP: 1.0}, {TRIP: 0.0})


async def batch():
    await is_saved_between({RECIPE: 0.0, OTHER: 70.0}, {RECIPE: 1.0})


plant.tell(globals())
