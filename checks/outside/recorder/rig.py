"""Adds the test rig of `rig.toml` to a new plant, as a user adds a unit to a line's file."""

import re
import tomllib
from pathlib import Path
from string import Template

from .plant import sections

FIRST_REGISTER = 58_000
RECIPE_POINTS = 2400
SAMPLE_STRIDE = 300


def furnish(plant):
    """Each rig reads one sensor from behind the next gateway."""
    unit = Template(Path(__file__).with_name("rig.toml").read_text())
    for file in plant.directory.glob("**/line.toml"):
        text = file.read_text()
        gateways = sections(text)
        rigs = [unit.substitute(gateway=gateway, neighbour=neighbour, lots=lots(gateways))
                for gateway, neighbour in zip(gateways, gateways[1:] + gateways[:1])]
        for gateway, rig in zip(gateways, rigs):
            text = wired(text, gateway, tomllib.loads(rig)["unit"][0])
        file.write_text(text + "".join(rigs))


def wired(text, gateway, unit):
    """Gives the rig its channels, if that gateway has a rack. They lie apart, so that its outputs come in one write."""
    for key, part, table in (("inputs", "sensors", "input"), ("outputs", "actuators", "holding")):
        channels = "".join(f'  {{ tag = "{unit["name"]}-{each["name"]}", address = {FIRST_REGISTER + 2 * place}, table = "{table}", format = "f32" }},\n'
                           for place, each in enumerate(unit[part]))
        text = re.sub(rf'(?s)(\[\[modbus]]\nname = "{gateway}-rack".*?\n{key} = \[\n.*?)(?m:^])', rf"\1{channels}]", text, count=1)
    return text


def lots(gateways):
    """How many of the recipe's points each rig has. Their names have three digits."""
    return min(RECIPE_POINTS // len(gateways), 999)


def recipe_points(gateways):
    return [f"RIG-{gateway}-LOT{number:03}" for gateway in gateways for number in range(1, lots(gateways) + 1)]


def sample_of(recipe):
    return sorted(recipe)[::SAMPLE_STRIDE] + [max(recipe)]


def write_recipe(connection, recipe, value, journal):
    call, body = connection.call("POST", "/v1/write", {"points": dict.fromkeys(recipe, value)})
    if "versions" in body:
        body["versions"] = {point: body["versions"][point] for point in sample_of(recipe)}
    journal.write("write", **call, points=sample_of(recipe), value=value, spoiled=False, answer=body)
