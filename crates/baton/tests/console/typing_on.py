"""What was typed keeps its meaning through revisions, or the page says that it went: `typing_on.py STORY PLANT`."""

import os
import re
import signal
import sys
from contextlib import suppress
from pathlib import Path

from playwright.sync_api import TimeoutError, expect
from rig import Plant, browser, confirm, eventually, go, shown, trust
from steps import button, receipt

KETTLE, SKID = "examples/resin-kettle/kettle.toml", "skid/skid.toml"


def revise(plant, line_file, old, new, edited=None):
    file = plant.directory.parent / (edited or line_file)
    assert old in file.read_text()
    file.write_text(file.read_text().replace(old, new))
    plant.baton("apply", "plant", line_file, "--yes")


def batches(plant):
    return [batch for unit in plant.call("/v1/batches") for batch in unit["batches"]]


def start_after_a_revision(page):
    """The page may show the new unit before it learns of the revision, which then takes a first click back."""
    for _ in range(5):
        button(page, "Start").click()
        page.wait_for_timeout(400)
        with suppress(TimeoutError):
            return button(page, "Confirm").click(timeout=2000)
    raise AssertionError("Start asks for no second click")


def amount_in_a_new_unit(plant, page):
    go(page, "line-01/batches")
    formalin, urea = (page.get_by_label(name, exact=True) for name in ("Formalin", "Urea"))
    formalin.fill("900")
    urea.fill("9999")
    confirm(page, button(page, "Start"))
    expect(receipt(page)).to_contain_text(re.compile("Refused.*9999"))
    revise(plant, KETTLE, '"Formalin", unit = "kg"', '"Formalin", unit = "lb"')
    expect(page.locator("form.recipe")).to_contain_text("lb")
    urea.fill("500")
    start_after_a_revision(page)
    expect(receipt(page)).to_contain_text(re.compile("Refused.*from kg to lb"))
    expect(formalin).to_have_value("")
    assert not batches(plant)
    formalin.fill("1500")
    confirm(page, button(page, "Start"))
    eventually(lambda: page.wait_for_timeout(1) or batches(plant), "the batch")


def renamed(plant, page):
    go(page, "line-01/batches")
    page.get_by_label("Formalin", exact=True).fill("900")
    page.get_by_label("Urea", exact=True).fill("333")
    revise(plant, KETTLE, '"Urea"', '"Prills"')
    expect(page.get_by_role("alert")).to_contain_text("What you typed is gone: Urea 333.")
    expect(button(page, "Start")).to_be_disabled()
    expect(page.get_by_label("Formalin", exact=True)).to_have_value("900")
    button(page, "I have checked the amounts").click()
    expect(button(page, "Start")).to_be_enabled()

    revise(plant, KETTLE, 'name = "UF"', 'name = "UF2"')
    expect(page.get_by_role("alert")).to_contain_text(re.compile("the recipe UF.*gone: Formalin 900"))
    expect(button(page, "Start")).to_have_count(0)
    button(page, "UF2").click()
    expect(button(page, "Start")).to_be_enabled()


def interrupted(plant, page):
    go(page, "line-01/batches")
    formalin = page.get_by_label("Formalin", exact=True)
    default = formalin.input_value()
    formalin.fill("900")
    go(page, "line-01/alarms")
    expect(formalin).to_have_count(0)
    go(page, "line-01/batches")
    expect(formalin).to_have_value("900")

    plant.baton("batch", "start", "UF", "--plant", "plant")
    expect(formalin).to_have_count(0)
    plant.baton("batch", "abort", "--plant", "plant")
    expect(formalin).to_have_value("900", timeout=120_000)
    revise(plant, KETTLE, '"Formalin", unit = "kg"', '"Formalin", unit = "lb"')
    expect(page.locator("form.recipe")).to_contain_text("lb")
    start_after_a_revision(page)
    expect(receipt(page)).to_contain_text(re.compile("Refused.*from kg to lb"))
    go(page, "line-01/alarms")
    expect(formalin).to_have_count(0)
    go(page, "line-01/batches")
    expect(formalin).to_have_value("")

    formalin.fill("1500")
    confirm(page, button(page, "Start"))
    expect(formalin).to_have_count(0)
    plant.baton("batch", "abort", "--plant", "plant")
    expect(formalin).to_have_value(default, timeout=120_000)


def undone(plant, page):
    go(page, "line-01/points/T-TIC.SP")
    box = page.get_by_role("textbox", name="T-TIC.SP", exact=True)
    box.press_sequentially("80")
    revise(plant, SKID, "°C", "°F")
    expect(page.get_by_role("region", name="T-TIC.SP", exact=True)).to_contain_text("°F")
    box.press("Enter")
    expect(receipt(page)).to_contain_text(re.compile("Refused.*from °C to °F"))
    box.press("Control+z")
    expect(box).to_have_value("")


def force_in_a_new_unit(plant, page):
    go(page, "line-01/forces")
    page.get_by_label("Sensor, actuator or interlock").fill("T-TEMP")
    expect(page.locator(".force")).to_contain_text("°C")
    page.get_by_label("Value").fill("80")
    revise(plant, SKID, "°C", "°F")
    expect(page.locator(".force")).to_contain_text("°F")
    confirm(page, button(page, "Force"))
    expect(receipt(page)).to_contain_text(re.compile("Refused.*from °C to °F"))
    expect(page.get_by_label("Value")).to_have_value("")
    assert not plant.call("/v1/forces")
    page.get_by_label("Value").fill("120")
    confirm(page, button(page, "Force"))
    expect(receipt(page)).to_contain_text("Force T-TEMP to 120 °F")


def namesakes(plant, page):
    block = "FUNCTION_BLOCK Tally\nVAR Each : INT; END_VAR\n    Each := 888;\nEND_FUNCTION_BLOCK\n"
    other = "PROGRAM Other\nVAR Each : INT; END_VAR\n    Each := 777;\nEND_PROGRAM\n"
    revise(plant, SKID, "PROGRAM Share", f"{block}{other}PROGRAM Share", edited="skid/share.st")
    go(page, "line-01/programs")
    rows = page.locator(".listing tr")
    expect(rows.filter(has_text="Each := 100 / Parts").locator('[data-point="T-SHARE.Each"] b')).to_have_text("20")
    for text in ("Each := 777", "Each := 888"):
        expect(rows.filter(has_text=text)).to_have_count(1)
        expect(rows.filter(has_text=text).locator(".value")).to_have_count(0)


def reloaded_trend(plant, page):
    go(page, "line-01/loops/T-TIC")
    button(page, "15 min").click()
    page.reload()
    expect(button(page, "15 min")).to_have_attribute("aria-pressed", "true")
    expect(page.locator(".trend-tools")).to_contain_text("no history is kept")


def every_change(plant, page):
    file = plant.directory.parent / SKID
    names = '", span = [0, 1] }, { name = "'.join(f"A_POINT_WITH_A_VERY_LONG_NAME_{letter}" for letter in "ABCDEF")
    file.write_text(file.read_text().replace("SPARE2", names))
    revise(plant, SKID, "°C", "°F")
    for place, region in [("redundancy", "Revisions"), ("records", "Records")]:
        go(page, f"line-01/{place}")
        for change in ("T-SPARE2", "LONG_NAME_A", "T-TEMP: unit"):
            expect(page.get_by_role("region", name=region)).to_contain_text(change)


def frozen_copies(plant, page):
    holders = page.get_by_role("region", name="Holders")
    expect(holders.locator(".chip.holder")).to_have_count(1)
    plant.signal(signal.SIGSTOP, *plant.copies)
    expect(holders).to_contain_text("Not known")
    plant.signal(signal.SIGCONT, *plant.copies)
    go(page, "line-01/loops/T-TIC")
    expect(shown(page, "T-TIC.SP")).to_have_class("value good")
    expect(page.locator(".detail .meter.stale")).to_have_count(0)
    plant.signal(signal.SIGSTOP, *plant.copies)
    expect(page.locator(".detail .meter.stale")).to_have_count(1)


directory = Path(sys.argv[2])
if authority := next(directory.rglob("authority.pem"), None):
    os.environ.update(HOME=str(directory.parent / "home"), SSL_CERT_FILE=str(authority))
    trust(directory.parent / "home/.pki/nssdb", authority)
with Plant(directory) as plant, browser(plant.manifest["console"]) as page:
    expect(page.locator(".bar")).to_be_visible()
    assert page.url.startswith("https://") == ("BATON_TEST_IS_APART" in os.environ)
    globals()[sys.argv[1]](plant, page)
