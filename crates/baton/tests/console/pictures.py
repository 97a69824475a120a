"""Takes the pictures of docs/console.md: `pictures.py PLANT docs`.

It needs a plant to use up, from `baton init PLANT --catch-up-rate 18000`.
"""

import sys
from pathlib import Path

from crowd import Crowd
from rig import Plant, browser, confirm, enter, go


def shoot(page, name, height):
    page.set_viewport_size({"width": 1600, "height": height})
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
    shoot(page, "loops", 880)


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
    shoot(page, "line", 720)


def crowd(plant, page):
    others = Crowd(plant, 600)
    others.dead = {"line-017": "a", "line-042": "b", "line-213": "ab", "line-388": "abcd", "line-459": "c"}
    others.process_alarms = {"line-033": {"high": 1, "unacknowledged": 1}, "line-156": {"low": 2}}
    go(page, "")
    page.reload()
    page.wait_for_timeout(14_000)
    shoot(page, "plant", 940)


with Plant(sys.argv[1]) as plant, browser(plant.manifest["console"]) as page:
    for scene in (loops, redundancy, crowd):
        scene(plant, page)
