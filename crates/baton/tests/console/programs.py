"""An operator follows the example's batch in its source, in Chromium: `programs.py STORY PLANT`."""

import sys

from playwright.sync_api import expect
from rig import Plant, browser, confirm, go


def kettle(plant, page):
    go(page, "line-01/programs")
    step = page.locator('.listing [data-point="K1-BATCH.Now"] b').first
    expect(page.locator(".listing")).to_contain_text("IF START AND WEIGHT < Empty THEN")
    expect(step).to_have_text("Idle")
    plant.baton("set", "K1-BATCH.FormalinKg=700", "K1-START=1")
    expect(step).to_have_text("Charging")
    plant.kill(plant.wait_until_whole())
    expect(step).to_have_text("Reacting")

    confirm(page, page.get_by_role("button", name="Stop", exact=True))
    expect(page.locator(".running")).to_contain_text("stopped by hand")
    confirm(page, page.get_by_role("button", name="Reset", exact=True))
    expect(step).to_have_text("Condensing")
    assert 700 + 540 <= plant.value("K1-WEIGHT") < 700 + 540 + 30


with Plant(sys.argv[2]) as plant, browser(plant.manifest["console"]) as page:
    expect(page.locator(".bar")).to_be_visible()
    globals()[sys.argv[1]](plant, page)
