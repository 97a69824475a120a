"""Clocks that run fast or slow for a whole run. A rate is a percentage of the true one."""

import random
import subprocess
from pathlib import Path


class Clocks:
    def __init__(self, directory, drift_percent, seed):
        self._library, self._drift, self._seed = directory / "clock.so", drift_percent, seed
        if drift_percent:
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self._library, Path(__file__).with_name("clock.c")], check=True)

    def rates(self, line, copies, gateways):
        """Half the lines are at their tightest: one copy and the gateways are slow to give a lease up, and the voters quick."""
        chance, slow, fast = random.Random(f"{self._seed}/{line}/clocks"), 100 - self._drift, 100 + self._drift
        tight = dict.fromkeys(copies, fast) | dict.fromkeys([chance.choice(copies), *gateways], slow)
        sluggish = dict.fromkeys(copies, slow) | dict.fromkeys(gateways, chance.choice([slow, fast]))
        scattered = {node: chance.randint(slow, fast) for node in copies + gateways}
        return chance.choice([tight, tight, sluggish, scattered])

    def environment(self, rate):
        return {"LD_PRELOAD": str(self._library), "OUTSIDE_CLOCK_PERCENT": str(rate)} if rate != 100 else {}
