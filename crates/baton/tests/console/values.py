"""No value is shown without its quality, its marks and its digits, in Chromium: `values.py STORY PLANT`."""

import re
import sys
import time
from datetime import datetime

from playwright.sync_api import expect
from rig import Plant, browser, confirm, enter, eventually, go, picture, shown
from steps import button, depths, export, pen, receipt


def run_stirrer(plant, page):
    go(page, "line-01/loops/T-STIRRER")
    plant.baton("set", "T-STIRRER.CMD=1")
    expect(shown(page, "T-STIRRER.STATE")).to_have_text("Running")


def stopped_motor(plant, page):
    run_stirrer(plant, page)
    holder = plant.wait_until_whole()
    plant.kill(*(copy for copy in plant.copies if copy != holder))
    expect(page.get_by_role("alert")).to_contain_text("Output has stopped")
    expect(shown(page, "T-STIRRER.STATE")).to_have_text("Unknownstale")
    expect(page.locator("main .value, main .mode").filter(has_text=re.compile("Running|AUTO"))).to_have_count(0)
    expect(pen(page, "T-STIRRER.STATE")).not_to_have_attribute("d", re.compile("H100$"))
    picture(page, "stopped-motor")
    rows = [(row["T-STIRRER.STATE"], row["T-STIRRER.STATE quality"]) for row in export(page)]
    assert ("1", "good") in rows and rows[-1] == ("", "stale"), rows


def old_alarm_value(plant, page):
    plant.baton("set", "T-TAH.LIMIT=10")
    value = page.locator('[data-alarm="T-TAH"] .number')
    go(page, "line-01/alarms")
    expect(value).to_have_text(re.compile(r"^[\d.]+ ?°C$"))
    plant.kill("g1")
    expect(value).to_contain_text("stale")
    go(page, "/alarms")
    expect(page.get_by_role("columnheader", name="Line")).to_be_visible()
    expect(value).to_contain_text("stale")
    eventually(lambda: plant.call("/v1/alarms")["quality"] == "stale", "the answer to doubt itself")


def unread_permissive(plant, page):
    go(page, "line-01/loops/T-PUMP")
    row = page.locator(".row", has_text="Blocked by")
    expect(row).to_have_text("Blocked by–")
    plant.kill("g2")
    expect(row).to_have_text(re.compile(r"^Blocked byU-LT > 10\s*stale$"))
    plant.start("g2")
    expect(row).to_have_text("Blocked by–")


def listed_interlocks(plant, page):
    go(page, "line-01/loops/T-PUMP")
    rows, seal = page.locator(".interlock"), "No <b>seal</b> water (SEAL < 5 for 3600 s)"
    expect(rows).to_have_text(["clear U-LT > 99", f"clear {seal}"])
    plant.call("/v1/write", {"points": {"T-SEAL": 1}})
    expect(rows).to_have_text(["clear U-LT > 99", f"holds {seal}"])
    plant.kill("g2")
    expect(rows.first).to_contain_text("unknown")


def unknown_journal(plant, page):
    go(page, "line-01/loops/T-TIC")
    expect(page.locator(".detail .mode")).to_be_visible()
    plant.kill(*plant.copies)
    go(page, "line-01/alarms")
    expect(page.get_by_role("region", name="Journal")).to_contain_text("The journal is not known.")


def dead_program(plant, page):
    go(page, "line-01/programs")
    state = page.locator(".running")
    expect(state).to_have_text("Running")
    plant.kill("g1")
    expect(state).to_have_text("Not known to be running")
    plant.start("g1")
    expect(state).to_have_text("Running")
    plant.kill(*plant.copies)
    expect(state).to_have_text("Not known to be running")


def marks(plant, page):
    run_stirrer(plant, page)
    go(page, "line-01/forces")
    for subject in ("T-STIRRER.INTERLOCK1", "T-TIC.INTERLOCK1"):
        page.get_by_label("Sensor, actuator or interlock").fill(subject)
        confirm(page, button(page, "Bypass"))
        expect(receipt(page)).to_contain_text(f"Saved Bypass {subject}")
    plant.baton("force", "set", "T-TEMP", "115.5", "--for", "1h")
    go(page, "line-01/alarms")
    expect(page.locator('[data-alarm="T-TAH"] .number')).to_have_text("115.50°Cforced")

    go(page, "line-01/loops/T-STIRRER")
    expect(shown(page, "T-STIRRER.STATE")).to_have_text("Runningbypassed")
    expect(page.locator(".row", has_text="TEMP > 110")).to_have_text(["BypassedTEMP > 110", "Interlocksbypassed TEMP > 110"])
    eventually(lambda: export(page)[-1]["T-STIRRER.STATE quality"] == "bypassed", "the mark in the export")
    last = export(page)[-1]
    assert last["T-STIRRER.STATE unit"] == "Running", last
    go(page, "line-01/loops/T-TIC")
    expect(page.locator(".detail .mode")).to_have_text("AUTObypassed")
    eventually(lambda: export(page)[-1]["T-TEMP quality"] == "forced", "the mark in the export")
    picture(page, "marks")

    plant.baton("force", "release", "T-TEMP")
    go(page, "line-01/alarms")
    entries = page.get_by_role("region", name="Journal").locator("tr", has_text="T-TAH")
    expect(entries).to_have_text([re.compile(r"\d°CReturned"), re.compile("115.5°CforcedRaised")])


def kept_states(plant, page):
    run_stirrer(plant, page)
    plant.baton("force", "bypass", "T-STIRRER.INTERLOCK1", "--for", "1h")

    def is_told():
        time.sleep(1)
        rows = [(row["T-STIRRER.STATE unit"].lower(), row["T-STIRRER.STATE quality"]) for row in export(page)]
        return ("running", "forced or bypassed") in rows

    eventually(is_told, "the state's name and mark in the export")


def causes_and_units(plant, page):
    plant.baton("set", "T-PUMP.CMD=1", "T-DOSE=12")
    go(page, "line-01/loops/T-PUMP")
    expect(shown(page, "T-PUMP.STATE")).to_have_text("Running")
    plant.baton("force", "set", "T-PT", "9", "--for", "1h")
    go(page, "line-01/alarms")
    journal = page.get_by_role("region", name="Journal")
    expect(journal.locator("tr", has_text="T-BOTH")).to_contain_text("DOSE > 10 AND PT > 8 is trueforcedRaised")

    plant.kill("g2")
    cause = "a bad reading in the interlock U-TEMP > 90"
    expect(journal.locator("tr", has_text="SYS-TRIP-T-PUMP")).to_contain_text(cause)
    go(page, "line-01/loops/T-PUMP")
    expect(page.locator(".row", has_text="First out")).to_contain_text(cause)
    go(page, "line-01/records")
    expect(page.locator("tr", has_text="T-DOSE")).to_contain_text("0 → 12 kg")


def digits(plant, page):
    go(page, "line-01/points/T-SHARE.Ratio")
    expect(page.locator('td [data-point="T-SHARE.Ratio"] b')).to_have_text("0.4")
    levels = [float(it) for it in page.locator(".level").all_text_contents()]
    assert 0.3 < min(levels) < 0.4 < max(levels) < 0.5, levels
    expect(page.locator("tr", has_text="T-SHARE.Each")).to_contain_text("-32768 to 32767")
    plant.baton("set", "T-SPARE2=0.004")
    expect(page.locator('td [data-point="T-SPARE2"] b')).to_have_text("0.004")


def typed_forces(plant, page):
    go(page, "line-01/forces")
    for subject, typed, verdict in [
        ("T-TEMP", "on", "from 0 to 150"),
        ("T-STIRRER", "", "from 0 to 100 %."),
        ("T-STIRRER", "on", "Saved Force T-STIRRER to 100 %"),
    ]:
        page.get_by_label("Sensor, actuator or interlock").fill(subject)
        page.get_by_label("Value").fill(typed)
        confirm(page, button(page, "Force"))
        expect(receipt(page)).to_contain_text(verdict)


def records(plant, page):
    go(page, "line-01/loops/T-TIC")
    eventually(lambda: plant.value("T-TIC.OUT") > 1, "the valve to open")
    button(page, "MAN").click()
    expect(page.get_by_label("T-TIC.MAN")).to_be_enabled()
    eventually(lambda: plant.value("T-TIC.ACTUAL") == 0, "manual")
    output = plant.value("T-TIC.OUT")
    enter(page, "T-TIC.MAN", 55)
    expect(receipt(page)).to_contain_text("Saved T-TIC.MAN")
    plant.baton("set", "T-TAH.SHELVE=1")
    go(page, "line-01/records")
    page.get_by_role("searchbox").fill("t-tic.man")
    what = page.locator("tbody td.text")
    expect(what).to_have_text([re.compile("→ 55")])
    assert abs(float(what.inner_text().split()[0]) - output) < 0.01, (what.inner_text(), output)
    page.get_by_role("searchbox").fill("t-tah")
    button(page, "Alarms").click()
    expect(page.locator("tr", has_text="engineer")).to_contain_text([re.compile("T-TAH.SHELVE.*shelve for 1 h")])


def open_flow(page):
    go(page, "line-01/points/T-FLOW")
    flow = page.locator('.legend [data-point="T-FLOW"]')
    expect(flow).to_have_class("value good")
    button(page, "15 min").click()
    return flow


def steady_export(plant, page):
    open_flow(page)
    button(page, "1 min").click()
    for _ in range(3):
        button(page, "Zoom in").click()
    # Its only change is then before the ten seconds in view.
    page.wait_for_timeout(10_500)
    eventually(lambda: list(export(page)[0].values())[1:] == ["80", "good", "L/min"], "the value in force, with its unit")


def set_flow(plant, value):
    """Returns once every history has it. Each samples for itself, and the page may ask any."""
    plant.baton("set", f"T-FLOW={value}")

    def is_kept(copy):
        now = int(time.time() * 1000)
        try:
            answer = plant.call("/v1/history", {"points": ["T-FLOW"], "from_ms": now - 60_000, "to_ms": now}, copy)
        except OSError:
            return False
        return [kept for _, kept, quality in answer["points"]["T-FLOW"] if quality == "good"][-1:] == [value]

    eventually(lambda: all(map(is_kept, plant.copies)), f"{value} in every history")


def slow_clock(plant, page):
    page.add_init_script("{ const { now } = Date; Date.now = () => now() - 120_000; }")
    set_flow(plant, 80)
    set_flow(plant, 130)
    page.reload()
    open_flow(page)
    eventually(lambda: len(depths(page, "T-FLOW")) == 2, "the step, which this page never saw")
    last = [row for row in export(page) if row["T-FLOW"]][-1]
    assert last["T-FLOW"] == "130" and time.time() - datetime.fromisoformat(last["time"]).timestamp() < 90, last


def cut_off_browser(plant, page):
    set_flow(plant, 80)
    # A browser that is told to be offline keeps its open streams, so the page's are ended for it.
    page.evaluate("""() => {
        const { fetch } = window;
        window.cut = new AbortController();
        window.fetch = (url, options) => fetch(url, { ...options, signal: AbortSignal.any([options.signal, cut.signal]) });
    }""")
    flow = open_flow(page)
    page.evaluate("() => cut.abort()")
    expect(flow).to_contain_text("stale")
    set_flow(plant, 120)
    set_flow(plant, 80)
    page.evaluate("() => { cut = new AbortController(); }")
    expect(flow).to_have_class("value good")
    eventually(lambda: len(depths(page, "T-FLOW")) == 3, "the hole to be filled")


def earlier_unit(plant, page):
    set_flow(plant, 70)
    set_flow(plant, 80)
    file = plant.directory.parent / "skid/skid.toml"
    file.write_text(file.read_text().replace("L/min", "m3/h") + "[history]\n")
    plant.baton("apply", "plant", file, "--yes")
    set_flow(plant, 5)
    open_flow(page)
    expect(page.locator(".trend-tools")).to_contain_text("the past in L/min")
    assert len(depths(page, "T-FLOW")) <= 2
    rows = {(row["T-FLOW"], row["T-FLOW unit"]) for row in export(page)}
    assert {("70", "L/min"), ("5", "m3/h")} <= rows and ("70", "m3/h") not in rows, rows


def small_screens(plant, page):
    def overflows(selector):
        return page.locator(selector).evaluate_all("all => all.some((it) => it.scrollWidth > it.clientWidth + 1)")

    plant.baton("set", "T-TAH.LIMIT=10")
    go(page, "line-01/points")
    expect(page.locator('td [data-point="T-FLOW"]')).to_contain_text("80")
    picture(page, "points-1280")
    assert not overflows(".points .scroll")

    page.set_viewport_size({"width": 390, "height": 844})
    picture(page, "phone-points")
    assert not overflows(".points .scroll")
    go(page, "line-01/loops/T-TIC")
    for point, box in (("T-TIC.SP", "T-TIC.SP"), ("T-TIC.OUT", "T-TIC.MAN")):
        expect(shown(page, point)).to_have_class("value good")
        value, entry = shown(page, point).locator("small").bounding_box(), page.get_by_label(box).bounding_box()
        assert value["x"] + value["width"] <= entry["x"] or value["y"] + value["height"] <= entry["y"], (value, entry)
    picture(page, "phone-loops")
    assert not overflows(".tabs a, .tabs, main, .row > .value")
    go(page, "line-01/alarms")
    expect(button(page.locator('[data-alarm="T-TAH"]'), "Acknowledge")).to_be_in_viewport(ratio=1)
    picture(page, "phone-alarms")


with Plant(sys.argv[2]) as plant, browser(plant.manifest["console"], 1280, 800) as page:
    expect(page.locator(".bar")).to_be_visible()
    globals()[sys.argv[1]](plant, page)
