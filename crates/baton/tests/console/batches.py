"""An operator makes a batch in the example's kettle, in Chromium: `batches.py STORY PLANT`.

With `PICTURES` set to a folder, it leaves pictures of the page there.
"""

import json
import re
import sys
from pathlib import Path

from playwright.sync_api import expect
from rig import Plant, browser, confirm, enter, eventually, go, intercept, picture
from steps import button, new_token, receipt


def kettle(plant, page):
    go(page, "line-01/batches")
    state = page.locator(".batch-state")
    page.get_by_role("textbox", name="Formalin").fill("1,400")
    confirm(page, button(page, "Start"))
    expect(page.locator(".receipt")).to_contain_text("could mean 1.4 or 1400")
    picture(page, "batch-start")
    page.get_by_role("textbox", name="Formalin").fill("700,5")
    page.get_by_role("textbox", name="Urea", exact=True).fill("250")
    confirm(page, button(page, "Start"))
    expect(page.locator('[data-step="FORMALIN"]')).to_contain_text("running")
    plant.kill(plant.wait_until_whole())

    expect(page.locator("form.waiting")).to_contain_text("Take a sample")
    picture(page, "console-batches")
    button(page, "Hold").click()
    expect(page.get_by_role("alert")).to_contain_text(["an operator held it"])
    expect(state).to_have_text("Held")
    picture(page, "batch-held")
    confirm(page, button(page, "Resume"))
    enter(page, "CONDENSE", 16)
    expect(state).to_have_text("Complete")
    expect(page.get_by_label("Record of batch 1")).to_contain_text("state complete")
    picture(page, "batch-complete")

    with page.expect_download() as download:
        button(page, "Export").click()
    record = json.loads(Path(download.value.path()).read_text())
    charged = {step["name"]: step["outputs"].get("Charged") for step in record["batch"]["steps"]}
    assert 700.5 <= charged["FORMALIN"] < 715 and 250 <= charged["UREA"] < 260, charged
    assert [line["text"] for line in record["lines"] if line["kind"] == "cause"] == ["an operator held it"]
    assert record["is_whole"]


def rival_edits(plant, page):
    def amounts():
        return {it["name"]: it["amounts"] for it in plant.call("/v1/formulas?confirm=true")["formulas"]}

    plant.baton("batch", "formula", "set", "UF", "E1", "Urea=260", "Formalin=710")
    go(page, "line-01/batches")
    button(page, "New formula of UF").click()
    form = page.locator("form.formula")
    urea = form.get_by_role("textbox", name="Urea", exact=True)
    form.get_by_role("textbox", name="Formula's name").fill("E1")
    urea.fill("270")
    confirm(page, button(page, "Save"))
    expect(receipt(page)).to_contain_text("There is a formula E1 already")

    button(page, "Change").click()
    expect(urea).to_have_value("260")
    urea.fill("280")
    plant.baton("batch", "formula", "set", "UF", "E1", "Formalin=720")
    expect(page.get_by_role("region", name="Formulas").get_by_role("alert")).to_contain_text("has changed E1 meanwhile")
    expect(urea).to_have_value("280")
    confirm(page, button(page, "Save"))
    expect(receipt(page)).to_contain_text("has changed formula E1 meanwhile")
    assert amounts() == {"E1": {"Urea": 260, "Formalin": 720}}
    button(page, "Change").click()
    expect(urea).to_have_value("260")
    urea.fill("280")
    confirm(page, button(page, "Save"))
    eventually(lambda: amounts() == {"E1": {"Urea": 280, "Formalin": 720}}, "both engineers' changes")

    plant.baton("batch", "start", "UF", "--formula", "E1")
    plant.baton("batch", "hold")
    form = page.get_by_role("form", name="Set amounts")
    urea = form.get_by_role("textbox", name="Urea", exact=True)
    urea.fill("300")
    plant.baton("batch", "set", "Urea=290", "Formalin=730")
    expect(form).to_contain_text("in place of 290")
    expect(urea).to_have_value("300")
    confirm(page, button(page, "Set amounts"))
    eventually(lambda: plant.call("/v1/batches")[0]["batches"][0]["corrected"] == {"Urea": 300, "Formalin": 730}, "both")
    expect(receipt(page)).to_contain_text("It is in the batch's record")
    plant.baton("batch", "set", "Urea=310")
    expect(urea).to_have_value("310")


def lots(plant, page):
    go(page, "line-01/batches")
    button(page, "New formula of UF").click()
    form = page.locator("form.formula")
    form.get_by_role("textbox", name="Formula's name").fill("<b>E1")
    form.get_by_role("textbox", name="Urea", exact=True).fill("260")
    confirm(page, button(page, "Save"))
    expect(page.locator("[data-formula]")).to_contain_text("<b>E1")
    expect(form).to_have_count(0)
    page.get_by_role("textbox", name="Lot number").fill("<i>L7")
    button(page, "<b>E1").click()
    expect(page.get_by_role("textbox", name="Urea", exact=True)).to_have_value("260")
    picture(page, "batch-formula")
    confirm(page, button(page, "Start"))
    expect(page.get_by_role("heading", name="Batch 1 of UF, lot <i>L7, formula <b>E1")).to_be_visible()
    [batch] = plant.call("/v1/batches")[0]["batches"]
    assert batch["parameters"]["Urea"] == 260, batch


def corrections(plant, page):
    plant.baton("batch", "start", "UF", "Formalin=700", "Urea=250")
    go(page, "line-01/batches")
    expect(page.locator("form.waiting")).to_contain_text("Take a sample")
    expect(page.locator('[data-step="UREA"] td').nth(3)).to_have_text("Amount 250Settle 2.5 s")
    button(page, "Hold").click()
    expect(page.locator(".batch-state")).to_have_text("Held")
    record = page.get_by_label("Record of batch 1")
    page.get_by_role("textbox", name="Urea", exact=True).fill("260")
    confirm(page, button(page, "Set amounts"))
    expect(record).to_contain_text("set Urea 260 was 250")
    expect(page.get_by_role("textbox", name="Urea", exact=True)).to_have_attribute("value", "260")
    confirm(page, button(page.locator('[data-step="DISCHARGE"]'), "Skip"))
    expect(page.locator('[data-step="DISCHARGE"]')).to_contain_text("skipped")
    button(page, "WEIGH").click()
    page.get_by_role("textbox", name="Amount").fill("20")
    page.get_by_role("textbox", name="Settle").fill("1.5")
    picture(page, "batch-corrections")
    confirm(page, button(page, "Run WEIGH"))
    expect(page.locator('[data-step="WEIGH.hand1"]')).to_contain_text("complete")
    expect(page.locator('[data-step="WEIGH.hand1"]')).to_contain_text("Settle 1.5 s")
    expect(page.locator(".batch-state")).to_have_text("Held")
    go(page, "line-01/loops/K1-AGITATOR")
    expect(page.locator(".owner")).to_contain_text("K1 batch 1")


def comparison(plant, page):
    go(page, "line-01/batches")
    table = page.get_by_label("Ended batches")
    for lot in ['=HYPERLINK("x")', "<b>L2"]:
        plant.baton("batch", "start", "UF", "--lot", lot)
        plant.baton("batch", "abort")
        expect(table).to_contain_text(lot)
    picture(page, "batch-comparison")
    table.get_by_role("searchbox").fill("hyper")
    expect(table.locator("tbody tr")).to_have_count(1)
    with page.expect_download() as download:
        button(page, "Save as CSV").click()
    heading, row = Path(download.value.path()).read_text(encoding="utf-8-sig").splitlines()
    assert '"Urea (kg)"' in heading and row.startswith('''"K1",1,"'=HYPERLINK(""x"")","UF","","aborted"'''), (heading, row)


def rivals(plant, page):
    other = page.context.browser.new_page(service_workers="block")
    intercept(other)
    other.goto(plant.nodes["b"]["http"])
    other.get_by_label("Token").fill(new_token(plant, page, "bob", "operator"))
    button(other, "Sign in").click()
    expect(other.locator(".bar")).to_be_visible()
    amounts = {page: 700, other: 800}
    for its, amount in amounts.items():
        go(its, "line-01/batches")
        its.get_by_role("textbox", name="Formalin").fill(str(amount))
    # Neither page hears of the other's start before it has given its own.
    for its in amounts:
        its.route("**/v1/batches", lambda route: route.abort())
    for its in amounts:
        its.evaluate("""() => {
            const start = document.querySelector(".recipe button");
            start.click();
            setTimeout(() => start.click(), 400);
        }""")

    def is_told(its):
        return "has started it already" in receipt(its).inner_text()

    [loser] = eventually(lambda: list(filter(is_told, amounts)), "the later to be told who was first")
    [winner] = amounts.keys() - {loser}
    expect(receipt(winner)).not_to_contain_text(re.compile("Sending|Refused|Outcome unknown"))
    page.unroute("**/v1/batches")
    expect(page.locator('[data-step="FORMALIN"]')).to_contain_text(f"Amount {amounts[winner]}")

    plant.baton("force", "set", "K1-TEMP", "90", "--for", "1h")
    expect(page.get_by_label("Record of batch 1")).to_contain_text("K1-TEMP 90 forced")
    button(page, "Hold").click()
    expect(page.locator(".batch-state")).to_have_text("Held")
    confirm(page, button(page, "Resume"))
    expect(page.locator(".batch-state")).to_have_text("Running")
    plant.kill("g1", "g1b")
    expect(page.locator(".batch-state")).to_have_text("Not known to be running")
    go(page, "line-01/records")
    expect(page.locator("tr", has_text="BATCH.RESTART")).to_contain_text(["restart the batch"])


story = globals()[sys.argv[1]]
is_routed = story is rivals
with Plant(sys.argv[2]) as plant, browser(plant.manifest["console"], is_routed=is_routed) as page:
    expect(page.locator(".bar")).to_be_visible()
    story(plant, page)
