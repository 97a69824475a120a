#!/usr/bin/env python3
"""One unit is behind a bridge that gives each serial answer the id of the request that waits. One answer is late.

It comes 50 ms after the gateway's timeout. The unit is deaf meanwhile. Its shut valve must stay shut.
In the control a second unit shares the bridge.
"""
import struct
import time

from _buses import CONTROL, Bridge, Request, Unit, conclude, isolate, line_file, table, unit, wait_for
from _plant import Plant


class Converter(Bridge):
    is_armed, owed = False, None

    def serve(self, link):
        try:
            stream = link.makefile("rb")
            while len(head := stream.read(7)) == 7:
                request = Request(head[6], stream.read(head[5] - 1), link)
                answer = self.units[request.unit].answer(request)
                if request.unit == 1 and self.owed and (left := self.owed[1] - time.monotonic()) > 0:
                    time.sleep(left)
                    answer = self.owed[0]
                elif self.is_armed and (request.unit, request.first) == (1, 80):
                    self.is_armed, self.owed = False, (answer, time.monotonic() + 0.25)
                    continue
                link.sendall(head[:4] + struct.pack(">HB", len(answer) + 1, head[6]) + answer)
        except OSError:
            pass


isolate()
bridge = Converter({1: Unit(input={10: 10, 80: 80}), 2: Unit()})
more = table(bridge, "meter", 2, '{ tag = "T-S3", table = "input", address = 0 }') * CONTROL
inputs = '{ tag = "T-S1", table = "input", address = 10 }, { tag = "T-S2", table = "input", address = 80 }'
file = line_file(unit(f"""sensors = [{{ name = "S{{1..{2 + CONTROL}}}", span = [0, 100] }}]
actuators = [{{ name = "V", safe = 0 }}]
loops = [{{ name = "C", pv = "S1", actuator = "V", setpoint = 10, gain = 1, integral_s = 100 }}]""")
    + table(bridge, "rack", 1, inputs, '{ tag = "T-V", table = "holding", address = 0 }') + more)
file.write_text(file.read_text().replace('"input", address = 80', '"holding", address = 80'))
bridge.units[1].memory["holding", 80] = 80
with Plant("--from", file) as plant:
    wait_for("a good reading", 15, lambda: plant.lines[0].copies[0].read("T-S1").get("quality") == "good")
    time.sleep(4)
    for _ in range(5):
        bridge.is_armed = True
        time.sleep(2.03)
    moves = [move[3] for move in bridge.units[1].moves]
conclude(moves, f"the shut valve, whose loop has no error, was moved to {moves}")
