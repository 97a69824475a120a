"""Prometheus scrapes a line. A revision takes `[opcua]` out of its file. The copies still give their metrics. The control
changes a span."""

import time

from rigs.clients import adapters_up, line
from rigs.devices import CONTROL, edited
from rigs.operating import apply, isolate
from rigs.plant import Plant, require
from rigs.verdict import conclude

isolate()
file = line('points = [{ name = "SPEED", span = [0, 100] }]\nactuators = [{ name = "V", safe = 0 }]', "[opcua]")
with Plant("--from", file) as plant:

    def scrape():
        return [copy.call("GET", "/metrics")[0] for copy in plant.lines[0].copies]

    adapters_up(plant)
    require(scrape() == [200] * 3, "there are no metrics to begin with")
    refusal = apply(plant, edited(file, "[0, 100]", "[0, 200]") if CONTROL else edited(file, "[opcua]", ""))
    require(not refusal, refusal)
    answers = []
    for _ in range(5):
        time.sleep(2)
        answers += scrape()
    panics = [it for it in (plant.folder / "output.txt").read_text().splitlines() if "panicked" in it or "overflow" in it]
conclude(set(answers) != {200}, f"over ten seconds the scrapes get {answers}. {panics[:2]}")
