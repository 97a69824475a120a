"""The person at the test rigs, who turns dials, starts motors and watches the alarms, and knows nothing of the faults."""

import itertools
import random
from functools import partial

from .journal import now
from .plant import Connection

# The rig's alarm has a delay of 6 s.
GO_FOR_S, STOP_FOR_S = 8, 1


class Operator:
    def __init__(self, plant, line, journal, seed):
        self._plant, self._journal, self._seed = plant, journal, seed
        self._copies, self._gateways = plant.nodes(line, "copy"), plant.sections(line)

    def tasks(self):
        return [self._turn_dials, *(partial(self._give_orders, gateway) for gateway in self._gateways)]

    def watch_alarms(self, copy, stopping):
        connection = Connection(self._plant, self._copies[copy])
        while not stopping.wait(0.5):
            call, body = connection.call("GET", "/v1/overview")
            approximate = [alarm for alarm in body.get("system_alarms", ()) if "SYS-APPROXIMATE" in alarm.values()]
            self._journal.write("overview", **call, approximate=str(approximate or ""))

    def _turn_dials(self, stopping):
        """Each setting is a little above the last, so an output names the write that it comes from."""
        chance, connections = random.Random(f"{self._seed}/dials"), self._connect()
        for serial in itertools.count(1):
            if stopping.wait(0.3):
                return
            value, go = 10 + serial / 200, int(now() / 1e9 % (GO_FOR_S + STOP_FOR_S) < GO_FOR_S)
            self._write("setting", chance.choice(connections), self._gateways, {"DIAL": value, "TRACK.SP": value, "GO": go}, value)

    def _give_orders(self, gateway, stopping):
        """The pump trips itself 2 s after each start, and that shuts and latches the valve."""
        chance, connections = random.Random(f"{self._seed}/orders/{gateway}"), self._connect()
        for serial in itertools.count(1):
            if stopping.wait(chance.choice([3.3, 3.3, 4, 7]) + chance.random()):
                return
            value = 1 + serial / 20
            orders = {"PUMP.TRIP": 0, "PUMP.CMD": 1, "FEED.MODE": 1, "GUARDED.TRIP": 0, "GUARDED.CMD": 1, "JOG.MAN": value}
            self._write("order", chance.choice(connections), [gateway], orders, value)

    def _connect(self):
        return [Connection(self._plant, copy) for copy in self._copies.values()]

    def _write(self, kind, connection, gateways, values, value):
        points = {f"RIG-{gateway}-{name}": each for gateway in gateways for name, each in values.items()}
        call, body = connection.call("POST", "/v1/write", {"points": points})
        self._journal.write(kind, **call, gateways=gateways, value=value, spoiled=False, answer={"detail": body.get("detail", "")})
