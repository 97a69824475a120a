"""Takes the pictures of docs/console.md: `pictures.py PLANT docs`.

It needs a plant to use up, from `baton init PLANT --history --catch-up-rate 18000`.
One from `baton init PLANT --paired --machines 3` gives the picture of docs/pairs.md instead,
and one from examples/resin-kettle, with its line named line-01, those of docs/batches.md and docs/graphics.md.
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


def trends(plant, page):
    go(page, "line-01/trends/R01-TT104,R01-TIC104.SP,R01-TIC104.OUT")
    page.wait_for_timeout(3000)
    shoot(page, "trends", 720)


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


def pairs(plant, page):
    go(page, "line-01")
    plant.kill("g2")
    page.wait_for_timeout(5000)
    shoot(page, "pairs", 760)


def batches(plant, page):
    go(page, "line-01/batches")
    plant.baton("batch", "start", "UF")
    plant.baton("batch", "follow")
    page.wait_for_timeout(1000)
    shoot(page, "batches", 640)
    go(page, "line-01/graphics/K1,K1-TIC")
    page.wait_for_timeout(5000)
    shoot(page, "graphics", 940)


def crowd(plant, page):
    others = Crowd(plant, 600)
    others.dead = {"line-017": "a", "line-042": "b", "line-213": "ab", "line-388": "abcd", "line-459": "c"}
    others.process_alarms = {"line-033": {"high": 1, "unacknowledged": 1}, "line-156": {"low": 2}}
    go(page, "")
    page.reload()
    page.wait_for_timeout(14_000)
    shoot(page, "plant", 940)


with Plant(sys.argv[1]) as plant, browser(plant.manifest["console"]) as page:
    for scene in [batches] if "rack" in plant.nodes else [pairs] if "g1b" in plant.nodes else [loops, trends, redundancy, crowd]:
        scene(plant, page)
