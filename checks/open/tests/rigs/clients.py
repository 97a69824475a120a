"""Small lines, Baton's commands, keyed requests and an OPC UA client."""

import asyncio
import json
import logging
import subprocess

from rigs.devices import device_table, unit
from rigs.plant import BATON, line_file, require, wait_for

HEARTBEAT = "heartbeat = 100"


def line(body, more="", copies="abc"):
    """One unit, T, behind the simulated gateway g1."""
    return line_file(f"{more}\n{unit(body)}", copies, ['name = "g1", simulate = true'])


def command(plant, *args, token=None):
    """Gives its exit status, its output and its warnings."""
    prefix = ["env", f"BATON_TOKEN={token}"] if token else []
    done = subprocess.run(
        [*prefix, BATON, *map(str, args)], cwd=plant.folder, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60
    )
    return done.returncode, done.stdout, done.stderr


def recorded(plant, *args):
    """What `baton records` has gathered from every copy, oldest first."""
    status, out, warnings = command(plant, "records", "-n", 2000, *args, "--json")
    require(status == 0, f"`baton records` fails: {warnings}")
    return json.loads(out)["records"][::-1]


def token(plant, name, role="operator"):
    status, out, warnings = command(plant, "token", "add", name, "--role", role)
    require(status == 0, f"no token is made: {warnings}")
    made = max(out.split(), key=len)
    wait_for("the token works", 10, lambda: all(it.call("GET", "/v1/me", token=made)[0] == 200 for it in plant.lines[0].copies))
    return made


def adapters_up(plant):
    def are_up(copy):
        adapters = copy.status().get("adapters")
        return adapters and all(it["up"] for it in adapters)

    wait_for("the adapters", 40, lambda: all(map(are_up, plant.lines[0].copies)))


class Scada:
    """One OPC UA connection. Writes leave in the order in which `send` is called, and none waits for an earlier answer."""

    async def connect(self, copy, token=None):
        from asyncua import Client

        logging.disable(logging.CRITICAL)
        self.client = Client(copy.opcua, timeout=10, watchdog_intervall=120)
        self.client.set_user("scada")
        self.client.set_password(token or copy.plant.token)
        await self.client.connect()
        return self

    def send(self, values):
        """Gives a task, whose result is the set of the nodes' statuses, by name."""
        from asyncua import ua

        request = ua.WriteParameters()
        for name, value in values.items():
            variant = (
                ua.Variant(value, ua.VariantType.String)
                if isinstance(value, str)
                else ua.Variant(float(value), ua.VariantType.Double)
            )
            request.NodesToWrite.append(
                ua.WriteValue(NodeId=ua.NodeId(name, 2), AttributeId=ua.AttributeIds.Value, Value=ua.DataValue(variant))
            )

        async def answered():
            try:
                return "+".join(sorted({it.name for it in await self.client.uaclient.write(request)}))
            except ua.UaStatusCodeError as error:
                return type(error).__name__

        return asyncio.ensure_future(answered())


def pumps(count, more="", points=""):
    """Pumps T-P001 and on, at the rack's coils 1 and on, with an OPC UA server at each copy."""
    numbers = range(1, count + 1)
    motors = ", ".join(f'{{ actuator = "P{n:03}" }}' for n in numbers)
    coils = ", ".join(f'{{ tag = "T-P{n:03}", table = "coil", address = {n} }}' for n in numbers)
    body = f'sensors = [{{ name = "FT", span = [0, 100] }}]\nactuators = [{{ name = "P{{001..{count:03}}}", safe = 0 \
}}]\nmotors = [{motors}]\n{points}'
    return line_file(
        f"[opcua]\n{more}\n{unit(body)}"
        + device_table('{ tag = "T-FT", table = "input", address = 0, raw = [0, 10000] }', coils, keys=HEARTBEAT)
    )


def running(rack):
    return sum(value for (table, _), value in list(rack.memory.items()) if table == "coil")


FEED = """PROGRAM Feed
VAR_EXTERNAL FV : REAL; END_VAR
VAR_INPUT Opening : REAL; END_VAR
VAR Scans : INT; END_VAR
    IF State = Running THEN
        Scans := Scans + 1;
        FV := Opening;
        Done := Scans > 3;
    END_IF;
END_PROGRAM
"""


def kettle(points=1, scans=3):
    """The recipe T-MIX opens the valve at the rack's register 0 to its parameter `Opening`, for a few scans."""
    file = line_file(
        "[opcua]\n"
        + unit(f"""sensors = [{{ name = "FT", span = [0, 100] }}]
actuators = [{{ name = "FV", safe = 0 }}]
points = [{{ name = "R{{0001..{points:04}}}", span = [0, 100] }}]
phases = [{{ name = "FEED", file = "feed.st" }}]
recipes = [{{ name = "MIX", parameters = [{{ name = "Opening", span = [0, 100], initial = 10 }}], steps = [{{ name = "FEED", \
with = {{ Opening = "Opening" }} }}] }}]""")
        + device_table(
            '{ tag = "T-FT", table = "input", address = 0, raw = [0, 10000] }',
            '{ tag = "T-FV", table = "holding", address = 0, raw = [0, 100] }',
            keys=HEARTBEAT,
        )
    )
    (file.parent / "feed.st").write_text(FEED.replace("> 3", f"> {scans}"))
    return file


def batch_state(copy, number):
    code, record = copy.call("GET", f"/v1/batches/T/{number}")
    return record["batch"]["state"] if code == 200 else None
