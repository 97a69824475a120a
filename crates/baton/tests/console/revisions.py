"""A revision is applied while an operator works, in Chromium: `revisions.py STORY PLANT`."""

import re
import sys

from playwright.sync_api import expect
from rig import Plant, browser, confirm, eventually, go, shown
from steps import button, receipt


def revise(plant, name, old, new):
    file = plant.directory.parent / "skid" / name
    file.write_text(file.read_text().replace(old, new))
    return plant.baton("apply", "plant", file.with_name("skid.toml"), "--yes").decode()


def begin_setpoint(page):
    go(page, "line-01/loops/T-TIC")
    expect(shown(page, "T-TIC.SP")).to_have_class("value good")
    with page.expect_response("**/v1/read"):
        page.get_by_label("T-TIC.SP").press_sequentially("70")


def new_unit(plant, page):
    begin_setpoint(page)
    revise(plant, "skid.toml", "°C", "°F")
    expect(shown(page, "T-TIC.SP")).to_contain_text("°F")
    page.keyboard.press("Enter")
    expect(receipt(page)).to_contain_text(re.compile("Refused.*from °C to °F"))
    expect(page.get_by_label("T-TIC.SP")).to_have_value("")
    assert plant.value("T-TIC.SP") == 50


def new_unit_on_the_way(plant, page):
    def after_a_revision(route):
        revise(plant, "skid.toml", "°C", "°F")
        # The page may have given it up by now, on a busy machine, so it goes without its deadline.
        headers = {name: text for name, text in route.request.headers.items() if name != "baton-deadline-ms"}
        answers.append(page.request.post(route.request.url, headers=headers, data=route.request.post_data).json())
        route.abort()

    answers = []
    begin_setpoint(page)
    page.route("**/v1/write", after_a_revision, times=1)
    page.keyboard.press("Enter")
    expect(receipt(page)).to_contain_text(re.compile("Refused.*°F.*°C|Outcome unknown"))
    expect(shown(page, "T-TIC.SP")).to_contain_text("°F")
    eventually(lambda: page.wait_for_timeout(1) or answers, "the answer")
    assert answers[0].get("status") == 412 and plant.value("T-TIC.SP") == 50, answers


def work_stays(plant, page):
    go(page, "line-01/points")
    page.get_by_role("searchbox").fill("t-spare")
    box = page.get_by_role("textbox", name="T-SPARE2")
    box.press_sequentially("4")
    revise(plant, "skid.toml", "SPARE3", "SPARE1")
    expect(page.locator("td a")).to_have_text(["T-SPARE1", "T-SPARE2"])
    page.keyboard.type("2\n")
    expect(receipt(page)).to_contain_text("Saved T-SPARE2 = 42")
    revise(plant, "skid.toml", "SPARE2", "SPARE4")
    expect(page.get_by_text("no such tag")).to_contain_text("T-SPARE2")
    expect(page.locator(".entry")).to_have_count(0)


def faulted_program(plant, page):
    go(page, "line-01/programs")
    plant.baton("set", "T-SHARE.Parts=0")
    expect(page.locator(".at-fault")).to_contain_text("100 / Parts")
    assert "[]" not in revise(plant, "share.st", "PROGRAM Share", "// One\n// Two\nPROGRAM Share")
    expect(page.locator(".listing")).to_contain_text("// Two")
    expect(page.locator(".at-fault")).to_contain_text("100 / Parts")
    expect(page.locator(".running")).to_contain_text("share.st:7")
    confirm(page, button(page, "Reset"))
    expect(receipt(page)).to_contain_text(re.compile("Not in effect.*has stopped.*share.st:7"))


def new_copy(plant, page):
    file = plant.directory.parent / "skid/skid.toml"
    address = plant.nodes["a"]["address"].rsplit(".", 1)[0] + ".5"
    file.write_text(file.read_text().replace("]\ngateway =", f'{{ name = "d", address = "{address}" }}]\ngateway ='))
    plant.baton("apply", "plant", file, "--yes", "--no-wait")
    plant.nodes = Plant(plant.directory).nodes
    plant.start("d")
    plant.baton("apply", "plant", file, "--yes")
    expect(page.locator('[data-copy="d"]')).to_contain_text(re.compile("Serving.*Hears"))
    expect(page.locator(".figures")).to_contain_text("3 of 4 copies")


def incomplete_records(plant, page):
    go(page, "line-01/records")
    mark = page.locator('[data-mark="incomplete"]')
    expect(page.locator("tr", has_text="takeover").first).to_be_visible()
    expect(mark).to_have_count(0)
    plant.kill("b", "c")
    expect(mark).to_be_visible()
    page.get_by_text("Changes", exact=True).click()
    expect(page.get_by_role("region", name="Records")).to_contain_text("may be missing")


def long_summary(plant, page):
    file = plant.directory.parent / "skid/skid.toml"
    file.write_text(file.read_text().replace('{ name = "SPARE3", span = [0, 100] },', ""))
    names = [f"A_POINT_WITH_A_VERY_LONG_NAME_{letter}" for letter in "ABCDEF"]
    revise(plant, "skid.toml", "SPARE2", '", span = [0, 1] }, { name = "'.join(names))
    expect(page.get_by_role("region", name="Revisions")).to_contain_text(re.compile(r"Removed \w+ T-SPARE2, T-SPARE3"))


def typed_amount(plant, page):
    go(page, "line-01/batches")
    urea = page.get_by_label("Urea", exact=True)
    urea.fill("333")
    file = plant.directory.parent / "examples/resin-kettle/kettle.toml"
    plain = file.read_text()
    with_lot = plain.replace("parameters = [", 'parameters = [{ name = "Lot", span = [0, 9], initial = 1 },')
    for text, count in [(with_lot, 1), (plain, 0)]:
        file.write_text(text)
        plant.baton("apply", "plant", file, "--yes")
        expect(page.get_by_label("Lot", exact=True)).to_have_count(count)
        expect(urea).to_have_value("333")
        expect(urea).to_be_focused()


def worse_alarm(plant, page):
    quick = "on_delay_s = 0, off_delay_s = 0"
    high = f'{{ name = "LAH", when = "SPARE2 > 80", unless = "SPARE2 > 90", {quick}, text = "High" }}'
    over = f'{{ name = "LAHH", when = "SPARE2 > 90", {quick}, text = "Over" }}'
    revise(plant, "skid.toml", "alarms = [", f"alarms = [{high}, {over},")
    # On a busy machine the system's own alarms would sound the horn too.
    calm = {"system_alarms": [], "returned_alarms": []}
    page.route("**/v1/overview", lambda route: route.fulfill(response=(it := route.fetch()), json=it.json() | calm))
    go(page, "line-01/alarms")
    horn = page.locator(".horn")
    horn.click()
    for level, name in [(85, "T-LAH"), (50, None), (85, "T-LAH"), (95, "T-LAHH")]:
        plant.baton("set", f"T-SPARE2={level}")
        if name:
            eventually(lambda name=name: plant.value(f"{name}.ACTIVE") == 1, "the alarm")
            for _ in range(2):
                page.wait_for_event("requestfinished", lambda it: it.url.endswith("/v1/overview"))
            expect(horn).to_have_text("Silence")
            horn.click()
        else:
            expect(page.locator('tr.returned[data-alarm="T-LAH"]')).to_be_visible()
        expect(horn).to_have_text("Horn on")
    # An alarm that had returned comes and goes, and nobody silences it.
    for level, active in [(50, 0), (95, 1), (50, 0)]:
        plant.baton("set", f"T-SPARE2={level}")
        eventually(lambda active=active: plant.value("T-LAHH.ACTIVE") == active, "the alarm")
        for _ in range(12):
            page.wait_for_event("requestfinished", lambda it: it.url.endswith("/v1/overview"))
        if active:
            expect(horn).to_have_text("Silence")
    assert horn.inner_text() == "Silence"
    page.get_by_role("button", name="Acknowledge all").click()
    expect(horn).to_have_text("Horn on")
    page.unroute_all(behavior="ignoreErrors")


def replaced_copy(plant, page):
    """Only the copy that served the page is believed about addresses, so the page never learns that of the new one."""
    old = next(name for name in plant.copies if page.url.startswith(plant.nodes[name]["http"]))
    plant.kill(old)
    expect(page.locator(f'[data-copy="{old}"]')).to_contain_text("Silent")
    file, address = plant.directory.parent / "skid/skid.toml", plant.nodes[old]["address"]
    moved = file.read_text().replace(f'"{address}"', f'"{address.rsplit(".", 1)[0]}.5"')
    file.write_text(moved.replace(f'name = "{old}"', 'name = "d"'))
    plant.baton("apply", "plant", file, "--yes", "--no-wait")
    plant.nodes |= Plant(plant.directory).nodes
    plant.start("d")
    plant.baton("apply", "plant", file, "--yes")
    expect(page.locator('[data-copy="d"]')).to_contain_text(re.compile("Serving.*this console does not.*baton console"))
    expect(page.locator(f'[data-copy="{old}"]')).to_have_count(0)
    expect(page.locator(".figures")).to_contain_text(re.compile("1 spare copy.*2 of 3 copies"))
    expect(page.locator(".lanes").get_by_text("d", exact=True)).to_be_visible()


story = globals()[sys.argv[1]]
is_routed = story in (new_unit_on_the_way, worse_alarm)
with Plant(sys.argv[2]) as plant, browser(plant.manifest["console"], is_routed=is_routed) as page:
    expect(page.locator(".bar")).to_be_visible()
    story(plant, page)
