"""Stories of a subscriber that uses the standard's less usual services, and must still show what is current."""

import asyncio
import itertools

from asyncua import ua
from asyncua.ua.ua_binary import struct_from_binary

import plant
from opc_ua import SERVICE_LEVEL, Screen, connected, name_of, outcome, point
from plant import RECIPE, TOKEN

MARKER = "R01-RCP002"
REPORTING, SAMPLING, DISABLED = ua.MonitoringMode.Reporting, ua.MonitoringMode.Sampling, ua.MonitoringMode.Disabled
marks = itertools.cycle(range(1, 100))


def value_of(node):
    return ua.ReadValueId(ua.NodeId(node, 2 if isinstance(node, str) else 0), ua.AttributeIds.Value)


def request_of(kind, **parameters):
    request = kind()
    for name, value in parameters.items():
        setattr(request.Parameters, name, value)
    return request


class Bare:
    """A session that sends exactly the requests that it is given."""

    def __init__(self, client, secret=None):
        self.client, self.protocol = client, client.uaclient.protocol
        self.secret = secret or self.protocol.authentication_token

    async def call(self, kind, **parameters):
        request = request_of(kind, **parameters)
        answer = await self.protocol.send_request(request, 30, authentication_token=self.secret)
        return struct_from_binary(getattr(ua, kind.__name__.replace("Request", "Response")), answer)

    async def create_another(self):
        """A session on the same connection, which is not yet active."""
        created = await self.call(ua.CreateSessionRequest, RequestedSessionTimeout=60_000.0)
        return Bare(self.client, created.Parameters.AuthenticationToken)

    async def activate(self, token=TOKEN):
        identity = ua.UserNameIdentityToken("userpass_none", "anyone", token.encode())
        await self.call(ua.ActivateSessionRequest, UserIdentityToken=identity)

    async def subscribe(self, in_a_message=0):
        wishes = {"RequestedPublishingInterval": 100.0, "RequestedLifetimeCount": 3000, "RequestedMaxKeepAliveCount": 1}
        created = await self.call(ua.CreateSubscriptionRequest, MaxNotificationsPerPublish=in_a_message, **wishes)
        return created.Parameters.SubscriptionId


class Display(dict):
    """What one subscription has shown. It publishes only when it is told to settle."""

    @classmethod
    async def open(cls, nodes, mode=REPORTING, in_a_message=0, **wishes):
        self = cls()
        self.session, self.nodes = Bare(await connected("a")), [*nodes, MARKER]
        self.id = await self.session.subscribe(in_a_message)
        items = [
            ua.MonitoredItemCreateRequest(value_of(node), mode, self.wishes(at, **wishes))
            for at, node in enumerate(nodes)
        ]
        items.append(ua.MonitoredItemCreateRequest(value_of(MARKER), REPORTING, self.wishes(len(nodes))))
        created = await self.call(ua.CreateMonitoredItemsRequest, ItemsToCreate=items)
        self.items = [result.MonitoredItemId for result in created.Results][:-1]
        await self.settle()
        return self

    @staticmethod
    def wishes(handle, interval=100.0, queue=1):
        return ua.MonitoringParameters(handle, interval, QueueSize=queue, DiscardOldest=True)

    async def call(self, kind, **parameters):
        return await self.session.call(kind, SubscriptionId=self.id, **parameters)

    async def publish(self):
        """Says whether anything came."""
        message = (await self.session.call(ua.PublishRequest)).Parameters.NotificationMessage
        for data in message.NotificationData or []:
            for item in data.MonitoredItems:
                self[self.nodes[item.ClientHandle]] = item.Value.Value.Value, name_of(item.Value.StatusCode)
        return bool(message.NotificationData)

    async def settle(self):
        """Publishes until it has seen a write that is later than all the others, and nothing more comes."""
        mark = next(marks)
        write({MARKER: mark})
        async with asyncio.timeout(plant.PATIENCE):
            while await self.publish() or self.get(MARKER) != (mark, "Good"):
                pass

    async def shows(self, value, nodes=(RECIPE,)):
        async def does():
            await self.settle()
            return all(self.get(node) == (value, "Good") for node in nodes)

        await plant.eventually(does)


def write(points):
    plant.http("a", "/v1/write", {"points": points})


async def witness():
    """Gives a way to change the point, which returns once the server has sampled it."""
    session = await connected("a")
    screen = await Screen().watch(session, [point(session)])

    async def change(*values):
        for value in values:
            write({RECIPE: value})
            await screen.shows(RECIPE, value)

    await change(10)
    return change


async def hot_failover():
    change = await witness()
    for mode in (SAMPLING, DISABLED):
        display = await Display.open([RECIPE, SERVICE_LEVEL], mode, queue=10)
        await change(20, 90)
        await display.settle()
        assert RECIPE not in display
        await display.call(ua.SetMonitoringModeRequest, MonitoringMode=REPORTING, MonitoredItemIds=display.items)
        await display.shows(90)
        assert SERVICE_LEVEL in display


async def shorter_queue():
    change, display = await witness(), await Display.open([RECIPE], queue=10)
    await change(50, 90)
    shorter = ua.MonitoredItemModifyRequest(display.items[0], Display.wishes(0))
    await display.call(ua.ModifyMonitoredItemsRequest, ItemsToModify=[shorter])
    await display.shows(90)


async def interval_of_the_subscription():
    change, display = await witness(), await Display.open([RECIPE], interval=-1.0)
    await change(90, 10)
    await display.shows(10)


async def backlog():
    catalog = plant.http("a", "/v1/catalog")["points"]
    names = [entry["name"] for entry in catalog if "-RCP" in entry["name"] and entry["name"] != MARKER][:600]
    display = await Display.open(names, in_a_message=2)
    write(dict.fromkeys(names, 90))
    await display.shows(90, names)


async def transfer():
    change, display = await witness(), await Display.open([RECIPE])
    display.session.protocol.transport.close()
    display.session = Bare(await connected("a"))
    await (await display.session.create_another()).activate()
    await display.session.call(ua.TransferSubscriptionsRequest, SubscriptionIds=[display.id])
    await change(90)
    await display.shows(90)


async def lost_with_the_connection():
    """Like open62541, it takes its session up again and never asks for a message a second time."""
    change, display = await witness(), await Display.open([RECIPE])
    await change(90)
    while not (await display.session.call(ua.PublishRequest)).Parameters.NotificationMessage.NotificationData:
        pass
    display.session.protocol.transport.close()
    display.session = Bare(await connected("a"), display.session.secret)
    await display.session.activate()
    await display.shows(90)


async def change_of_user():
    """The subscription goes on under the new token, and outlives the old one."""
    change = await witness()
    token = plant.baton("token add scada --role viewer")
    display = await Display.open([RECIPE])

    async def is_taken():
        return await outcome(display.session.activate(token)) == "Good"

    await plant.eventually(is_taken)
    await change(50)
    await display.shows(50)
    await display.session.activate()
    plant.baton("token revoke scada")
    await change(90)
    await display.shows(90)


if __name__ == "__main__":
    plant.tell(globals())
