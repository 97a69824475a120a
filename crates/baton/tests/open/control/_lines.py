"""The lines that several of these stories use."""

import logging

from _common import Plant, Rack, wait_for

FEED = """PROGRAM Feed
VAR_EXTERNAL FV : REAL; END_VAR
VAR_INPUT Seconds : REAL; END_VAR
VAR_OUTPUT Fed : REAL; END_VAR
    IF State = Running THEN
        Fed := Fed + 0.1;
        Done := Fed >= Seconds;
        FV := 100.0;
    END_IF;
END_PROGRAM
"""


def unit(sensors, actuators, rest, name="T", gateway="g1"):
    sensors = ", ".join(f'{{ name = "{it}", span = [0, 100] }}' for it in sensors)
    actuators = ", ".join(f'{{ name = "{it}", safe = 0 }}' for it in actuators)
    return f'[[unit]]\nname = "{name}"\ngateways = ["{gateway}"]\nsensors = [{sensors}]\nactuators = [{actuators}]\n{rest}\n'


def rack_of(sensors, actuators, name="T", gateway="g1"):
    return Rack({f"{name}-{it}": value for it, value in sensors.items()}, [f"{name}-{it}" for it in actuators], gateway)


def line(sensors, actuators, rest, files=None):
    """One unit, T, behind one rack."""
    rack = rack_of(sensors, actuators)
    return Plant(unit(sensors, actuators, rest), rack, files=files), rack


def batch_line():
    """Either recipe opens FV for so many seconds."""
    recipes = ", ".join(
        f'{{ name = "{name}", parameters = [{{ name = "Seconds", span = [2, 60], initial = {seconds} }}], '
        'steps = [{ name = "FEED", with = { Seconds = "Seconds" } }] }'
        for name, seconds in (("LARGE", 10), ("SMALL", 2))
    )
    rest = f'phases = [{{ name = "FEED", file = "feed.st" }}]\nrecipes = [{recipes}]\n[opcua]'
    return line({"X": 0}, ["FV"], rest, {"feed.st": FEED})


def seconds_open(rack):
    times = [at for at, out in rack.writes if out["T-FV"]]
    return times[-1] - times[0] if times else 0


class Scada:
    """An OPC UA client, which needs asyncua."""

    def __init__(self, plant):
        from asyncua.sync import Client

        logging.disable(logging.CRITICAL)
        wait_for("the adapter", 60, lambda: any(it["up"] for it in plant.call("/v1/status")[1].get("adapters", [])))
        self.client = Client(plant.copies[0]["opcua"])
        self.client.set_user("scada")
        self.client.set_password(plant.token)

    def __enter__(self):
        self.client.__enter__()
        return self

    def __exit__(self, *error):
        self.client.__exit__(*error)

    def write(self, points):
        """One request. Gives each node's result."""
        nodes = [self.client.get_node(f"ns=2;s={it}") for it in points]
        return [it.name for it in self.client.write_values(nodes, list(map(float, points.values())), False)]
