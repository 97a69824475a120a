"""One desk runs several lines of `shift/line.toml`, in Chromium: `shift.py STORY PLANT`."""

import signal
import subprocess
import sys

from playwright.sync_api import expect
from rig import Plant, browser, eventually, go, picture
from steps import button, new_token, sign_in


def batch(plant, line, unit, *words):
    def is_taken():
        try:
            return plant.baton("batch", *words, "--line", line, "--unit", unit)
        except subprocess.CalledProcessError:
            return None

    eventually(is_taken, f"batch {words}")


def tile(page, line):
    return page.locator(".tile", has_text=line)


def silence(page):
    """A click on a button that has yet to be drawn anew would turn the horn off."""
    page.evaluate("""async () => {
        const { hornState, pressHorn } = await import("/model/horn.js");
        if (hornState() === "sounding") pressHorn();
    }""")
    return page.locator(".horn").inner_text() == "Horn on"


def questions(plant, other, page):
    rows, horn = page.locator(".question:visible"), page.locator(".horn")
    expect(page.get_by_role("region", name="Questions")).to_contain_text("No batch is asking")
    expect(tile(page, "line-02")).to_contain_text("Idle: R1, R2")
    horn.click()
    expect(horn).not_to_have_text("Horn off")
    eventually(lambda: silence(page), "a silent horn")

    batch(plant, "line-02", "R2", "start", "UF", "--lot", "<i>L7")
    expect(tile(page, "line-02").locator('[data-unit="R2"]')).to_have_text("R2 batch 1, lot <i>L7COOKHow thick is <b>the sample?")
    expect(horn).to_have_text("Silence")
    eventually(lambda: silence(page), "a silent horn")

    # What is typed stays with its question while another comes, and no search hides either.
    rows.get_by_role("textbox").fill("61")
    batch(plant, "line-01", "R1", "start", "UF")
    expect(rows).to_contain_text(["line-02 R2 batch 1, lot <i>L7", "line-01 R1 batch 1"])
    expect(horn).to_have_text("Silence")
    picture(page, "shift")
    page.get_by_role("searchbox").fill("*1")
    expect(page.locator(".tile")).to_have_count(1)
    button(rows.first, "Answer").click()
    expect(page.locator(".receipt")).to_contain_text("“61”")
    rows.first.get_by_role("textbox").fill("16")
    button(rows.first, "Answer").click()
    expect(page.locator('.question:visible[data-line="line-02"]')).to_contain_text("CHECK")
    answers = [it["value"] for it in other.call("/v1/batches/R2/1")["lines"] if it["kind"] == "answered"]
    assert answers == [16], answers

    # Another line's question sounds on any page, which says what for.
    go(page, "line-01/points")
    expect(page.locator(".bar .asks")).to_have_text("2 questions")
    eventually(lambda: silence(page), "a silent horn")
    batch(plant, "line-02", "R1", "start", "UF")
    expect(horn).to_have_text("Silence")
    page.get_by_role("link", name="3 questions").click()
    batch(plant, "line-02", "R1", "hold")
    expect(tile(page, "line-02").locator('[data-unit="R1"]')).to_contain_text("held: COOK")

    sign_in(page, new_token(plant, page, "guest", "viewer", "--line", "line-01"))
    expect(rows).to_have_count(1)
    expect(button(rows, "Answer")).to_be_disabled()


def frozen_line(plant, other, page):
    batch(plant, "line-02", "R1", "start", "UF")
    expect(page.locator(".question")).to_have_count(1)
    horn = page.locator(".horn")
    horn.click()
    expect(horn).to_have_text("Silence")
    eventually(lambda: silence(page), "a silent horn")
    other.signal(signal.SIGSTOP, *other.copies)
    expect(horn).to_have_text("Silence")
    expect(tile(page, "line-02")).to_contain_text("No answer")
    expect(tile(page, "line-02")).not_to_contain_text("batch 1")
    panel = page.get_by_role("region", name="Questions")
    expect(panel).to_contain_text("not known on line-02")
    expect(panel).not_to_contain_text("No batch is asking")
    eventually(lambda: silence(page), "a silent horn")
    batch(plant, "line-01", "R1", "start", "UF")
    expect(page.locator(".question")).to_contain_text(["line-01"])

    # Whole rounds of the lines that answer go by while as many as can be asked at once never do.
    rounds = page.evaluate("""async () => {
        const { inTurns } = await import("/model/turns.js");
        const [lines, end] = [Array.from({ length: 60 }, (_, at) => ({ at, asked: 0 })), new AbortController()];
        await new Promise((done) => inTurns(lines, end.signal, 100, async (line) => {
            line.asked++;
            if (line.at < 50) await new Promise(() => {});
            if (lines.slice(50).every(({ asked }) => asked >= 3)) done();
        }));
        end.abort();
        return lines.slice(0, 50).map(({ asked }) => asked);
    }""")
    assert rounds == [1] * 50, rounds


def alarms_by_line(plant, other, page):
    for line in (plant, other):
        line.call("/v1/write", {"points": {"R1-HOT": 1}})
    go(page, "/alarms")
    rows, search = page.locator('[data-alarm="R1-TAH"]'), page.get_by_role("searchbox", name="Filter by line")
    expect(rows).to_have_count(2)
    for text, count in [("l*-0?", 2), ("[(\\", 0), ("02", 1), ("LINE", 2), ("*2", 1)]:
        search.fill(text)
        expect(rows).to_have_count(count)
    expect(page.get_by_role("region", name="Alarms")).to_contain_text("hidden")
    button(page, "Acknowledge all").click()
    expect(rows).to_contain_text("line-02")
    eventually(lambda: other.value("R1-TAH.ACKED") == 1, "the acknowledgement")
    assert plant.value("R1-TAH.ACKED") != 1


with Plant(sys.argv[2]) as plant, Plant(sys.argv[2], "line-02") as other, browser(plant.manifest["console"]) as page:
    expect(page.locator(".bar")).to_be_visible()
    globals()[sys.argv[1]](plant, other, page)
