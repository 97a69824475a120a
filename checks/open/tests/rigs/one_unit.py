"""One unit, T, on one Modbus rack whose log is the judge."""

import json
import socket
import subprocess
import sys
from pathlib import Path

from rigs.racked_line import NAMES, Line

PAIR, SINGLE = ("g1", "g1b"), ("g1",)


class Device:
    """`outputs` gives each actuator's value after a watchdog's trip. MID reads 50, HI 90 and LO 10."""

    id, address, addresses, SENSORS = "rack", "127.22.2.1", ["127.22.2.1"], ("MID", "HI", "LO")

    def __init__(self, unit, keys="heartbeat = 100\nwatchdog_ms = 3000", watchdog_s=3, **outputs):
        self.unit, self.keys, self.outputs, self.watchdog_s = unit, keys, outputs, watchdog_s

    def toml(self):
        def channels(tags, table):
            return ", ".join(
                f'{{ tag = "T-{tag}", table = "{table}", address = {at}, raw = [0, 10000] }}' for at, tag in enumerate(tags)
            )

        sensors = ", ".join(f'{{ name = "{it}", span = [0, 100] }}' for it in self.SENSORS)
        return (
            f'[[unit]]\nname = "T"\ngateways = ["g1"]\nsensors = [{sensors}]\n{self.unit}\n[[modbus]]\nname = '
            f'"rack"\ngateway = "g1"\naddress = "{self.address}"\nport = 5020\n'
            f"{self.keys}\ninputs = [{channels(self.SENSORS, 'input')}]\noutputs = [{channels(self.outputs, 'holding')}]\n"
        )

    def start(self, folder):
        self.log = folder / "rack.log"
        self.log.touch()
        config = dict(
            safe=[["holding", at, it * 100] for at, it in enumerate(self.outputs.values()) if it is not None],
            fed_by="beat" if "heartbeat" in self.keys else "any",
            watchdog_s=self.watchdog_s,
        )
        self.process = subprocess.Popen(
            [sys.executable, Path(__file__).with_name("rack_of_one_unit.py"), self.log, json.dumps({self.address: config})]
        )

    def tell(self, *what):
        socket.socket(socket.AF_INET, socket.SOCK_DGRAM).sendto(json.dumps([self.address, *what]).encode(), (self.address, 5021))

    def sense(self, name, value):
        self.tell("input", self.SENSORS.index(name), int(value * 100))

    def rows(self):
        return [json.loads(it) for it in self.log.read_text().split("\n")[:-1]]

    def moves(self, tag, since=0):
        place = ["holding", list(self.outputs).index(tag)]
        return [
            (round(t - since, 2), NAMES.get(who, who), word / 100)
            for t, _, who, *at, word in self.rows()
            if at == place and t >= since
        ]

    def at(self, tag):
        return (self.moves(tag) or [(0, "", 0)])[-1][2]

    def has_tripped(self, since):
        return any(it[3] == "trip" and it[0] >= since for it in self.rows())


def line_of(device, gateways=SINGLE, others=(), **options):
    line = Line(device, *others, gateways=gateways, **options)
    line.racks = []
    return line


def values(line, *tags):
    return tuple(line["a"].read(f"T-{it}").get("value") for it in tags)
