"""An operator makes a batch in the example's kettle, in Chromium: `batches.py STORY PLANT`.

With `PICTURES` set to a folder, it leaves pictures of the page there.
"""

import json
import sys
from pathlib import Path

from playwright.sync_api import expect
from rig import Plant, browser, confirm, enter, go, picture


def kettle(plant, page):
    def button(name):
        return page.get_by_role("button", name=name, exact=True)

    go(page, "line-01/batches")
    state = page.locator(".batch-state")
    page.get_by_role("textbox", name="Formalin").fill("1,400")
    confirm(page, button("Start"))
    expect(page.locator(".receipt")).to_contain_text("could mean 1.4 or 1400")
    picture(page, "batch-start")
    page.get_by_role("textbox", name="Formalin").fill("700,5")
    page.get_by_role("textbox", name="Urea", exact=True).fill("250")
    confirm(page, button("Start"))
    expect(page.locator('[data-step="FORMALIN"]')).to_contain_text("running")
    plant.kill(plant.wait_until_whole())

    expect(page.locator("form.waiting")).to_contain_text("Take a sample")
    picture(page, "console-batches")
    button("Hold").click()
    expect(page.get_by_role("alert")).to_contain_text("an operator held it")
    expect(state).to_have_text("Held")
    picture(page, "batch-held")
    confirm(page, button("Resume"))
    enter(page, "CONDENSE", 16)
    expect(state).to_have_text("Complete")
    expect(page.get_by_label("Record of batch 1")).to_contain_text("state complete")
    picture(page, "batch-complete")

    with page.expect_download() as download:
        button("Export").click()
    record = json.loads(Path(download.value.path()).read_text())
    charged = {step["name"]: step["outputs"].get("Charged") for step in record["batch"]["steps"]}
    assert 700.5 <= charged["FORMALIN"] < 715 and 250 <= charged["UREA"] < 260, charged
    assert [line["text"] for line in record["lines"] if line["kind"] == "cause"] == ["an operator held it"]
    assert record["is_whole"]


with Plant(sys.argv[2]) as plant, browser(plant.manifest["console"]) as page:
    expect(page.locator(".bar")).to_be_visible()
    globals()[sys.argv[1]](plant, page)
