"""An operator says how long a timed dose has fed, in Chromium: `doses.py STORY PLANT`."""

import re
import sys

from playwright.sync_api import Page, expect
from rig import Plant, browser, confirm, enter, go, picture
from steps import button, receipt


def blackout(plant: Plant, page: Page) -> None:
    go(page, "line-01/batches")
    state, question = page.locator(".batch-state"), page.locator("form.waiting")
    step, record = page.locator('[data-step="TIMED"]'), page.get_by_label("Record of batch 1")
    plant.baton("batch", "start", "T")
    expect(step).to_contain_text("running")
    nodes = [*plant.copies, "g1", "g1b"]
    plant.kill(*nodes)
    plant.start(*nodes)
    plant.wait_until_whole()

    expect(question).to_contain_text("nothing says how much longer")
    picture(page, "dose-question")
    expect(question.locator("label")).to_have_text("s")
    for part in [question.locator("b"), question.locator("label")]:
        assert part.evaluate("it => it.scrollWidth <= it.clientWidth"), "its words overlap"
    expect(button(page, "Resume")).to_be_disabled()
    expect(record).to_contain_text("(seconds fed, at most) unknown")
    for typed in ["1 min", "0:22", "-1"]:
        enter(page, "TIMED", typed)
        expect(receipt(page)).to_contain_text(re.compile(rf"Refused “{typed}” for TIMED.* a number from [\d.]+ to [\d.]+ s\."))
    enter(page, "TIMED", "22,5")
    expect(receipt(page)).to_contain_text("Answer 22.5 s")
    expect(question).to_have_count(0)
    confirm(page, button(page, "Resume"))

    expect(question).to_contain_text("K1-UREA has been on for 0 to 2.")
    picture(page, "dose-second-question")
    expect(question.get_by_role("textbox")).to_have_value("")
    enter(page, "TIMED", "22.5")
    expect(receipt(page)).to_contain_text("Refused “22.5” for TIMED")
    enter(page, "TIMED", 0)
    expect(question).to_have_count(0)
    confirm(page, button(page, "Resume"))
    expect(state).to_have_text("Complete")
    picture(page, "dose-complete")
    expect(step).to_contain_text(re.compile(r"\(seconds fed, at least\) 25\."))
    expect(step).to_contain_text(re.compile(r"\(seconds that K1-FORMALIN ran over, at most\) 2\."))
    expect(record).to_contain_text("answered (seconds fed) 22.5")
    expect(record).to_contain_text("answered (seconds fed by K1-UREA) 0")


with Plant(sys.argv[2]) as plant, browser(plant.manifest["console"]) as page:
    expect(page.locator(".bar")).to_be_visible()
    globals()[sys.argv[1]](plant, page)
