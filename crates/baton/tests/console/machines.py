"""What the console shows of a paired line's machines: `machines.py STORY PLANT`."""

import sys

from playwright.sync_api import expect
from rig import Plant, browser, go


def row(page, name):
    return page.get_by_role("region", name="Machines and networks").get_by_role("row").filter(has_text=name)


def one_more_failure(plant, page):
    for name in ("m1", "m2", "m3", "Network 2"):
        expect(row(page, name)).to_contain_text("Stop nothing")
    plant.baton("drain", "m2")
    expect(row(page, "m2")).to_contain_text("Drained")
    expect(page.locator(".node", has_text="Gateway g1b")).to_contain_text("Writer")
    plant.kill(*(name for name, node in plant.nodes.items() if node.get("host") == "m2"))
    expect(row(page, "m2")).to_contain_text("Silent")
    expect(row(page, "m3")).to_contain_text("Stop the line")
    go(page, "")
    expect(row(page, "m1")).to_contain_text("Stop 1 line")


with Plant(sys.argv[2]) as plant, browser(plant.manifest["console"]) as page:
    globals()[sys.argv[1]](plant, page)
