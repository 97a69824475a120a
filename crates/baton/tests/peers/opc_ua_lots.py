"""A client starts a batch with a lot and a formula."""

import asyncio
import contextlib

import plant
from asyncua import Client, ua
from opc_ua import BROKEN, connected, name_of, point
from plant import eventually

START = "T-R.START"


async def first_session() -> Client:
    async def connects():
        with contextlib.suppress(*BROKEN):
            return await connected("a")

    return await eventually(connects)


async def start():
    session = await first_session()

    async def write(values):
        """A busy machine may refuse any write as too old, or leave it unanswered."""

        async def attempt():
            nodes = [point(session, name).nodeid for name in values]
            results = await session.uaclient.write_attributes(nodes, [ua.DataValue(ua.Variant(it)) for it in values.values()])
            names = [name_of(it) for it in results]
            return not {"BadOutOfService", "BadTimeout"} & set(names) and names

        return await eventually(attempt)

    properties = [(await it.read_browse_name()).Name for it in await point(session, START).get_properties()]
    assert properties[-2:] == ["Lot", "Formula"], properties
    assert await write({f"{START}/Lot": "alone"}) == ["BadInvalidArgument"]
    assert await write({f"{START}/Lot": 7.0, START: 1.0}) == ["BadTypeMismatch"] * 2
    assert await write({f"{START}/Formula": "B", START: 1.0}) == ["BadInvalidArgument"] * 2
    assert await write({f"{START}/Lot": "mixed", START: 1.0, "T-SP": 5.0}) == ["BadInvalidArgument"] * 2 + ["Good"]
    assert await write({f"{START}/Lot": "L 7", START: 1.0, f"{START}/Formula": "A"}) == ["Good"] * 3
    assert await write({f"{START}/Lot": "late", START: 1.0}) == ["BadInvalidState"] * 2
    await session.disconnect()


async def amount_and_start() -> None:
    session = await first_session()
    others = {f"T-N{number:03}": 1.0 for number in range(1, 151)}

    async def write(values: dict[str, float | str]) -> set[str]:
        nodes = [point(session, name).nodeid for name in values]
        results = await session.uaclient.write_attributes(nodes, [ua.DataValue(ua.Variant(it)) for it in values.values()])
        return {name_of(it) for it in results}

    async def starts() -> bool:
        number = plant.http("a", "/v1/batches")[0]["next"]
        amount = 200.0 + number
        answers = await asyncio.gather(write({"T-R.Kg": amount, **others}), write({START: float(number), f"{START}/Lot": "L"}))
        if answers != [{"Good"}, {"Good"}]:
            return False
        assert plant.http("a", f"/v1/batches/T/{number}")["batch"]["parameters"]["Kg"] == amount
        return True

    for _ in range(8):
        await eventually(starts)
    await session.disconnect()


plant.tell(globals())
