"""Stories of a SCADA client's alarm list, told with asyncua and node-opcua."""

import asyncio
import datetime
import os
import subprocess
import time
from pathlib import Path

from asyncua import ua
from asyncua.ua import FilterOperator, ObjectIds

import plant
from opc_ua import STALE, connected, name_of, outcome, point
from plant import COPIES, NODES, TOKEN, eventually, order

HOT, PRESSURE = "R01-TAH201", "R01-PAH204"
START, END = ua.NodeId(ObjectIds.RefreshStartEventType), ua.NodeId(ObjectIds.RefreshEndEventType)


class AlarmList:
    """What a subscription has been told."""

    def __init__(self):
        self.events, self.data_changes = [], []

    async def listen(self, session, source=ObjectIds.Server, **options):
        self.session, self.subscription = session, await session.create_subscription(100, self)
        self.item = await self.subscription.subscribe_alarms_and_conditions(source, ObjectIds.AlarmConditionType, **options)
        return self

    def event_notification(self, event):
        self.events.append(event)

    def datachange_notification(self, *news):
        self.data_changes.append(news)

    def status_change_notification(self, _):
        pass

    def about(self, name):
        return [event for event in self.events if event.ConditionName == name]

    async def shows(self, name, active, acked, quality="Good"):
        def latest():
            return [event for event in self.about(name)[-1:] if state_of(event) == (active, acked, quality)]

        return (await eventually(latest))[0]

    def ask_for_refresh(self, subscription=None):
        number = ua.Variant(subscription or self.subscription.subscription_id, ua.VariantType.UInt32)
        return call(self.session, ua.NodeId(ObjectIds.ConditionType), ObjectIds.ConditionType_ConditionRefresh, number)

    async def refresh(self):
        """The alarms that stand, by name."""
        known = len(self.events)
        await self.ask_for_refresh()
        await eventually(lambda: any(event.EventType == END for event in self.events[known:]))
        kinds = [event.EventType for event in self.events]
        return {event.ConditionName: event for event in self.events[kinds.index(START, known) + 1 : kinds.index(END, known)]}


def state_of(event):
    return getattr(event, "ActiveState/Id"), getattr(event, "AckedState/Id"), name_of(event.Quality)


def call(session, owner, method, *arguments):
    return session.get_node(owner).call_method(ua.NodeId(method), *arguments)


def acknowledge(session, event, *arguments):
    arguments = arguments or (event.EventId, ua.LocalizedText("seen"))
    return outcome(call(session, event.NodeId, ObjectIds.AcknowledgeableConditionType_Acknowledge, *arguments))


def set_alarm(copy, is_raised, *names):
    """Moves their limits to an end of the span."""
    spans = {entry["name"]: entry for entry in plant.http(copy, "/v1/catalog")["points"]}
    limits = {f"{name}.LIMIT": spans[f"{name}.LIMIT"]["min" if is_raised else "max"] for name in names}
    plant.http(copy, "/v1/write", {"points": limits})


async def signed_in(copy, role):
    token = plant.baton(f"token add {role} --role {role}")

    async def is_known():
        return await outcome(connected(copy, token)) == "Good"

    await eventually(is_known)
    return await connected(copy, token)


async def life_of_an_alarm():
    viewer, operator = await signed_in("a", "viewer"), await signed_in("b", "operator")
    watching, acting = await AlarmList().listen(viewer), await AlarmList().listen(operator)
    assert HOT not in await watching.refresh()
    began = datetime.datetime.now(datetime.UTC)
    set_alarm("c", True, HOT)
    first = await watching.shows(HOT, True, False)
    assert (first.Message.Text, first.Severity, first.Retain) == ("The reactor is running away", 900, True)
    assert (first.SourceNode, first.EventType) == (point(viewer, "R01-TT201").nodeid, ua.NodeId(ObjectIds.AlarmConditionType))
    assert began <= first.Time <= datetime.datetime.now(datetime.UTC)
    assert (await acting.shows(HOT, True, False)).EventId == first.EventId
    assert (await (await AlarmList().listen(viewer)).refresh())[HOT].EventId == first.EventId

    # It clears and comes again. The first event was about something else.
    set_alarm("c", False, HOT)
    assert (await acting.shows(HOT, False, False)).Retain
    set_alarm("c", True, HOT)
    second, comment = await acting.shows(HOT, True, False), ua.LocalizedText("seen")
    assert await acknowledge(operator, first) == "BadEventIdUnknown"
    assert await acknowledge(viewer, second) == "BadUserAccessDenied"
    assert await acknowledge(await connected("b", token=None), second) == "BadUserAccessDenied"
    assert await acknowledge(operator, second, b"", comment) == "BadEventIdUnknown"
    assert await acknowledge(operator, second, second.EventId) == "BadArgumentsMissing"
    assert await acknowledge(operator, second, second.EventId, comment, comment) == "BadTooManyArguments"
    assert await acknowledge(operator, second, 7, comment) == "BadInvalidArgument"
    nobody = call(operator, "ns=2;s=R01-NONE/Condition", ObjectIds.AcknowledgeableConditionType_Acknowledge, b"", comment)
    assert await outcome(nobody) == "BadNodeIdUnknown"
    assert await outcome(acting.ask_for_refresh(1_000_000)) == "BadSubscriptionIdInvalid"
    other = await AlarmList().listen(await connected("b"))
    assert await outcome(acting.ask_for_refresh(other.subscription.subscription_id)) == "BadSubscriptionIdInvalid"
    assert plant.value("b", f"{HOT}.ACKED") == 0

    assert await acknowledge(operator, second) == "Good"
    assert await acknowledge(operator, second) == "BadConditionBranchAlreadyAcked"
    assert (await watching.shows(HOT, True, True)).Retain
    [record] = await eventually(lambda: plant.http("c", "/v1/records", {"tag": f"{HOT}.ACKED"})["records"])
    assert (record["who"], record["outcome"]) == ("operator", "saved")

    await point(operator, f"{HOT}.SHELVE").write_value(1.0)
    await eventually(lambda: watching.about(HOT)[-1].SuppressedOrShelved)
    await point(operator, f"{HOT}.SHELVE").write_value(0.0)
    again = await acting.shows(HOT, True, False)
    assert await acknowledge(operator, again) == "Good"
    set_alarm("c", False, HOT)
    assert not (await watching.shows(HOT, False, True)).Retain
    assert HOT not in await watching.refresh() and not watching.data_changes


async def through_a_takeover():
    old = plant.holder()
    spare, third = plant.others(old)
    left, kept = await AlarmList().listen(await connected(old)), await AlarmList().listen(await connected(third))
    set_alarm(old, True, HOT)
    seen = await left.shows(HOT, True, False)
    order("kill", old)
    await left.shows(HOT, True, False, "BadOutOfService")
    assert await outcome(left.ask_for_refresh()) == "BadOutOfService"
    assert await acknowledge(left.session, seen) == "BadOutOfService"

    # Only a new holder can raise this one.
    set_alarm(spare, True, PRESSURE)
    await kept.shows(PRESSURE, True, False)
    moved = await AlarmList().listen(await connected(spare))
    standing = await moved.refresh()
    assert {HOT, PRESSURE, "SYS-REDUNDANCY"} <= set(standing) and standing[HOT].EventId == seen.EventId
    assert await acknowledge(moved.session, seen) == "Good"
    await kept.shows(HOT, True, True)

    order("restart", old)
    await left.shows(HOT, True, True)
    await left.shows(PRESSURE, True, False)
    assert not (await kept.shows("SYS-REDUNDANCY", False, True)).Retain


async def without_a_majority():
    alarms = await AlarmList().listen(await connected("a"))
    set_alarm("a", True, HOT)
    await alarms.shows(HOT, True, False)
    order("kill", "b", "c")
    stale = await alarms.shows(HOT, True, False, STALE)
    assert await acknowledge(alarms.session, stale) == "BadTimeout"
    stopped = await alarms.shows("SYS-STOPPED", True, False)
    assert (stopped.Severity, stopped.SourceName) == (900, "line-01")
    assert await acknowledge(alarms.session, stopped) == "Good"
    await alarms.shows("SYS-STOPPED", True, True)
    assert [alarm["name"] for alarm in plant.http("a", "/v1/overview")["system_alarms"] if alarm["acknowledged_by"]] == ["SYS-STOPPED"]
    order("restart", *COPIES[1:])
    await alarms.shows("SYS-STOPPED", False, True)


def field(name):
    return ua.SimpleAttributeOperand(ua.NodeId(ObjectIds.BaseEventType), [ua.QualifiedName(name)], ua.AttributeIds.Value)


def where(*elements):
    """Each element is an operator and its operands. A plain value stands for a literal."""

    def operand(given):
        is_plain = isinstance(given, (str, int, ua.NodeId))
        return ua.LiteralOperand(ua.Variant(given)) if is_plain else given

    clause = [ua.ContentFilterElement(operator, list(map(operand, operands))) for operator, *operands in elements]
    return ua.EventFilter([field("NoSuchField"), field("EventType"), field("ConditionName")], ua.ContentFilter(clause))


async def filters():
    session, far = await connected("a"), HOT.replace("R01", "R02")
    set_alarm("a", True, HOT, PRESSURE, far)
    everything = await AlarmList().listen(session)
    for name in HOT, PRESSURE, far:
        await eventually(lambda: name in {alarm["name"] for alarm in plant.http("a", "/v1/alarms")["alarms"]})

    async def standing(alarms):
        return set(await alarms.refresh()) & {HOT, PRESSURE, far}

    async def passed(*elements):
        return await standing(await AlarmList().listen(session, evfilter=where(*elements)))

    assert await standing(everything) == {HOT, PRESSURE, far}
    assert await standing(await AlarmList().listen(session, "ns=2;s=/R02")) == {far}
    urgent, named = (FilterOperator.GreaterThan, field("Severity"), 800), (FilterOperator.InList, field("ConditionName"), PRESSURE, far)
    both = ua.ElementOperand(1), ua.ElementOperand(2)
    assert await passed(urgent) == {HOT, far}
    assert await passed((FilterOperator.And, *both), urgent, named) == {far}
    assert await passed((FilterOperator.Or, *both), urgent, named) == {HOT, PRESSURE, far}
    assert await passed((FilterOperator.Not, both[0]), named) == {HOT}
    assert await passed((FilterOperator.OfType, ua.NodeId(ObjectIds.ConditionType))) == {HOT, PRESSURE, far}
    assert await passed((FilterOperator.OfType, ua.NodeId(ObjectIds.AuditEventType))) == set()

    for status, element in [
        ("BadFilterElementInvalid", (FilterOperator.Not, ua.ElementOperand(0))),
        ("BadFilterElementInvalid", (FilterOperator.Not, ua.ElementOperand(9))),
        ("BadFilterOperandCountMismatch", (FilterOperator.Equals, 1)),
        ("BadFilterOperatorUnsupported", (FilterOperator.Like, field("Message"), "%")),
    ]:
        assert await outcome(passed(element)) == status
    assert await outcome(AlarmList().listen(session, point(session).nodeid)) == "BadAttributeIdInvalid"
    assert await outcome(AlarmList().listen(await connected("a", token=None))) == "BadUserAccessDenied"

    async def modify(alarms, element):
        handle = next(iter(alarms.subscription._monitored_items))
        change = ua.MonitoredItemModifyRequest(alarms.item, ua.MonitoringParameters(handle, 0.0, where(element), 0, True))
        request = ua.ModifyMonitoredItemsParameters(alarms.subscription.subscription_id, ua.TimestampsToReturn.Both, [change])
        return name_of((await session.uaclient.modify_monitored_items(request))[0].StatusCode)

    changing = await AlarmList().listen(session, evfilter=where(urgent))
    assert await modify(changing, named) == "Good"
    assert await modify(changing, (FilterOperator.Equals, 1)) == "BadFilterOperandCountMismatch"
    assert await standing(changing) == {PRESSURE, far}


async def flood():
    """More alarms change at once than the library's queue holds, while another client refreshes without pause."""
    copy = plant.holder()
    shelves = [entry["name"] for entry in plant.http(copy, "/v1/catalog")["points"] if entry["name"].endswith(".SHELVE")]
    names = {shelf.removesuffix(".SHELVE") for shelf in shelves}
    session, greedy = await connected(copy), await AlarmList().listen(await signed_in(copy, "viewer"), evfilter=where())
    alarms = await AlarmList().listen(session, evfilter=where())
    await alarms.subscription.update(ua.ModifySubscriptionParameters(alarms.subscription.subscription_id, 100.0, 1000, 100, 0, 0))
    # Nothing is published meanwhile, so the events must wait.
    await alarms.subscription.set_publishing_mode(False)
    witness, rounds = await AlarmList().listen(session, evfilter=where()), 300 // len(names) + 1

    async def refresh_without_pause():
        while not is_over:
            assert await outcome(greedy.ask_for_refresh()) in ("Good", "BadRefreshInProgress", "BadServerTooBusy")

    refreshing, until = asyncio.gather(*(refresh_without_pause() for _ in range(8))), time.monotonic() + 6
    told, is_over = 0, False
    while told < rounds or time.monotonic() < until:
        before = {name: len(witness.about(name)) for name in names}
        await session.write_values([point(session, shelf) for shelf in shelves], [float(told % 2 == 0)] * len(shelves))
        await eventually(lambda: all(len(witness.about(name)) > before[name] for name in names))
        told += 1
    is_over = True
    await refreshing
    await alarms.subscription.set_publishing_mode(True)
    await eventually(lambda: all(len(alarms.about(name)) == len(witness.about(name)) >= told for name in names))
    assert any(event.EventType == END for event in greedy.events)


async def node_opcua():
    set_alarm("a", True, HOT)
    command = ["node", Path(__file__).with_suffix(".js"), NODES["a"]["opcua"], TOKEN, HOT]
    environment = {"PATH": os.environ["PATH"], "HOME": os.getcwd(), "NODE_PATH": os.environ["NODE_OPCUA"] + "/node_modules"}
    printed = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, timeout=plant.PATIENCE).stdout
    results = [line for line in printed.splitlines() if line.startswith("result:")]
    assert results == ["result: The reactor is running away", "result: Good", "result: Acknowledged"], printed
    assert plant.value("a", f"{HOT}.ACKED") == 1


plant.tell(globals())
