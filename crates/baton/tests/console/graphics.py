"""An operator works from the kettle's graphic, in Chromium: `graphics.py STORY PLANT`.

With `PICTURES` set to a folder, it leaves pictures of the page there.
"""

import re
import sys
from pathlib import Path

from playwright.sync_api import expect
from rig import Plant, browser, confirm, go, picture

DRAWINGS = Path(__file__).parents[3] / "model/tests/drawings"


def bound(page, binding, tag):
    return page.locator(f'.graphic [data-{binding}="K1-{tag}"]')


def kettle(plant, page):
    agitator = bound(page, "on", "AGITATOR.STATE")
    expect(agitator).to_have_attribute("data-is", "off")
    bound(page, "open", "AGITATOR").click()
    confirm(page, page.get_by_role("button", name="Run", exact=True))
    expect(agitator).to_have_attribute("data-is", "on")
    bound(page, "open", "TIC").click()
    plant.baton("force", "set", "K1-FORMALIN", "100", "--for", "1m")
    expect(bound(page, "value", "FORMALIN")).to_contain_text(re.compile(r"100\.0+ % forced"))
    expect(bound(page, "level", "WEIGHT")).to_have_attribute("style", re.compile(r"inset\([0-6]"))
    plant.baton("set", "K1-TAH.LIMIT=10")
    expect(bound(page, "symbol", "TAH").get_by_label("high priority")).to_be_attached()
    expect(bound(page, "value", "TEMP")).to_have_attribute("data-priority", "high")
    picture(page, "console-graphics")
    plant.kill("rack")
    expect(bound(page, "value", "PH")).to_contain_text("bad")
    expect(bound(page, "on", "STEAM")).to_have_attribute("data-is", "unknown")
    picture(page, "graphic-bad")
    plant.kill(*plant.copies)
    expect(agitator).to_have_attribute("data-quality", "stale")
    picture(page, "graphic-stale")


def redrawn(plant, page):
    folder = plant.directory.parent / "examples/resin-kettle"
    plant.baton("set", "K1-AGITATOR.TRIP=1")
    trap = '<a href="javascript:window.ran=1"><text y="9" font-size="5" onclick="window.ran=1">&lt;b>Click</text></a></svg>'
    for name, words in [("inkscape", "Kettle & jacket"), ("drawio", "of the north")]:
        (folder / "kettle.svg").write_text((DRAWINGS / f"{name}.svg").read_text().replace("</svg>", trap))
        assert b"kettle.svg" in plant.baton("apply", "plant", folder / "kettle.toml", "--yes")
        expect(page.locator(".graphic")).to_contain_text(words)
        expect(bound(page, "value", "TEMP")).to_have_text(re.compile(r"^[\d.]+ °C$"))
        expect(bound(page, "value", "AGITATOR.TRIP")).to_have_text("locked out by hand")
        page.get_by_text("<b>Click").click()
        bound(page, "open", "AGITATOR").locator("circle, ellipse").click()
        expect(page.get_by_role("button", name="Reset")).to_be_visible()
        assert page.evaluate("window.ran") is None
        picture(page, f"graphic-{name}")
    go(page, "line-01/points")
    page.get_by_role("searchbox").fill("stirrer")
    expect(page.get_by_role("row").filter(has_text="actuator")).to_have_text([re.compile(r"K1-AGITATOR Stirrer.*0\.0")])
    picture(page, "described-points")


def shelved(plant, page):
    go(page, "line-01/alarms")
    plant.baton("force", "set", "K1-ACID", "0", "--for", "1h")
    plant.kill("g1b")
    row = page.locator('[data-alarm="SYS-SPARE-g1"]')
    row.get_by_role("combobox").select_option("1")
    row.get_by_role("button", name="Shelve", exact=True).click()
    expect(row).to_contain_text("Shelved, 60 min left")
    expect(page.locator(".summary")).to_contain_text("1 shelved")
    expect(page.locator('[data-alarm="SYS-FORCE-K1-ACID"]')).not_to_contain_text("Shelve")
    picture(page, "shelved")
    row.get_by_role("button", name="Unshelve").click()
    expect(row).to_contain_text("Unacknowledged")


with Plant(sys.argv[2]) as plant, browser(plant.manifest["console"]) as page:
    expect(page.locator(".bar")).to_be_visible()
    go(page, "line-01/graphics")
    globals()[sys.argv[1]](plant, page)
