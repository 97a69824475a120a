"""SCADA's token carries a heartbeat and its operators' writes. An operator shuts a valve by hand, and later does so again.
Both moves are in the records. In the control the second move is to 1% and not to 0."""

import time

from rigs.clients import HEARTBEAT, recorded, token
from rigs.devices import CONTROL, Device, device_table, unit
from rigs.operating import isolate
from rigs.plant import Plant, line_file, wait_for
from rigs.verdict import conclude

isolate()
LINE = unit("""points = [{ name = "BEAT", span = [0, 10000] }]
sensors = [{ name = "FT", span = [0, 100] }]
actuators = [{ name = "FV", safe = 0 }]
loops = [{ name = "FIC", pv = "FT", actuator = "FV", setpoint = 60, gain = 1, integral_s = 1 }]""") + device_table(
    '{ tag = "T-FT", table = "input", address = 0, raw = [0, 100] }',
    '{ tag = "T-FV", table = "holding", address = 0, raw = [0, 100] }',
    keys=HEARTBEAT,
)

rack = Device()
with Plant("--from", line_file(LINE)) as plant:
    copy, scada, beats = plant.lines[0].copies[0], token(plant, "scada"), iter(range(1, 10000))

    def write(name, value):
        wait_for(f"{name} is saved", 10, lambda: copy.call("POST", "/v1/write", {"points": {name: value}}, token=scada)[0] == 200)

    def beat(count):
        for _ in range(count):
            write("T-BEAT", next(beats))

    def shut_by_hand(output):
        wait_for("the loop opens its valve", 15, lambda: rack.memory["holding", 0] > 50)
        write("T-FIC.MODE", 0)
        time.sleep(0.5)
        write("T-FIC.MAN", output)
        wait_for("the valve shuts", 5, lambda: rack.memory["holding", 0] == output)
        write("T-FIC.MODE", 1)

    write("T-FIC.MODE", 0)
    write("T-FIC.MAN", 70)
    write("T-FIC.MODE", 1)
    beat(250)
    shut_by_hand(0)
    shut_by_hand(1 if CONTROL else 0)
    beat(600)
    time.sleep(2)
    moves = [it["points"]["T-FIC.MAN"] for it in recorded(plant, "T-FIC.MAN", "--bulk")][1:]
conclude(len(moves) < 2, f"the valve was shut by hand twice, and the records have {len(moves)}: {moves}")
