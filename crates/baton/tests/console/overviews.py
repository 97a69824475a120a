"""What the console says of whole lines, and of their own alarms, in Chromium: `overviews.py STORY PLANT`."""

import re
import sys

from playwright.sync_api import expect
from rig import Plant, browser, eventually, go, shown
from steps import button, new_token, sign_in


def viewer(plant, page):
    guest, ann = new_token(plant, page, "guest", "viewer"), new_token(plant, page, "ann", "operator")
    sign_in(page, guest)
    plant.kill("g1")
    go(page, "line-01/alarms")
    alarm = page.locator('[data-alarm="SYS-GATEWAY-g1"]')
    expect(button(alarm, "Acknowledge")).to_be_disabled()
    expect(button(page, "Acknowledge all")).to_be_disabled()

    # What could not be saved holds for no later operator, and not once the line can save again.
    plant.kill("b", "c")
    for _ in range(2):
        sign_in(page, ann)
        go(page, "line-01/alarms")
        expect(page.locator('[data-alarm="SYS-REDUNDANCY"]')).to_contain_text("The majority is lost")
        expect(alarm).to_contain_text("Unacknowledged")
        button(alarm, "Acknowledge").click()
        expect(alarm).to_contain_text("Acknowledged here")
    plant.start("b", "c")
    expect(alarm).to_contain_text("Unacknowledged")


def restarted_gateway(plant, page):
    go(page, "line-01/alarms")
    plant.kill("g2")
    expect(page.get_by_role("region", name="Journal")).to_contain_text("SYS-GATEWAY-g2")
    plant.start("g2")
    expect(page.locator('[data-alarm="SYS-GATEWAY-g2"]')).to_have_class("returned")
    is_counted = """() => {
        const rows = document.querySelectorAll("[data-alarm]:is(.returned, .unacknowledged)");
        return document.querySelector(".summary b")?.textContent === `${rows.length} unacknowledged`;
    }"""
    eventually(lambda: page.evaluate(is_counted), "the count to agree with the list")

    def marks_each_change_of_holder():
        holders = [tenure["holder"] for tenure in plant.call("/v1/holders")]
        changes = sum(new != old for new, old in zip(holders, holders[1:], strict=False))
        return len(holders) > 1 and page.locator(".mark", has_text="takes over").count() <= changes

    go(page, "line-01")
    expect(page.get_by_role("region", name="Holders").locator("tbody tr").nth(1)).to_be_visible()
    go(page, "line-01/loops/R01-FIC305")
    button(page, "15 min").click()
    expect(shown(page, "R01-FT305")).to_have_class("value good")
    eventually(marks_each_change_of_holder, "no takeover where the holder stayed")


def added_line(plant, page):
    go(page, "")
    expect(page.locator(".tile")).to_have_count(1)
    plant.baton("line", "add")
    with Plant(plant.directory, "line-02") as other:
        expect(page.locator(".figure").first).to_contain_text("2 of 2")
        other.kill("g2")
        expect(page.locator(".troubles a", has_text="line-02")).to_contain_text("Gateway g2 is silent")


def dead_line(plant, page):
    with Plant(plant.directory, "line-02") as other:
        go(page, "")
        expect(page.locator(".figure").first).to_contain_text("2 of 2")
        other.kill(*other.running)
        expect(page.locator(".tile").last).to_contain_text("No answer")
        expect(page.get_by_role("row").filter(has_text=re.compile(r"^m\d"))).to_contain_text(["silent"] * 3)


def tokens(plant, page):
    with Plant(plant.directory, "line-02"):
        sign_in(page, new_token(plant, page, "ann", "operator", "--line", "line-01"))
        expect(page.locator(".tile").last).to_contain_text("Not yours")
        expect(page.locator(".figure", has_text="Not answering").locator("b")).to_have_text("0")
        expect(page.locator(".figure").first).to_contain_text("1 of 1")
        plant.baton("token", "revoke", "ann")
        expect(page.get_by_role("alert")).to_contain_text("Your token has been revoked")


with Plant(sys.argv[2]) as plant, browser(plant.manifest["console"]) as page:
    expect(page.locator(".bar")).to_be_visible()
    globals()[sys.argv[1]](plant, page)
