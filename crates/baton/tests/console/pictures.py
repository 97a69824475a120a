"""Takes the pictures of docs/console.md: `pictures.py PLANT DIR`, on a plant that does not run."""

import sys
from pathlib import Path

from crowd import Crowd
from rig import Plant, browser, confirm, enter, go


def shoot(page, name):
    page.screenshot(path=Path(sys.argv[2]) / f"console-{name}.png", animations="disabled")


def replace_holder(plant, page):
    holder = plant.wait_until_whole()
    plant.kill(holder)
    page.wait_for_timeout(2500)
    plant.start(holder)
    plant.wait_until_whole()


def loops(plant, page):
    plant.baton("set", "R01-PIC304.MODE=0", "R02-M206.TRIP=1", "R05-PAH204.SHELVE=8")
    go(page, "line-01/loops/R01-TIC104")
    page.wait_for_timeout(19_000)
    enter(page, "R01-TIC104.SP", 84)
    page.wait_for_timeout(5000)
    plant.baton("set", "R01-FIC302.SP=23", "R01-PIC204.SP=330")
    replace_holder(plant, page)
    page.wait_for_timeout(22_000)
    enter(page, "R01-TIC104.SP", 80)
    plant.baton("set", "R01-FIC101.SP=44")
    page.wait_for_timeout(8500)
    shoot(page, "loops")


def redundancy(plant, page):
    go(page, "line-01")
    confirm(page, page.get_by_role("button", name="Hand over").first)
    page.wait_for_timeout(9000)
    replace_holder(plant, page)
    page.wait_for_timeout(3000)
    holder = plant.wait_until_whole()
    plant.kill(holder)
    page.wait_for_timeout(7000)
    plant.start(holder)
    page.wait_for_timeout(2000)
    shoot(page, "line")


def others(plant, page):
    go(page, "line-01/points")
    page.get_by_role("searchbox").fill("r0? ft10")
    page.wait_for_timeout(4000)
    shoot(page, "points")
    go(page, "")
    page.wait_for_timeout(1500)
    shoot(page, "one")
    plant.wait_until_whole()
    plant.kill("a", "b")
    go(page, "line-01")
    page.wait_for_timeout(6000)
    shoot(page, "stopped")
    go(page, "line-01/loops")
    page.wait_for_timeout(2000)
    shoot(page, "stale")
    plant.start("a")
    page.wait_for_timeout(8000)
    go(page, "line-01/alarms")
    page.get_by_role("button", name="Acknowledge", exact=True).nth(2).click()
    page.wait_for_timeout(1500)
    shoot(page, "alarms")


def plant_of(size, plant, page):
    crowd = Crowd(plant, size)
    crowd.dead = {
        "line-017": "a",
        "line-042": "b",
        "line-213": "ab",
        "line-388": "abcd",
        "line-459": "c",
        "line-530": "e",
    }
    crowd.process_alarms = {
        "line-033": {"high": 1, "low": 2, "unacknowledged": 2},
        "line-156": {"low": 1},
        "line-301": {"medium": 1},
        "line-574": {"low": 3},
    }
    go(page, "")
    page.reload()
    page.wait_for_timeout(14_000)
    shoot(page, f"plant-{size}")


with Plant(sys.argv[1]) as plant, browser(plant.manifest["console"]) as page:
    for size in (600,):
        plant_of(size, plant, page)
    (plant.directory / "plant.json").unlink()
    page.reload()
    for scene in (loops, redundancy, others):
        scene(plant, page)
