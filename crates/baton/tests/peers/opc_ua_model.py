"""Stories of what a client finds beside present values: the past, names, units and the other copies."""

import asyncio
import datetime
import time

from asyncua import ua
from asyncua.ua import ObjectIds

import plant
from opc_ua import Screen, connected, name_of, outcome, point
from plant import COPIES, RECIPE, SENSOR, eventually, order

MODE = "R01-FIC101.MODE"


def at(second):
    return datetime.datetime.fromtimestamp(second, datetime.UTC)


def details(start, end, most=0, bounds=False, modified=False):
    start, end = (ua.get_win_epoch() if second is None else at(second) for second in (start, end))
    return ua.ReadRawModifiedDetails(modified, start, end, most, bounds)


async def past(node, start, end, most=0, bounds=False):
    """Every page, as (second, value, status)."""
    values, more = [], None
    while True:
        page = await node.history_read(details(start, end, most, bounds), more)
        page.StatusCode.check()
        assert not most or len(page.HistoryData.DataValues) <= most
        values += page.HistoryData.DataValues
        if not (more := page.ContinuationPoint):
            return [(it.SourceTimestamp.timestamp(), it.Value.Value, name_of(it.StatusCode)) for it in values]


def recorded(copy, name, start, end):
    request = {"points": [name], "from_ms": start * 1000, "to_ms": end * 1000 - 1}
    return [(ms / 1000, value) for ms, value, _ in plant.http(copy, "/v1/history", request)["points"][name]]


async def refusal(node, asked, more=None):
    return name_of((await node.history_read(asked, more)).StatusCode)


async def keeps_history(session):
    sensor, capability = point(session, SENSOR), ObjectIds.HistoryServerCapabilities_AccessHistoryDataCapability
    return {
        await session.get_node(capability).read_value(),
        (await sensor.read_attribute(ua.AttributeIds.Historizing)).Value.Value,
        ua.AccessLevel.HistoryRead in await sensor.get_user_access_level(),
    }


async def history():
    old = plant.holder()
    other = plant.others(old)[0]
    session = await connected(other)
    sensor, recipe = point(session, SENSOR), point(session)
    assert await keeps_history(session) == {True}

    async def is_recorded(value):
        return value in [it[1] for it in await past(recipe, 0, None)]

    async def write(value):
        await recipe.write_value(value)
        await eventually(lambda: is_recorded(value))

    await write(10.0)
    await asyncio.sleep(2)
    start = int(time.time())
    await asyncio.sleep(1)
    await write(11.0)
    order("kill", old, f"{old}.history")
    await write(12.0)
    await asyncio.sleep(5)
    end = int(time.time())
    await write(13.0)

    whole = await past(sensor, start, end)
    assert [it[:2] for it in whole] == recorded(other, SENSOR, start, end) and len(whole) >= 5
    assert whole[-1][2] == "Good" and whole[0][0] == start
    assert await past(sensor, start, end, most=3) == whole
    assert await past(sensor, end - 1, start - 1, most=2) == whole[::-1]
    assert [it.Value.Value for it in await sensor.read_raw_history(at(start), at(end), return_bounds=False)] == [it[1] for it in whole]

    # A setpoint has its changes, and no more for being read in pages. Bounds give what was in force.
    changes = await past(recipe, start, end)
    assert [it[1] for it in changes] == [11, 12] and await past(recipe, start, end, most=1) == changes
    bounded = await past(recipe, start + 0.5, end - 1.5, most=1, bounds=True)
    assert bounded == [(start, 10, "Good"), *changes, (end - 1, 12, "Good")]
    assert await refusal(recipe, details(end - 2, end)) == "GoodNoData"

    # From 1970, and back to it.
    everything = await past(sensor, 1, end, most=4)
    assert [it[:2] for it in everything] == recorded(other, SENSOR, 1, end)
    assert await past(sensor, None, end - 1, most=4) == everything[::-1]
    assert await past(sensor, 1, 2, bounds=True) == [(1, None, "BadBoundNotFound"), (2, None, "BadBoundNotFound")]

    assert await refusal(sensor, details(None, None)) == "BadHistoryOperationInvalid"
    assert await refusal(sensor, details(start, end, modified=True)) == "BadHistoryOperationUnsupported"
    assert await refusal(sensor, details(start, end), b"made up") == "BadContinuationPointInvalid"
    assert await refusal(point(session, "R01-NONE"), details(start, end)) == "BadNodeIdUnknown"
    assert await refusal(point(await connected(other, token=None), SENSOR), details(start, end)) == "BadUserAccessDenied"

    # The copy that was lost has it all again, and says so when its history is down.
    order("restart", old)
    await eventually(lambda: plant.state(old) == "serving")
    returned = await connected(old)
    assert await refusal(point(returned, SENSOR), details(start, end)) == "BadOutOfService"
    order("restart", f"{old}.history")

    async def has_it_all():
        return await outcome(past(point(returned), start, end)) == "Good" and [it[1] for it in await past(point(returned), start, end)] == [11, 12]

    await eventually(has_it_all)


async def no_history():
    session = await connected("a")
    assert await keeps_history(session) == {False}
    assert await refusal(point(session), details(1, None)) == "BadHistoryOperationUnsupported"


async def names():
    session = await connected("a")
    mode = point(session, MODE)
    assert await mode.read_type_definition() == ua.NodeId(ObjectIds.MultiStateValueDiscreteType)
    states = {state.DisplayName.Text: state.Value for state in await (await mode.get_child("0:EnumValues")).read_value()}
    text = await mode.get_child("0:ValueAsText")
    assert states == {"manual": 0, "auto": 1} and (await text.read_value()).Text == "auto"
    screen = await Screen().watch(session, [text])
    await mode.write_value(ua.Variant(states["manual"], ua.VariantType.Int32))
    await screen.shows(f"{MODE}/ValueAsText", ua.LocalizedText("manual"))
    assert await outcome(text.write_value(ua.LocalizedText("auto"))) == "BadNotWritable"
    assert await point(session).read_type_definition() == ua.NodeId(ObjectIds.AnalogItemType)
    assert await outcome(point(session, f"{RECIPE}/EnumValues").read_value()) == "BadNodeIdUnknown"
    assert (await point(session, "R01-TAH201.ACKED").read_description()).Text == "The reactor is running away"

    unit = await (await point(session, "R01-TT201").get_child("0:EngineeringUnits")).read_value()
    assert (unit.UnitId, unit.NamespaceUri) == (4408652, "http://www.opcfoundation.org/UA/units/un/cefact")

    redundancy = await session.nodes.server.get_child("0:ServerRedundancy")
    assert await redundancy.read_type_definition() == ua.NodeId(ObjectIds.NonTransparentRedundancyType)
    properties = {(await it.read_browse_name()).Name: it for it in await redundancy.get_properties()}
    assert await properties["ServerUriArray"].read_value() == [f"urn:baton:line-01:{copy}" for copy in COPIES]
    assert await properties["RedundancySupport"].read_value() == ua.RedundancySupport.Hot
    assert await redundancy.get_child("0:ServerUriArray") == properties["ServerUriArray"]


plant.tell(globals())
