"""Stories of a client that sends writes without waiting for their answers."""

import asyncio

import plant
from opc_ua import connected, outcome, point
from plant import RECIPE, order

# A busy machine may refuse some writes as too old.
ATTEMPTS = 30
# The last is RECIPE.
LARGE = [f"R{unit:02}-RCP{number:03}" for unit in range(10, 0, -1) for number in range(120, 0, -1)]


async def send(session, names, value):
    """Returns once the request has left, with the task that gets its answer."""
    protocol = session.uaclient.protocol
    before = protocol._request_id
    task = asyncio.create_task(outcome(session.write_values([point(session, it) for it in names], [value] * len(names))))
    while protocol._request_id == before:
        await asyncio.sleep(0)
    return task


async def behind_a_large_write():
    session, both_saved = await connected("a"), 0
    for _ in range(ATTEMPTS):
        sent = [await send(session, LARGE, 70.0), await send(session, [RECIPE], 0.0)]
        first, second = await asyncio.gather(*sent)
        assert second != "Good" or plant.value("a") == 0.0, f"the first write came last, and is {first}"
        both_saved += first == second == "Good"
        if both_saved == 15:
            return
    assert both_saved, "no two writes were saved"


async def at_a_frozen_copy():
    """They stop waiting for one another, and the copy finds them all at once."""
    frozen = plant.others(plant.holder())[0]
    session, last_saved = await connected(frozen), 0
    for _ in range(ATTEMPTS):
        await plant.eventually(lambda: is_saved(session))
        order("pause", frozen)
        sent = [await send(session, names, value) for names, value in [(LARGE, 70.0), ([RECIPE], 30.0), ([RECIPE], 0.0)]]
        await asyncio.sleep(0.4)
        order("resume", frozen)
        results = await asyncio.gather(*sent)
        if results[-1] == "Good":
            assert plant.value(frozen) == 0.0, f"an earlier write came last: {results}"
            last_saved += 1
        if last_saved == 3:
            return
    assert last_saved, "the last write was never saved"


async def is_saved(session):
    return await outcome(point(session).write_value(50.0)) == "Good"


plant.tell(globals())
