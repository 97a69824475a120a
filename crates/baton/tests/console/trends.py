"""An operator looks into the past, in Chromium: `trends.py STORY PLANT`."""

import csv
import json
import re
import sys
import time
from datetime import datetime

from playwright.sync_api import expect
from rig import Plant, browser, eventually, go
from steps import button, export, pen


def rise(page, place):
    """How far the sensor's pen climbs, in percent of its pane."""
    path = page.locator(f'{place} [data-pen="R01-FT305"]').get_attribute("d")
    depths = [float(y) for y in re.findall(r" ([\d.]+)", path)] or [0]
    return depths[0] - depths[-1]


def past(plant):
    time.sleep(3)
    plant.baton("set", "R01-FIC305.SP=35")
    eventually(lambda: abs(plant.value("R01-FT305") - 35) < 0.2, "the flow to settle")
    holder = plant.wait_until_whole()
    with browser(plant.manifest["console"]) as page:
        expect(page.locator(".bar")).to_be_visible()
        plant.kill(holder, f"{holder}.history")
        go(page, "line-01/loops/R01-FIC305")
        eventually(lambda: min(rise(page, ".trend"), rise(page, ".block")) > 40, "the step, which this page never saw")
        rows = export(page)
        assert [rows[at]["R01-FIC305.WSP"] for at in (1, -1)] == ["25", "35"], rows
        assert rows[-1]["R01-FT305 quality"] == "good", rows

        box = page.locator(".trend").bounding_box()
        page.mouse.move(box["x"] + box["width"] * 0.7, box["y"] + 50)
        page.mouse.down()
        page.mouse.move(box["x"] + box["width"] * 0.9, box["y"] + 50)
        page.mouse.up()
        expect(page.locator(".trend-tools")).to_contain_text("past")
        zoomed = export(page)
        assert 0 < len(zoomed) <= 13 and zoomed[0] in rows, zoomed
        page.locator(".trend-tools").get_by_role("button", name="Now").click()
        expect(page.locator(".trend-tools")).not_to_contain_text("past")

        plant.kill(*[name for name in plant.running if name.endswith(".history")])
        expect(page.locator(".trend-tools")).to_contain_text("no history answers")
        table = page.evaluate("import('/model/history.js').then((it) => it.asCsv({ '=1+\\x22,': [[0, -1, 'good']] }))")
        assert [row[1] for row in csv.reader(table.splitlines())] == ["'=1+\",", "-1"], table


def days(plant):
    histories, point = [name for name in plant.nodes if name.endswith(".history")], "R01-FIC305.WSP"

    def is_recorded(hours, value):
        then = int(time.time() - 3600 * hours) * 1000
        try:
            kept = plant.call("/v1/history", {"points": [point], "from_ms": then - 600_000, "to_ms": then - 3000})
        except OSError:
            return False
        return any(sample[1] == value for sample in kept["points"][point])

    setpoints = {72: 30, 24: 35, 0: 40}
    for hours, value in setpoints.items():
        # The copies get the same clock, since a history that has yet to hear another goes by theirs.
        env = json.loads((plant.directory.parent / f"slow-{hours}/env.json").read_text())
        plant.kill(*histories)
        plant.baton("set", f"R01-FIC305.SP={value}")
        plant.kill(*plant.copies)
        plant.start(*plant.copies, *histories, env=env)
        eventually(lambda hours=hours, value=value: is_recorded(hours, value), f"{value} to be recorded")

    def strokes():
        """Where each stroke begins, in hours before now."""
        return {round(96 * (1 - float(x) / 100)) for x in re.findall(r"M([\d.]+)", pen(page, point).get_attribute("d"))}

    with browser(plant.manifest["console"]) as page:
        expect(page.locator(".bar")).to_be_visible()
        go(page, "line-01/loops/R01-FIC305")
        for name in ("1 day", "Zoom out", "Zoom out"):
            button(page, name).click()
        eventually(lambda: strokes() == set(setpoints), "a stroke for each day, with nothing between")
        expect(page.locator(".trend .ticks span").first).to_have_text(re.compile(r"^\d{4}-\d\d-\d\d "))
        rows = [row for row in export(page) if row[point]]
        ages = [round((time.time() - datetime.fromisoformat(row["time"]).timestamp()) / 3600) for row in rows]
        assert {age: float(row[point]) for age, row in zip(ages, rows, strict=True)} == setpoints, rows
        button(page, "Earlier").click()
        eventually(lambda: strokes() == {72 - 48}, "the oldest day alone")


with Plant(sys.argv[2]) as plant:
    globals()[sys.argv[1]](plant)
