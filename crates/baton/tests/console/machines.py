"""What the console shows of a paired line's machines: `machines.py STORY PLANT`."""

import re
import subprocess
import sys

from playwright.sync_api import expect
from rig import Plant, browser, enter, go, shown, wait_until_near


def row(page, name):
    return page.get_by_role("region", name="Machines").get_by_role("row").filter(has_text=name)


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


def gateway(page, name):
    return page.locator(".node").filter(has=page.get_by_text(f"Gateway {name}", exact=True))


def set_flow(page, flow):
    go(page, "line-01/loops/R01-FIC305")
    expect(shown(page, "R01-FIC305.SP")).to_have_class("value good")
    enter(page, "R01-FIC305.SP", flow)
    wait_until_near(page, "R01-FT305", flow)
    expect(shown(page, "R01-FT305")).to_have_class("value good")
    go(page, "line-01")


def pair(plant, page):
    gateways = plant.call("/v1/overview")["status"]["gateways"]
    old, new = sorted(("g1", "g1b"), key=lambda name: any(it["name"] == name and it.get("spare") for it in gateways))
    expect(gateway(page, old)).to_contain_text(re.compile("Writer.*Obeys"))
    expect(gateway(page, new)).to_contain_text(re.compile("Spare.*Hears"))
    plant.baton("switch", "--to", new)
    expect(gateway(page, new)).to_contain_text(re.compile("Writer.*Obeys"))
    expect(gateway(page, old)).to_contain_text(re.compile("Spare.*Hears"))

    plant.kill(new)
    expect(gateway(page, old)).to_contain_text(re.compile("Writer.*Obeys"))
    expect(gateway(page, new)).to_contain_text(re.compile("Spare.*Silent"))
    expect(page.get_by_role("region", name="System alarms")).to_contain_text("Redundancy is lost")
    expect(row(page, plant.nodes[old]["host"])).to_contain_text(re.compile("Stop (actuators of )?the line"))
    set_flow(page, 30)
    plant.start(new)
    expect(gateway(page, new)).to_contain_text(re.compile("Spare.*Hears"))


def lost_network(plant, page):
    """It runs in a network of its own. The browser loses the first network too, by which its page came."""
    expect(row(page, "Network 2")).to_contain_text("Stop nothing")
    copies, nodes = (", ".join(plant.nodes[name]["address"] for name in names) for names in (plant.copies, plant.nodes))
    # The simulated devices are reached by TCP, at their gateways' addresses.
    drops = f"ip daddr {{ {copies} }} drop; ip daddr {{ {nodes} }} meta l4proto udp drop"
    rules = f"table ip cut {{ chain input {{ type filter hook input priority 0; {drops}; }}; }}"
    subprocess.run(["nft", rules], check=True)
    expect(row(page, "Network 1")).to_contain_text("Silent")
    expect(row(page, "Network 2")).to_contain_text(re.compile("Up.*Cut nodes off"))
    expect(page.get_by_role("region", name="System alarms")).to_contain_text("network 1", ignore_case=True)
    set_flow(page, 30)
    subprocess.run(["nft", "delete table ip cut"], check=True)
    for name in ("Network 1", "Network 2"):
        expect(row(page, name)).to_contain_text(re.compile("Up.*Stop nothing"))


with Plant(sys.argv[2]) as plant, browser(plant.manifest["console"]) as page:
    globals()[sys.argv[1]](plant, page)
