"""An operator at the console, in Chromium: `stories.py STORY PLANT`. `cargo test` runs each story."""

import csv
import json
import re
import signal
import shutil
import sys
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from subprocess import CalledProcessError

from crowd import Crowd
from playwright.sync_api import expect
from rig import Plant, browser, confirm, enter, eventually, go, picture


def shown(page, point):
    """A point's value, wherever the faceplate or its trend shows it."""
    return page.locator(f'.detail [data-point="{point}"]').first


def wait_until_near(page, point, wanted):
    def is_near():
        text = shown(page, point).locator("b").inner_text()
        return text != "–" and abs(float(text) - wanted) < 0.2

    eventually(is_near, f"{point} to show {wanted}")


def heights(page, point):
    """Of a pen of the trend, in percent of its pane, from the oldest."""
    path = page.locator(f'.trend [data-pen="{point}"]').get_attribute("d")
    return [100 - float(y) for y in re.findall(r" ([\d.]+)", path)]


def figure(page, label):
    return page.locator(".figure").filter(has=page.get_by_text(label, exact=True)).locator("b")


def setpoint(plant, page):
    go(page, "line-01/loops/R01-FIC305")
    wait_until_near(page, "R01-FT305", 25)
    assert "token" not in page.url
    enter(page, "R01-FIC305.SP", 35)
    expect(page.get_by_role("status")).to_contain_text("✓ Saved")
    assert plant.value("R01-FIC305.SP") == 35
    wait_until_near(page, "R01-FT305", 35)
    measured, wanted = heights(page, "R01-FT305"), heights(page, "R01-FIC305.WSP")
    assert measured[-1] - measured[0] > 40 and abs(measured[-1] - wanted[-1]) < 3, (measured, wanted)

    expect(page.get_by_label("R01-FIC305.MAN")).to_be_disabled()
    page.get_by_role("button", name="MAN").click()
    enter(page, "R01-FIC305.MAN", 12)
    wait_until_near(page, "R01-FIC305.OUT", 12)

    go(page, "line-01/points")
    expect(page.locator("tbody tr").first).to_contain_text("LINE-BURST")
    page.get_by_role("searchbox").fill("r07 rcp11?")
    expect(page.locator("tbody tr")).to_have_count(10)
    page.get_by_role("link", name="R07-RCP113").click()
    enter(page, "R07-RCP113", 61.5)
    expect(page.locator('td [data-point="R07-RCP113"] b')).to_have_text("61.50")


def networks(plant, page):
    expect(figure(page, "Networks")).to_have_text("2 of 2 whole")
    unanswered = []
    for copy in plant.copies:
        page.context.route(plant.nodes[copy]["http"] + "/**", lambda route: unanswered.append(route))
    eventually(lambda: page.wait_for_timeout(100) or len(unanswered) >= len(plant.copies), "calls on the first network")
    go(page, "line-01/loops/R01-FIC305")
    wait_until_near(page, "R01-FT305", 25)
    enter(page, "R01-FIC305.SP", 35)
    expect(page.get_by_role("status")).to_contain_text("✓ Saved")
    wait_until_near(page, "R01-FT305", 35)


def overwriting(plant, page):
    go(page, "line-01/loops/R01-FIC305")
    box = page.get_by_role("spinbutton", name="R01-FIC305.SP", exact=True)
    with page.expect_response("**/v1/read"):
        box.fill("30")
    plant.baton("set", "R01-FIC305.SP=20")
    box.press("Enter")
    expect(page.get_by_role("status")).to_contain_text("Someone else changed it")
    wait_until_near(page, "R01-FIC305.SP", 20)
    enter(page, "R01-FIC305.SP", 30)
    wait_until_near(page, "R01-FIC305.SP", 30)


def trends(plant, page):
    # All this happens while no page shows the loop.
    page.wait_for_timeout(4000)
    plant.baton("set", "R01-FIC305.SP=35")
    eventually(lambda: abs(plant.value("R01-FT305") - 35) < 0.2, "the flow to follow")
    revised = plant.directory.parent / "next.toml"
    revised.write_text((plant.directory / "lines/line-01/line.toml").read_text().replace("{001..120}", "{001..121}"))
    plant.baton("apply", "plant", revised, "--yes")
    holder = plant.wait_until_whole()
    plant.kill(holder, f"{holder}.history")
    page.wait_for_timeout(4000)

    def has_risen():
        measured = heights(page, "R01-FT305")
        return measured and measured[-1] - measured[0] > 40

    go(page, "line-01/loops/R01-FIC305")
    eventually(has_risen, "the step that was made before the page opened")
    go(page, "line-01/trends")
    for point in ["R01-FT305", "R01-FIC305.SP", "R02-TT201"]:
        page.get_by_role("searchbox").fill(point)
        page.get_by_role("link", name=point, exact=True).click()
    expect(page.locator(".pane")).to_have_count(3)
    eventually(has_risen, "the same step")
    expect(page.locator(".mark", has_text="takes over")).to_have_count(1)
    expect(page.locator(".mark", has_text="Revision 2")).to_have_count(1)

    with page.expect_download() as download:
        page.get_by_role("button", name="Export CSV").click()
    rows = list(csv.DictReader(open(download.value.path())))
    assert (rows[0]["R01-FIC305.SP"], rows[-1]["R01-FIC305.SP"]) == ("25", "35"), rows
    assert abs(float(rows[-1]["R01-FT305"]) - 35) < 0.5 and rows[-1]["R01-FT305 quality"] == "good"

    # A drag over half of the minute.
    plot = page.locator(".trend").bounding_box()
    page.mouse.move(plot["x"] + plot["width"] * 0.5, plot["y"] + 50)
    page.mouse.down()
    page.mouse.move(plot["x"] + plot["width"] * 0.99, plot["y"] + 50)
    page.mouse.up()
    expect(page.locator(".trend-tools .flag")).to_have_text("past")
    first, *_, last = (datetime.strptime(tick[-8:], "%X") for tick in page.locator(".ticks span").all_inner_texts())
    assert 28 <= (last - first).seconds <= 31
    for _ in range(12):
        page.get_by_role("button", name="Earlier").click()
    eventually(lambda: not heights(page, "R01-FT305"), "a time before the plant began")
    page.get_by_role("button", name="Now").click()
    page.get_by_role("button", name="15 min").click()
    eventually(has_risen, "the step again")


def alarms(plant, page):
    go(page, "line-01/alarms")
    plant.baton("set", "R02-M206.TRIP=1")
    agitator, valve = (page.locator(f'[data-alarm="R02-XA{tag}"]') for tag in (206, 405))
    expect(agitator).to_contain_text("Unacknowledged")
    agitator.get_by_role("button", name="Acknowledge").click()
    expect(agitator).to_have_class("acknowledged")
    assert plant.value("R02-XA206.ACKED") == 1
    expect(page.get_by_role("region", name="Journal").locator("tr", has_text="R02-XA206").first).to_contain_text(
        "Acknowledged"
    )
    valve.get_by_role("combobox").select_option("8")
    expect(valve).to_contain_text("Shelved, 8.0 h left")

    plant.kill("g2")
    gateway = page.locator('[data-alarm="SYS-GATEWAY-g2"]')
    expect(gateway).to_contain_text("Gateway g2 is silent")
    gateway.get_by_role("button", name="Acknowledge").click()
    expect(gateway).to_contain_text("Acknowledged by engineer")
    page.reload()
    expect(gateway).to_have_class("acknowledged")
    plant.start("g2")
    expect(gateway).to_have_count(0)

    go(page, "line-01/loops/R02-XV405")
    expect(page.locator(".detail")).to_contain_text("M206.TRIP != 0")


def forces(plant, page):
    go(page, "line-01/forces")
    expect(page.get_by_text("Nothing is forced or bypassed")).to_be_visible()
    subject, value = page.get_by_label("Sensor, actuator or interlock"), page.get_by_label("Value")
    for name, to in [("R01-FV305", "80"), ("R01-FT305", "12.5")]:
        subject.fill(name)
        value.fill(to)
        confirm(page, page.get_by_role("button", name="Force", exact=True))
        expect(page.locator(f'[data-force="{name}"]')).to_contain_text(re.compile(f"Forced to {to}.*10 min.*engineer"))
    subject.fill("R01-XV405.INTERLOCK1")
    page.get_by_label("For", exact=True).select_option("60")
    confirm(page, page.get_by_role("button", name="Bypass", exact=True))
    expect(page.locator('[data-force="R01-XV405.INTERLOCK1"]')).to_contain_text(re.compile("LT404 > 95.*60 min"))
    subject.fill("R01-M206")
    confirm(page, page.get_by_role("button", name="Force", exact=True))
    expect(page.get_by_role("status")).to_contain_text("force it to 0 or 100")
    picture(page, "forces")

    go(page, "line-01/loops/R01-FIC305")
    expect(shown(page, "R01-FT305")).to_contain_text(re.compile("12.5.*forced"))
    expect(shown(page, "R01-FIC305.OUT")).to_contain_text(re.compile("80.*forced"))
    expect(page.locator(".forced-note")).to_have_count(2)
    picture(page, "forced-loop")
    go(page, "line-01/points")
    page.get_by_role("searchbox").fill("r01 fv30")
    expect(page.locator('td [data-point="R01-FV305"]')).to_contain_text(re.compile("80.*forced"))
    expect(page.locator('td [data-point="R01-FV302"] b')).to_have_text(re.compile(r"[45]\d\.\d"))
    picture(page, "actuators")

    page.get_by_role("link", name="3 forced").click()
    confirm(page, page.locator('[data-force="R01-FV305"]').get_by_role("button"))
    expect(page.locator("[data-force]")).to_have_count(2)


def records(plant, page):
    go(page, "line-01/loops/R01-FIC305")
    wait_until_near(page, "R01-FT305", 25)
    enter(page, "R01-FIC305.SP", 35)
    plant.call("/v1/write", {"points": {f"R03-RCP{at:03}": at / 2 for at in range(1, 121)}})
    plant.baton("set", "R02-M206.TRIP=1")
    go(page, "line-01/records")
    setpoint = page.locator("tr", has_text="R01-FIC305.SP")
    expect(setpoint).to_contain_text(re.compile("engineer.*25 → 35.*Saved"))
    expect(page.locator('[data-kind="alarm"]', has_text="R02-XA206")).to_contain_text("Raised")

    holder = plant.wait_until_whole()
    plant.kill(holder)
    expect(page.locator('[data-kind="takeover"]').first).to_contain_text("(holder failed)")
    expect(page.locator('[data-kind="system_alarm"]', has_text=f"{holder} is silent").first).to_be_visible()
    expect(setpoint).to_have_count(1)
    picture(page, "records")

    page.get_by_role("searchbox", name="Tags that begin with").fill("R03-RCP077")
    expect(page.locator("tbody tr")).to_have_text([re.compile("R03-RCP077.*→ 38.5")])
    for value in range(100):
        plant.call("/v1/write", {"points": {"R03-RCP077": value}})
    expect(page.locator("tbody tr").first).to_contain_text("98 → 99")
    page.get_by_role("button", name="Older").click()
    expect(page.locator("tbody tr")).to_have_text([re.compile("→ 38.5")])
    page.get_by_role("button", name="Takeovers").click()
    expect(page.get_by_text("No records match")).to_be_visible()


def takeover(plant, page):
    go(page, "line-01")
    # The page came from copy a. Make that the holder too, by way of another.
    for to in ("b", "a"):
        if plant.wait_until_whole() != to:
            confirm(page, page.locator(f'[data-copy="{to}"]').get_by_role("button"))
        expect(figure(page, "Holder")).to_have_text(f"Copy {to}")
    newest = page.get_by_role("region", name="Holders").locator("tbody tr").first
    expect(newest).to_contain_text("Planned handover")
    plant.wait_until_whole()
    eventually(lambda: page.evaluate("caches.match('/main.js').then(Boolean)"), "the console to keep its files")

    plant.kill("a")
    expect(figure(page, "Holder")).to_have_text(re.compile("Copy [bc]"))
    expect(newest).to_contain_text(re.compile(r"The holder failed.*\d ms"))
    expect(figure(page, "Redundancy")).to_have_text("No spare")
    expect(page.locator('[data-copy="a"]')).to_contain_text("Silent")

    go(page, "line-01/loops/R01-FIC305")
    page.reload()
    wait_until_near(page, "R01-FT305", 25)
    plant.start("a")
    plant.wait_until_whole()
    # A frozen copy sends no reset, so only its silence can tell the console to move on.
    source = page.locator(".source").inner_text()[-1]
    plant.signal(signal.SIGSTOP, source)
    expect(page.locator(".source")).to_have_text(re.compile(f"Live from copy [^{source}]"))
    enter(page, "R01-FIC305.SP", 30)
    expect(page.get_by_role("status")).to_contain_text("✓ Saved")
    wait_until_near(page, "R01-FT305", 30)


def outage(plant, page):
    go(page, "line-01/loops/R01-FIC305")
    wait_until_near(page, "R01-FT305", 25)
    plant.kill("a", "b")
    expect(page.get_by_role("alert")).to_contain_text("Output has stopped")
    expect(shown(page, "R01-FIC305.SP")).to_contain_text("stale")
    enter(page, "R01-FIC305.SP", 30)
    expect(page.get_by_role("status")).to_contain_text("Outcome unknown")

    baton, *words = page.locator(".command code").inner_text().split()
    assert baton == "baton"
    plant.baton(*words, "--yes")
    expect(page.get_by_role("alert")).to_contain_text("drives alone")
    expect(shown(page, "R01-FIC305.GAIN")).to_contain_text("unconfirmed")
    enter(page, "R01-FIC305.SP", 32)
    expect(page.get_by_role("status")).to_contain_text("Not saved")
    expect(shown(page, "R01-FIC305.SP")).to_contain_text("unsaved")

    plant.start("a", "b")
    expect(shown(page, "R01-FIC305.SP")).to_have_class("value good")
    wait_until_near(page, "R01-FIC305.SP", 32)
    plant.kill(*plant.copies)
    expect(page.get_by_role("alert")).to_contain_text("No copy of line-01 answers")
    expect(shown(page, "R01-FT305")).to_contain_text("stale")


def crowd(plant, page):
    others = Crowd(plant, 600)
    go(page, "")
    page.reload()
    expect(figure(page, "Driven")).to_have_text("600 of 600")
    others.dead = {"line-042": "b", "line-213": "ab", "line-388": "abcd"}
    troubles = page.locator(".troubles a")
    expect(troubles).to_contain_text(["Output has stopped", "No copy answers", "Redundancy is lost"])
    expect(troubles.locator("> b")).to_have_text(["line-213", "line-388", "line-042"])
    expect(figure(page, "Driven")).to_have_text("598 of 600")
    expect(page.locator(".tile").last).to_be_in_viewport(ratio=1)
    page.get_by_role("searchbox").fill("-21")
    expect(page.locator(".tile")).to_have_count(10)


def links(plant, page):
    """`page` has used the link in the manifest. Each other page is a browser that knows nothing."""

    def opened(link):
        other = page.context.browser.new_page()
        other.goto(link)
        return other

    signed_in, used = "Live from copy", "this link has been used"
    expect(opened(plant.manifest["console"]).get_by_text(used)).to_be_visible()
    saved_for_later = plant.baton("console").decode().strip()
    plant.kill("a")
    shutil.rmtree(plant.nodes["a"]["data"])
    while_it_is_down = plant.baton("console").decode().strip()
    expect(opened(while_it_is_down).get_by_text(signed_in)).to_be_visible()

    plant.start("a")
    plant.wait_until_whole()
    expect(opened(plant.manifest["console"]).get_by_text(used)).to_be_visible()
    expect(opened(saved_for_later).get_by_text(signed_in)).to_be_visible()
    assert plant.manifest["token"] not in plant.manifest["console"] + saved_for_later + page.url


def revisions(plant, page):
    go(page, "line-01/points/R01-RCP001")
    page.get_by_role("searchbox").fill("RCP121")
    expect(page.get_by_text("No point matches.")).to_be_visible()
    file = plant.directory / "lines/line-01/line.toml"
    file.write_text(file.read_text().replace("RCP{001..120}", "RCP{001..121}"))
    plant.baton("apply", "plant", file, "--yes", "--author", "ann", "--note", "one more parameter")
    expect(page.get_by_role("searchbox")).to_have_value("")
    page.get_by_role("searchbox").fill("RCP121")
    expect(page.get_by_role("link", name="R20-RCP121")).to_be_visible()

    go(page, "line-01/revisions")
    expect(page.locator("[data-node]")).to_have_text(["a: 2", "b: 2", "c: 2", "g1: 2", "g2: 2"])
    expect(page.locator("tbody tr")).to_have_text(
        [re.compile("^2.*annOne more parameterAdd point R01-RCP121"), re.compile("^1.*began with")]
    )


COUNTER = """PROGRAM Count (* Ticks are counted *)
VAR_INPUT Divisor : INT := 1; END_VAR
VAR Ticks : DINT; Waited : TON; END_VAR
    Ticks := Ticks + 1 / Divisor;
    Waited(IN := TRUE, PT := T#1s);
END_PROGRAM
"""


def programs(plant, page):
    file = plant.directory / "lines/line-01/line.toml"
    unit = '[[unit]]\nname = "P"\ngateways = ["g1"]\nprograms = [{ name = "COUNT", file = "count.st" }]\n'
    file.write_text(f"{file.read_text()}\n{unit}")
    file.with_name("count.st").write_text(COUNTER)
    plant.baton("apply", "plant", file, "--yes")
    go(page, "line-01/programs")
    rows = page.locator(".listing tr")
    expect(rows.nth(4).locator("a.value")).to_have_text(["Waited.QTRUE", "Waited.ETT#1s"])
    expect(rows.nth(0).locator("a.value")).to_have_count(0)

    def ticks():
        return int(rows.nth(3).locator('[data-point="P-COUNT.Ticks"] b').inner_text())

    before = ticks()
    plant.kill(plant.wait_until_whole())
    eventually(lambda: ticks() > before + 20, "the count to go on")
    plant.baton("set", "P-COUNT.Divisor=0")
    expect(page.locator(".at-fault code")).to_have_text("Ticks := Ticks + 1 / Divisor;")
    expect(page.locator(".running")).to_contain_text("division by zero at count.st:4")
    plant.baton("set", "P-COUNT.Divisor=1")
    before = ticks()
    confirm(page, page.get_by_role("button", name="Reset"))
    eventually(lambda: ticks() > before + 10, "the count to go on after the reset")
    expect(page.locator(".running")).to_have_text("Running")


def batches(plant, page):
    def state_of(step):
        return page.locator(f'[data-step="{step}"] td').nth(1)

    state, question = page.locator(".batch-state"), page.get_by_role("spinbutton", name="Take a sample")
    go(page, "line-01/batches")
    page.get_by_role("spinbutton", name="Formalin").fill("1500")
    confirm(page, page.get_by_role("button", name="Start", exact=True))
    expect(page.locator('[data-point="K11-METER.Charged"] b')).to_have_text(re.compile(r"^[1-9]\d\d"))
    plant.kill(plant.wait_until_whole())
    expect(state_of("UREA")).to_have_text("complete")
    assert 1500 <= plant.value("K11-METERED") < 1525

    question.fill("11")
    question.press("Enter")
    expect(page.get_by_role("region", name="Record of batch 1")).to_contain_text("answered Sample 11")
    page.get_by_role("button", name="Hold").click()
    expect(page.get_by_role("alert")).to_contain_text("Held because an operator held it.")
    expect(question).to_have_count(0)
    confirm(page, page.get_by_role("button", name="Restart"))
    question.fill("16")
    question.press("Enter")
    expect(state_of("CONDENSE")).to_have_text("complete")

    go(page, "line-01/trends/K11-WEIGHT")
    expect(page.locator(".mark", has_text="1 · QUENCH")).to_have_count(1)
    go(page, "line-01/batches")
    expect(state).to_have_text("Complete")
    expect(page.get_by_role("region", name="Record of batch 1")).to_contain_text("state complete")
    with page.expect_download() as download:
        page.get_by_role("button", name="Export").click()
    lines = json.loads(download.value.path().read_text())["lines"]
    states = [line["text"] for line in lines if line["kind"] == "state"]
    assert states == ["running", "holding", "held", "restarting", "running", "complete"], states

    confirm(page, page.get_by_role("button", name="Start", exact=True))
    expect(state).to_have_text("Running")
    confirm(page, page.get_by_role("button", name="Abort"))
    expect(state).to_have_text("Aborted")


def graphics(plant, page):
    guide = (Path(__file__).parents[4] / "docs/graphics.md").read_text()
    drawing = guide.split("```svg")[1].split("```")[0]
    file = plant.directory / "lines/line-01/line.toml"
    file.write_text(file.read_text().replace('name = "R{01..20}"', 'name = "R{01..20}"\ngraphic = "tank.svg"'))

    def apply(svg):
        file.with_name("tank.svg").write_text(svg)
        return plant.baton("apply", "plant", file, "--yes")

    go(page, "line-01/graphics/R02")
    expect(page.get_by_text("No unit of this line has a graphic")).to_be_visible()
    assert b"add graphic" in apply(drawing)
    graphic = page.locator(".graphic")
    pump, alarm = graphic.locator("circle"), graphic.locator('[data-alarm="R02-LAH404"] .symbol')
    expect(graphic.locator('[data-point="R02-FT402"]')).to_have_text(re.compile(r"2\d{3} kg/h"))
    hidden = float(re.search(r"inset\(([\d.]+)%", graphic.locator("[data-level]").get_attribute("style"))[1])
    assert abs(100 - hidden - plant.value("R02-LT404")) < 2

    graphic.get_by_role("button", name="R02-FIC402").click()
    enter(page, "R02-FIC402.SP", 3500)
    expect(graphic.locator('[data-point="R02-FT402"]')).to_have_text(re.compile(r"3\d{3} kg/h"))
    graphic.get_by_role("button", name="R02-P404").press("Enter")
    expect(pump).to_have_attribute("data-is", "off")
    confirm(page, page.get_by_role("button", name="Run"))
    expect(pump).to_have_attribute("data-is", "on")
    expect(alarm).to_have_count(0)
    plant.baton("set", "R02-P404.TRIP=locked_out", "R02-LAH404.LIMIT=1")
    expect(pump).to_have_attribute("data-is", "tripped")
    expect(alarm).to_have_count(1)
    picture(page, "graphic")

    # What could run is refused, and what only looks like markup is shown as words.
    page.evaluate("window.isPwned = false")
    with suppress(CalledProcessError):
        apply(drawing.replace("<rect", "<rect onclick='isPwned = true'"))
    assert plant.call("/v1/status")["revision"] == 2
    words = '<img src=x onerror="isPwned = true">'
    hostile = f"""<defs><script>isPwned = true</script></defs><x:script xmlns:x="http://www.w3.org/2000/svg">isPwned = true</x:script>
        <rect id="console" x="-9999" y="-9999" width="99999" height="99999" style="position: fixed; z-index: 9" opacity="0.1"/>
        <text y="20"><![CDATA[{words}]]></text></svg>"""
    assert b"change graphic" in apply(drawing.replace("</svg>", hostile))
    expect(graphic).to_contain_text(words)
    assert not page.evaluate("isPwned") and graphic.locator("script, img, [id]").count() == 0
    assert page.locator(".brand").evaluate("it => it.contains(document.elementFromPoint(30, 20))")

    plant.kill(*plant.copies)
    expect(graphic.locator('[data-point="R02-FT402"]')).to_contain_text("stale")
    expect(pump).to_have_attribute("data-quality", "stale")
    expect(graphic.locator('[data-alarm="R02-LAH404"]')).to_contain_text("?")
    picture(page, "graphic-stale")


def kettle(plant, page):
    go(page, "line-01/graphics")
    graphic = page.locator(".graphic")
    state, valve = graphic.locator('[data-point="K11-BATCH.STATE"]'), graphic.locator('[data-on="FORMALIN"]')
    expect(state).to_have_text("Idle")
    expect(valve).to_have_attribute("data-is", "off")
    plant.baton("batch", "start", "UF")
    expect(valve).to_have_attribute("data-is", "on")
    plant.kill(plant.wait_until_whole())
    expect(state).to_have_text("Running")
    expect(graphic.locator('[data-point="K11-WEIGHT"]')).to_have_text(re.compile(r"19\d\d\.\d kg"))
    expect(valve).to_have_attribute("data-is", "off")
    graphic.get_by_role("button", name="K11-TIC").click()
    expect(page.get_by_role("region", name="K11-TIC")).to_contain_text("Resin temperature")
    expect(graphic.locator('[data-alarm="K11-GELLING"] .symbol')).to_have_count(1)
    picture(page, "kettle")


def limits(plant, page):
    go(page, "line-01/points")
    page.get_by_role("searchbox").fill("r03 agitator cmd")
    expect(page.locator(".points tbody tr")).to_have_text([re.compile("R03-M206.CMDAgitator.*Run")])
    confirm(page, page.get_by_role("button", name="Stop"))
    expect(page.locator(".points tbody .value")).to_have_text("Stop")
    page.get_by_role("searchbox").fill("r03 agitator")
    picture(page, "search")

    go(page, "line-01/alarms")
    page.get_by_role("button", name="All", exact=True).click()
    row = page.locator('[data-alarm="R04-TAH301"]')
    expect(row).to_contain_text("Normal")
    enter(page, "R04-TAH301.LIMIT", 30)
    expect(row).to_contain_text("Unacknowledged")
    expect(row).to_contain_text("TT301 > 30")
    assert plant.value("R04-TAH301.LIMIT") == 30
    picture(page, "limits")


def pairs(plant, page):
    go(page, "line-01")
    risks = page.get_by_role("region", name="One more failure")
    expect(figure(page, "Spare gateways")).to_have_text("2 of 2")
    expect(risks.locator("tr")).to_have_text([re.compile("The network.*the line")])
    writer, spare = (plant.call("/v1/status")["pairs"][0][role] for role in ("writer", "spare"))
    expect(page.locator(f'[data-spare="{spare}"]')).to_contain_text("Ready to take over")

    plant.kill(writer)
    expect(page.locator(f'[data-spare="{writer}"]')).to_contain_text("Silent")
    expect(figure(page, "Gateways driven")).to_have_text("2 of 2")
    expect(risks).to_contain_text("would stop the actuators of g1")
    expect(page.get_by_role("region", name="System alarms")).to_contain_text(f"gateway {spare} has no spare")


def stranger(plant, page):
    page.goto(plant.nodes["b"]["http"] + "/")
    page.get_by_label("Token").fill("wrong")
    page.get_by_role("button", name="Sign in").click()
    expect(page.get_by_text("that token is not accepted")).to_be_visible()
    token = re.search(rb"[0-9a-f]{32,}", plant.baton("token", "add", "guest", "--role", "viewer"))[0].decode()
    eventually(
        lambda: page.request.get(plant.nodes["b"]["http"] + "/v1/me", headers={"Authorization": f"Bearer {token}"}).ok,
        "the token",
    )
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()
    expect(page.get_by_text("guest (viewer)")).to_be_visible()
    go(page, "line-01/loops/R01-FIC305")
    wait_until_near(page, "R01-FT305", 25)
    enter(page, "R01-FIC305.SP", 35)
    expect(page.get_by_role("status")).to_contain_text("Refused")
    assert plant.value("R01-FIC305.SP") == 25


with Plant(sys.argv[2]) as plant, browser(plant.manifest["console"]) as page:
    expect(figure(page, "Redundancy")).to_have_text("1 spare copy")
    globals()[sys.argv[1]](plant, page)
