"""An operator who types key by key and clicks by position, in Chromium: `operating.py STORY PLANT`."""

import re
import signal
import sys

from playwright.sync_api import expect
from rig import Plant, browser, confirm, eventually, go, shown, wait_until_near
from steps import button, receipt


def type_in(page, point, text):
    box = page.get_by_role("textbox", name=point, exact=True)
    box.press("Control+a")
    box.press_sequentially(text)
    box.press("Enter")
    return box


def click_twice(page, control, pause_ms):
    """At one place on the screen, whatever has come to lie there."""
    box = control.bounding_box()
    for _ in range(2):
        page.mouse.click(box["x"] + box["width"] / 2, box["y"] + box["height"] / 2)
        page.wait_for_timeout(pause_ms)


def writes_of(page):
    sent = []

    def note(request):
        if request.method == "POST" and request.url.endswith("/v1/write"):
            sent.append(request.post_data_json["points"])

    page.on("request", note)
    return sent


def commas(plant, page):
    sent = writes_of(page)
    go(page, "line-01/loops/R03-PIC204")
    type_in(page, "R03-PIC204.SP", "44,5")
    expect(receipt(page)).to_contain_text("✓ Saved R03-PIC204.SP = 44.5 kPa")
    type_in(page, "R03-PIC204.GAIN", "0,5")
    expect(receipt(page)).to_contain_text("✓ Saved R03-PIC204.GAIN = 0.5")
    button(page, "MAN").click()
    expect(page.get_by_label("R03-PIC204.MAN")).to_be_enabled()
    type_in(page, "R03-PIC204.MAN", "7,5")
    wait_until_near(page, "R03-PIC204.OUT", 7.5)
    assert [plant.value(f"R03-PIC204.{term}") for term in ("SP", "GAIN", "MAN")] == [44.5, 0.5, 7.5]

    mistakes = {"1,250": "comma could mean 1.25 or 1250", "101": "0 to 100", "4 5": "a number", "4,5,6": "a number"}
    for text, reason in mistakes.items():
        box = type_in(page, "R03-PIC204.MAN", text)
        expect(receipt(page)).to_contain_text(re.compile(f"Refused “{text}”.*{reason}"))
        expect(receipt(page)).not_to_contain_text("Saved")
        expect(box).to_have_value(text)
    assert len(sent) == 4, sent


def rivals(plant, page):
    go(page, "line-01/loops/R01-FIC305")
    wait_until_near(page, "R01-FT305", 25)
    box = page.get_by_role("textbox", name="R01-FIC305.SP", exact=True)
    with page.expect_response("**/v1/read"):
        box.press_sequentially("30")
    plant.baton("set", "R01-FIC305.SP=27")
    box.press("Enter")
    expect(receipt(page)).to_contain_text(re.compile("Changed meanwhile.*got there first: R01-FIC305.SP is now 27"))
    assert plant.value("R01-FIC305.SP") == 27
    wait_until_near(page, "R01-FIC305.SP", 27)
    # A write that keeps the value is in no stream, and must not count as a rival for ever.
    plant.baton("set", "R01-FIC305.SP=27")
    box.press("Enter")
    expect(receipt(page)).to_contain_text("✓ Saved R01-FIC305.SP = 30")
    type_in(page, "R01-FIC305.SP", "31")
    expect(receipt(page)).to_contain_text("✓ Saved R01-FIC305.SP = 31")

    def after_a_rival(route):
        if route.request.method == "POST":
            plant.baton("set", f"R01-P404.CMD={1 - route.request.post_data_json['points']['R01-P404.CMD']}")
        route.continue_()

    go(page, "line-01/loops/R01-P404")
    page.route("**/v1/write", after_a_rival)
    confirm(page, button(page, "Run"))
    expect(receipt(page)).to_contain_text("Changed meanwhile Run R01-P404")
    button(page, "Stop").click()
    expect(receipt(page)).to_contain_text("✓ Saved Stop R01-P404")
    assert plant.value("R01-P404.CMD") == 0


def lost_answer(plant, page):
    sent = []

    def lose_the_first(route):
        sent.append(route.request)
        if len(sent) > 1:
            return route.continue_()
        assert route.fetch().ok
        plant.baton("set", "R01-P404.CMD=0")
        return route.abort()

    go(page, "line-01/loops/R01-P404")
    page.route("**/v1/write", lose_the_first)
    confirm(page, button(page, "Run"))
    expect(receipt(page)).to_contain_text("Not started Run R01-P404")
    first, second = sent
    assert first.url != second.url and first.headers["idempotency-key"] == second.headers["idempotency-key"]
    assert first.headers["baton-deadline-ms"] != second.headers["baton-deadline-ms"]
    assert plant.value("R01-P404.CMD") == 0

    page.route("**/v1/write", lambda route: route.abort())
    button(page, "Stop").click()
    expect(receipt(page)).to_contain_text("Outcome unknown Stop R01-P404")


def silent_copy(plant, page):
    """The copy that is sent the write answers nothing from then on, and not even with a reset."""
    sent = []

    def hang_at_the_first(route):
        request = route.request
        if request.url.endswith("/v1/write"):
            sent.append(request)
        if not sent or not request.url.startswith(sent[0].url.removesuffix("v1/write")):
            route.continue_()

    go(page, "line-01/loops/R01-P404")
    page.route("**/v1/write", hang_at_the_first)
    page.route("**/icon.svg", hang_at_the_first)
    button(page, "Stop").click()
    expect(receipt(page)).to_contain_text(re.compile("(Saved|Stopped) Stop R01-P404"))
    assert sent[0].url != sent[1].url and len({it.headers["idempotency-key"] for it in sent}) == 1
    assert plant.value("R01-P404.CMD") == 0


def double_clicks(plant, page):
    sent = writes_of(page)
    plant.baton("set", *(f"R0{unit}-M206.TRIP=1" for unit in (1, 2, 3)))
    go(page, "line-01/alarms")
    waiting = page.locator("tr.unacknowledged[data-alarm*='-XA']")
    expect(waiting).to_have_count(6)
    for left, pause_ms in ((5, 180), (4, 600), (3, 1200)):
        click_twice(page, waiting.first.get_by_role("button", name="Acknowledge"), pause_ms)
        expect(waiting).to_have_count(left)
    assert len({point for points in sent for point in points}) == 3, sent


def receipt_in_view(plant, page):
    go(page, "line-01/loops/R01-FIC305")
    wait_until_near(page, "R01-FT305", 25)
    plant.kill("a", "b")
    expect(page.get_by_role("alert")).to_contain_text("Output has stopped")
    expect(page.locator(".source")).not_to_contain_text("Live from")
    box = type_in(page, "R01-FIC305.SP", "30")
    expect(receipt(page)).to_contain_text("Refused R01-FIC305.SP = 30")
    expect(receipt(page)).to_be_in_viewport(ratio=1)
    expect(box).to_have_value("30")

    plant.baton("arbiter", "grant", "plant", "--line", "line-01", "--survivor", "c", "--yes")
    expect(page.get_by_role("alert")).to_contain_text("drives alone")
    type_in(page, "R01-FIC305.SP", "32")
    expect(receipt(page)).to_contain_text("Not saved R01-FIC305.SP = 32")
    plant.start("a", "b")
    expect(receipt(page)).to_contain_text("✓ Saved R01-FIC305.SP = 32")


def shelving(plant, page):
    sent = writes_of(page)
    plant.baton("set", "R02-XV405.TRIP=1")
    go(page, "line-01/alarms")
    row = page.locator('[data-alarm="R02-XA405"]')
    row.get_by_role("combobox").focus()
    for _ in range(2):
        page.keyboard.press("ArrowDown")
    expect(row.get_by_role("combobox")).to_have_value("1")
    click_twice(page, row.get_by_role("button", name="Shelve", exact=True), 1200)
    expect(receipt(page)).to_contain_text("Shelve R02-XA405 for 1 h")
    expect(page.locator(".summary")).to_contain_text("1 shelved")
    expect(page.locator(".summary")).not_to_contain_text("No alarms")
    assert sent == [{"R02-XA405.SHELVE": 1}]

    go(page, "")
    page.locator(".summary").click()
    expect(row).to_contain_text("Shelved")


def motors(plant, page):
    go(page, "line-01/loops/R01-P404")
    sent = writes_of(page)
    button(page, "Run").focus()
    for _ in range(8):
        page.keyboard.down("Enter")
        page.wait_for_timeout(100)
    page.keyboard.up("Enter")
    assert not sent, "a key that was held down has confirmed its own order"
    button(page, "Confirm").click()
    expect(receipt(page)).to_contain_text("✓ Saved Run R01-P404")
    eventually(lambda: plant.value("R01-P404.STATE") == 1, "the pump to run")

    plant.baton("set", "R01-XV405.CMD=0", "R01-M206.TRIP=1")
    for motor, reason in (("R01-M206", "tripped (locked out by hand)"), ("R01-XV405", "M206.TRIP != 0")):
        go(page, f"line-01/loops/{motor}")
        expect(page.get_by_role("region", name=motor)).to_contain_text(re.compile("Tripped|Blocked(?! by)"))
        confirm(page, button(page, "Run"))
        expect(receipt(page)).to_contain_text(re.compile(f"Not started Run {motor}.*{re.escape(reason)}"))
        expect(receipt(page)).not_to_contain_text("Saved")

    plant.kill("g1", "g2")
    go(page, "line-01/loops/R02-P404")
    page.wait_for_timeout(6000)
    confirm(page, button(page, "Run"))
    expect(receipt(page)).to_contain_text(re.compile("Refused Run R02-P404.*gateway is not heard"))


def points(plant, page):
    sent = writes_of(page)
    go(page, "line-01/points/R01-FIC101.SP")
    expect(page.get_by_role("region", name="Write R01-FIC101.SP")).to_be_visible()
    page.get_by_role("searchbox").fill("R02-FIC101.SP")
    expect(page.get_by_role("region", name="Write R02-FIC101.SP")).to_be_visible()

    page.get_by_role("searchbox").fill("R02-FIC101.MODE")
    type_in(page, "R02-FIC101.MODE", "0.4")
    expect(receipt(page)).to_contain_text("Refused")
    page.get_by_role("searchbox").fill("R02-P404.CMD")
    type_in(page, "R02-P404.CMD", "run")
    page.wait_for_timeout(400)
    assert not sent, sent
    button(page, "Confirm").click()
    expect(receipt(page)).to_contain_text("✓ Saved R02-P404.CMD = run")
    assert plant.value("R02-P404.CMD") == 1


def alarm_marks(plant, page):
    plant.baton("set", "R02-M206.TRIP=1")
    go(page, "line-01/alarms")
    page.locator('[data-alarm="R02-XA206"]').get_by_role("button", name="Acknowledge").click()
    eventually(lambda: plant.value("R02-XA206.ACKED") == 1, "the acknowledgement")
    go(page, "line-01/loops/R02-M206")
    mark = ".symbol.medium.acknowledged"
    expect(page.locator(".block[aria-current] header").locator(mark)).to_be_visible()
    expect(page.get_by_role("region", name="R02-M206")).to_contain_text("The agitator has tripped")
    expect(page.locator(".units a[aria-current] .symbol.medium")).to_be_visible()
    expect(page.locator(".block", has_text="R02-P404").locator(".symbol")).to_have_count(0)


def silence(plant, page):
    """The page's clock is stopped, and moved on by hand, so that a slow machine changes nothing."""
    page.clock.install()
    page.reload()
    go(page, "line-01/loops/R01-FIC305")
    expect(shown(page, "R01-FT305")).to_have_class("value good")
    expect(page.get_by_text("Live from copy")).to_be_visible()
    plant.signal(signal.SIGSTOP, *plant.copies)
    page.clock.pause_at(page.evaluate("Date.now()") / 1000 + 0.2)
    for _ in range(8):
        page.wait_for_timeout(20)
        page.clock.run_for(100)
    expect(shown(page, "R01-FT305")).to_contain_text("stale")
    expect(page.locator(".source")).not_to_contain_text("Live from")


def addresses(plant, page):
    go(page, "line-01/loops/R03-FIC101")
    expect(page.get_by_role("region", name="R03-FIC101")).to_be_visible()
    page.get_by_role("link", name="Alarms", exact=True).click()
    expect(page.get_by_role("region", name="Journal")).to_be_visible()
    page.get_by_role("link", name="Loops").click()
    expect(page.get_by_role("region", name="R03-FIC101")).to_be_visible()
    for place in ("loops/R99-FIC101", "points/R99-FIC101.SP", "loops/R01%"):
        go(page, f"line-01/{place}")
        page.reload()
        expect(page.get_by_text("no such tag")).to_contain_text(place.split("/")[1])
        expect(page.locator(".entry")).to_have_count(0)
    go(page, "line-99/loops")
    expect(page.get_by_text("no such line: line-99")).to_be_visible()


def other_line(plant, page):
    with Plant(plant.directory, "line-02"):
        go(page, "line-01/loops/R01-P404")
        page.clock.set_fixed_time(page.evaluate("Date.now()") / 1000)
        button(page, "Run").click()
        expect(button(page, "Confirm")).to_be_visible()
        go(page, "line-02/loops/R01-P404")
        expect(page.locator(".crumbs")).to_contain_text("line-02")
        expect(button(page, "Run")).to_be_visible()


def two_networks(plant, page):
    go(page, "line-01/loops/R01-FIC305")
    wait_until_near(page, "R01-FT305", 25)
    # The open stream is spared, but a new unit needs a new one.
    for name in plant.copies:
        page.route(plant.nodes[name]["http"] + "/v1/**", lambda route: route.abort())
    go(page, "line-01/loops/R02-FIC305")
    expect(shown(page, "R02-FT305")).to_have_class("value good")
    expect(page.get_by_text("Live from copy")).to_be_visible()
    type_in(page, "R02-FIC305.SP", "30")
    expect(receipt(page)).to_contain_text("✓ Saved")


def tokens(plant, page):
    def sign_in(token):
        page.get_by_label("Token").fill(token)
        button(page, "Sign in").click()

    page.get_by_role("link", name="Sign out").click()
    sign_in("фыва")
    expect(page.get_by_text("check the keyboard's layout")).to_be_visible()
    token = re.search(rb"[0-9a-f]{32,}", plant.baton("token", "add", "ann", "--role", "operator"))[0].decode()
    me = plant.nodes["a"]["http"] + "/v1/me"
    eventually(lambda: page.request.get(me, headers={"Authorization": f"Bearer {token}"}).ok, "the token")
    sign_in(token)
    expect(button(page, "Hand over").first).to_be_disabled()
    go(page, "line-01/loops/R01-FIC305")
    expect(page.get_by_label("R01-FIC305.SP")).to_be_enabled()
    expect(page.get_by_label("R01-FIC305.GAIN")).to_be_disabled()

    plant.baton("token", "revoke", "ann")
    expect(page.get_by_role("alert")).to_contain_text("does not accept your token")
    button(page, "Sign in again").click()
    expect(page.get_by_label("Token")).to_be_visible()


story = globals()[sys.argv[1]]
is_routed = story in (rivals, lost_answer, silent_copy, two_networks)
with Plant(sys.argv[2]) as plant, browser(plant.manifest["console"], 1280, 800, is_routed) as page:
    expect(page.locator(".bar")).to_be_visible()
    story(plant, page)
