"""An operator at the console, in Chromium: `stories.py STORY PLANT`. `cargo test` runs each story."""

import json
import re
import signal
import shutil
import sys

from crowd import Crowd
from playwright.sync_api import expect
from rig import Plant, browser, confirm, enter, eventually, go, shown, wait_until_near


def heights(page, point):
    """Of a pen of the trend, in percent of its pane, from the oldest."""
    path = page.locator(f'.trend [data-pen="{point}"]').get_attribute("d")
    return [100 - float(y) for y in re.findall(r" ([\d.]+)", path)]


def figure(page, label):
    return page.locator(".figure").filter(has=page.get_by_text(label, exact=True)).locator("b")


def source_of(page):
    """The copy that gives the page its values. For a moment there may be none."""
    return eventually(lambda: re.fullmatch(r"Live from copy (.)", page.locator(".source").inner_text()), "live values")[1]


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


def revision(plant, page):
    go(page, "line-01/points")
    expect(page.locator("tbody tr").first).to_contain_text("LINE-BURST")
    file = plant.directory / "lines/line-01/line.toml"
    unit = "[[unit]]\nname = 'A'\ngateways = ['g1']\npoints = [{ name = 'P', span = [0, 9], initial = 7 }]\n"
    file.write_text(file.read_text().replace("[[unit]]", unit + "[[unit]]", 1))
    plant.baton("apply", "plant", file, "--yes", "--author", "Ana")
    expect(page.locator('td [data-point="A-P"] b')).to_contain_text("7")
    go(page, "line-01")
    expect(page.get_by_role("region", name="Revisions")).to_contain_text("Ana")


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
    valve.get_by_role("button", name="Shelve", exact=True).click()
    expect(valve).to_contain_text("Shelved, 8.0 h left")

    plant.kill("g2")
    gateway = page.locator('[data-alarm="SYS-GATEWAY-g2"]')
    expect(gateway).to_contain_text("Gateway g2 is silent")
    gateway.get_by_role("button", name="Acknowledge").click()
    expect(gateway).to_have_class("acknowledged")
    expect(page.get_by_role("region", name="Journal").locator("tr", has_text="SYS-GATEWAY-g2").first).to_contain_text(
        "Acknowledged"
    )
    plant.start("g2")
    expect(gateway).to_have_count(0)

    go(page, "line-01/loops/R02-XV405")
    expect(page.locator(".detail")).to_contain_text("M206.TRIP != 0")


def hung_disk(plant, page):
    go(page, "line-01/alarms")
    source = source_of(page)
    with plant.hung_disk(source):
        plant.baton("set", "R02-M206.TRIP=1")
        expect(page.locator(".source")).to_have_text(re.compile(f"Live from copy [^{source}]"))
        expect(page.locator('[data-alarm="R02-XA206"]')).to_be_visible()
        expect(page.locator(f'[data-alarm="SYS-COPY-{source}"]')).to_contain_text("its disk")
        go(page, "")
        page.reload()
        expect(page.locator(".troubles")).to_contain_text(f"Copy {source}: its disk")
    expect(page.locator(".troubles")).not_to_contain_text("its disk")


def takeover(plant, page):
    go(page, "line-01")
    # The page came from copy a. Make that the holder too, by way of another.
    for to in ("b", "a"):
        if plant.wait_until_whole() != to:
            confirm(page, page.locator(f'[data-copy="{to}"]').get_by_role("button"))
        expect(figure(page, "Holder")).to_have_text(f"Copy {to}")
        # The page asks every copy, and may know of it a cycle before the one that we ask.
        eventually(lambda: plant.wait_until_whole() == to, "copy a to know the new holder")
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
    source = source_of(page)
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
    expect(page.get_by_role("status")).to_contain_text("Refused")

    baton, *words = page.locator(".command code").inner_text().split()
    assert baton == "baton"
    plant.baton(*words, "--yes")
    expect(page.get_by_role("alert")).to_contain_text("drives alone")
    expect(shown(page, "R01-FIC305.GAIN")).to_contain_text("unconfirmed")
    assert plant.value("R01-FIC305.SP") == 25
    enter(page, "R01-FIC305.SP", 32)
    expect(page.get_by_role("status")).to_contain_text("Not saved")
    expect(shown(page, "R01-FIC305.SP")).to_contain_text("unsaved")

    plant.start("a", "b")
    expect(shown(page, "R01-FIC305.SP")).to_have_class("value good")
    wait_until_near(page, "R01-FIC305.SP", 32)
    plant.kill(*plant.copies)
    expect(page.get_by_role("alert")).to_contain_text("No copy of line-01 answers")
    expect(shown(page, "R01-FT305")).to_contain_text("stale")


def silent_line(plant, page):
    expect(page.get_by_text("Live from copy")).to_be_visible()
    go(page, "")
    expect(figure(page, "Driven")).to_have_text("1 of 1")
    plant.kill(*plant.copies)
    expect(page.locator(".tile")).to_contain_text("No answer")
    expect(figure(page, "Driven")).to_have_text("0 of 1")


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


def binding(plant, page):
    shown = []
    page.on("request", lambda request: shown.append((request.url, request.headers.get("authorization"))))
    page.reload()
    expect(page.get_by_text("Live from copy")).to_be_visible()
    for name in "bc":
        with page.expect_response(lambda answer: answer.ok and answer.url == plant.nodes[name]["http"] + "/v1/overview"):
            pass
    whole = {url for url, header in shown if plant.manifest["token"] in (header or "")}
    assert all(url.startswith(plant.nodes["a"]["http"] + "/") for url in whole), whole


def false_directory(plant, page):
    """The copy that served the page has died, and another says that it is a copy of a different line."""
    thief, shown = plant.nodes["b"]["http"], set()
    page.on("request", lambda request: request.url.startswith(thief + "/v1/") and shown.add(request.headers["authorization"]))
    expect(page.get_by_text("Live from copy")).to_be_visible()
    eventually(lambda: page.evaluate("caches.match('/main.js').then(Boolean)"), "the console to keep its files")
    plant.kill("a")
    (plant.directory / "plant.json").write_text(json.dumps({"lines": {"line-02": {"a": thief}}}))
    page.reload()
    with page.expect_response(thief + "/v1/overview"):
        pass
    assert len(shown) == 1, f"it was shown signatures for two copies: {shown}"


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
    for control in page.locator(".faceplate :is(input, button)").all():
        expect(control).to_be_disabled()
    # The copy refuses it too, if the page is made to send it.
    page.evaluate("import('./model/roles.js').then(({ actAs }) => actAs('operator'))")
    enter(page, "R01-FIC305.SP", 35)
    expect(page.get_by_role("status")).to_contain_text("Refused")
    assert plant.value("R01-FIC305.SP") == 25


with Plant(sys.argv[2]) as plant, browser(plant.manifest["console"]) as page:
    expect(figure(page, "Redundancy")).to_have_text("1 spare copy")
    globals()[sys.argv[1]](plant, page)
