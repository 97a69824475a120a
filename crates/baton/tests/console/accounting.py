"""An operator sees what has failed, who did what, and what is forced, in Chromium: `accounting.py STORY PLANT`."""

import os
import re
import sys

from playwright.sync_api import expect
from rig import Plant, browser, confirm, enter, eventually, go, shown


def picture(page, name):
    """Leaves a picture in the folder that `PICTURES` names, if it names one."""
    if folder := os.environ.get("PICTURES"):
        page.screenshot(path=f"{folder}/console-{name}.png")


def whole_plant(plant, page):
    with Plant(plant.directory, "line-02") as other:
        # The page may still show that this line's gateways were silent as it started.
        page.reload()
        expect(page.locator(".bar")).to_be_visible()
        page.evaluate("""() => {
            const start = OscillatorNode.prototype.start;
            OscillatorNode.prototype.start = function () { window.beeps++; start.call(this); };
            window.beeps = 0;
        }""")
        go(page, "/alarms")
        horn = page.locator(".horn")
        other.kill("g2")
        plant.baton("set", "-l", "1", "R03-M206.TRIP=1")
        stands = re.compile("line-02.*Gateway g2 is silent.*Unacknowledged")
        expect(page.locator('[data-alarm="SYS-GATEWAY-g2"]')).to_contain_text(stands)
        expect(page.locator('[data-alarm="R03-XA206"]')).to_contain_text("The agitator has tripped")
        assert page.evaluate("() => beeps") == 0
        horn.click()
        expect(horn).to_have_text("Silence")
        eventually(lambda: page.evaluate("() => beeps"), "the horn")
        picture(page, "alarms")
        page.get_by_role("button", name="Acknowledge all").click()
        eventually(lambda: plant.value("R03-XA206.ACKED") == 1, "the first line's acknowledgement")
        eventually(lambda: other.call("/v1/overview")["system_alarms"][0]["acknowledged"], "the second's")

        go(page, "line-01/loops")
        page.wait_for_timeout(1500)
        if horn.inner_text() == "Silence":
            horn.click()
        expect(horn).to_have_text("Horn on")
        other.kill("g1")
        expect(horn).to_have_text("Silence")


def records(plant, page):
    go(page, "line-01/loops/R01-FIC101")
    enter(page, "R01-FIC101.SP", 44)
    expect(page.locator(".receipt")).to_contain_text("Saved")
    box = page.get_by_role("textbox", name="R01-FIC101.SP", exact=True)
    box.fill("46")
    page.wait_for_timeout(300)
    plant.manifest["token"] = plant.baton("token", "add", "bob", "--role", "operator").decode().strip()
    plant.wait_until_whole()
    plant.call("/v1/write", {"points": {"R01-FIC101.SP": 41.5}})
    box.press("Enter")
    expect(page.locator(".receipt")).to_contain_text("A write by bob got there first: R01-FIC101.SP is now 41.5")

    plant.baton("set", "R02-M206.TRIP=1")
    plant.kill(plant.wait_until_whole())
    page.get_by_role("link", name="Records").click()
    expect(page.locator("tr", has_text="bob")).to_contain_text(["44 → 41.5"])
    expect(page.locator("tr", has_text="holder failed")).to_contain_text(["after a gap of"])
    expect(page.locator("tr", has_text="SYS-REDUNDANCY").first).to_contain_text("Raised")
    picture(page, "records")
    page.get_by_role("searchbox").fill("R01-FIC")
    expect(page.locator("tbody tr")).to_have_count(2)


def forces(plant, page):
    go(page, "line-01/forces")
    subject, value = page.get_by_label("Sensor, actuator or interlock"), page.get_by_label("Value")
    subject.fill("R01-FT101")
    for typed, verdict in [("1,250", "could mean"), ("9999", "takes a number from 0 to"), ("12,5", "Saved")]:
        value.fill(typed)
        confirm(page, page.get_by_role("button", name="Force", exact=True))
        expect(page.locator(".receipt")).to_contain_text(verdict)
    subject.fill("R01-M206.INTERLOCK1")
    confirm(page, page.get_by_role("button", name="Bypass"))
    expect(page.locator('[data-force="R01-M206.INTERLOCK1"]')).to_contain_text("IT206 > 55")
    expect(page.locator(".bar")).to_contain_text("2 forced")
    picture(page, "forces")

    go(page, "line-01/loops/R01-FIC101")
    plant.kill(plant.wait_until_whole())
    expect(shown(page, "R01-FT101")).to_contain_text("12.5")
    expect(shown(page, "R01-FT101").locator(".flag")).to_have_text("forced")
    picture(page, "forced-loop")
    page.get_by_role("link", name="2 forced").click()
    confirm(page, page.locator('[data-force="R01-FT101"]').get_by_role("button", name="Release"))
    expect(page.locator("[data-force]")).to_have_count(1)
    assert [force["subject"] for force in plant.call("/v1/forces")] == ["R01-M206.INTERLOCK1"]


with Plant(sys.argv[2]) as plant, browser(plant.manifest["console"], 1280, 800) as page:
    expect(page.locator(".bar")).to_be_visible()
    globals()[sys.argv[1]](plant, page)
