"""Adds the test rig of `rig.toml` to a new plant, as a user adds a unit to a line's file."""

import tomllib
from pathlib import Path
from string import Template

RECIPE_POINTS = 2400
SAMPLE_STRIDE = 300


def furnish(plant):
    """Each rig reads one sensor from behind the next gateway."""
    unit = Template(Path(__file__).with_name("rig.toml").read_text())
    for file in plant.directory.glob("**/line.toml"):
        text = file.read_text()
        gateways = [gateway["name"] for gateway in tomllib.loads(text)["gateway"]]
        rigs = (unit.substitute(gateway=gateway, neighbour=neighbour, lots=lots(gateways))
                for gateway, neighbour in zip(gateways, gateways[1:] + gateways[:1]))
        file.write_text(text + "".join(rigs))


def lots(gateways):
    """How many of the recipe's points each rig has. Their names have three digits."""
    return min(RECIPE_POINTS // len(gateways), 999)


def recipe_points(gateways):
    return [f"RIG-{gateway}-LOT{number:03}" for gateway in gateways for number in range(1, lots(gateways) + 1)]


def sample_of(recipe):
    return sorted(recipe)[::SAMPLE_STRIDE] + [max(recipe)]


def write_recipe(connection, recipe, value, journal):
    call, body = connection.call("POST", "/v1/write", {"points": dict.fromkeys(recipe, value)})
    if body.get("versions"):
        body["versions"] = {point: body["versions"][point] for point in sample_of(recipe)}
    journal.write("write", **call, points=sample_of(recipe), value=value, spoiled=False, answer=body)
