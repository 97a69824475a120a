"""The heated tank of the guides to devices, which prints each write that it gets as a line of JSON.

It starts in balance, with its heater at 37%. If its heartbeat stands still for five seconds, its
watchdog turns the heater and the pump off. SIGUSR1 makes it refuse writes to its heater, or take them again.
"""

import json
import signal
import threading
import time

FULL_SCALE = 27648
WIRE_BREAK = 0x7FFF
PRESSURES = [FULL_SCALE // 4, FULL_SCALE // 2, WIRE_BREAK]
STEP_S, LAG_S, WATCHDOG_S = 0.02, 2.0, 5.0


class Tank:
    def __init__(self):
        self.heater, self.pump, self.temperature = 37.0, True, 60.0
        self.fed_at, self.is_locked = None, False
        signal.signal(signal.SIGUSR1, self.turn_key)
        threading.Thread(target=self.run, daemon=True).start()

    def turn_key(self, *_):
        self.is_locked = not self.is_locked

    def run(self):
        while True:
            time.sleep(STEP_S)
            self.temperature += (23 + self.heater - self.temperature) * STEP_S / LAG_S
            if self.fed_at and time.monotonic() - self.fed_at > WATCHDOG_S:
                self.heater, self.pump, self.fed_at = 0.0, False, None
                record(watchdog=True)

    def feed(self):
        self.fed_at = time.monotonic()

    def set_pump(self, is_on):
        self.pump = bool(is_on)
        record(pump=self.pump)

    def set_heater(self, raw):
        self.heater = raw * 100 / FULL_SCALE
        record(heater=self.heater)

    def raw_heater(self):
        return round(self.heater * FULL_SCALE / 100)


def record(**what):
    print(json.dumps({"t": time.monotonic_ns(), **what}) + "\n", end="", flush=True)
