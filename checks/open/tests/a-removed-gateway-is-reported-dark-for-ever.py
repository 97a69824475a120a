"""A gateway dies for good, and a revision takes it out of the line. Once the line is healthy, its metrics raise no
`BatonNoOutput`.
The control is not scraped while the gateway is dead."""

import re
import time

from rigs.clients import command
from rigs.devices import CONTROL, edited, unit
from rigs.operating import isolate
from rigs.plant import Plant, line_file, require
from rigs.verdict import conclude

isolate()
OLD = '\n[[unit]]\nname = "OLD"\ngateways = ["g2"]\nactuators = [{ name = "V", safe = 0 }]\n'
file = line_file(
    unit('actuators = [{ name = "V", safe = 0 }]') + OLD, gateways=[f'name = "{it}", simulate = true' for it in ("g1", "g2")]
)
with Plant("--from", file) as plant:

    def undriven():
        """What the alert's rule, `max by (line, gateway) (baton_gateway_driven) == 0`, gives."""
        samples = [
            it
            for copy in plant.lines[0].copies
            for it in re.findall(r'baton_gateway_driven\{gateway="(\w+)"\} (\d)', copy.call("GET", "/metrics")[1].decode())
        ]
        return sorted({name for name, _ in samples} - {name for name, value in samples if value == "1"})

    plant.lines[0].gateways[1].kill()
    time.sleep(3)
    require(CONTROL or undriven() == ["g2"], "the dead gateway is not reported")
    edited(edited(file, OLD, ""), ', { name = "g2", simulate = true, address = "127.22.1.2" }', "")
    status, out, error = command(plant, "apply", plant.folder, file, "--yes", "--isolated")
    require(status == 0, out + error)
    require(command(plant, "status", "--wait", "30s")[0] == 0, "the line is not healthy")
    time.sleep(10)
    left = undriven()
conclude(bool(left), f"ten seconds after the line is healthy, the metrics say that these gateways have no output: {left}")
