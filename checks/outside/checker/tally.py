"""How a check reports."""

import math
from dataclasses import dataclass, field

CHECKS = []


def promise(name, unit, view=lambda record: record):
    """Registers a check. `unit` says what is counted as having put the promise to the test.

    `view` gives what the check is to see of a record, or None if it is not for such a line.
    """

    def register(check):
        check.promise, check.unit, check.view = name, unit, view
        CHECKS.append(check)
        return check

    return register


@dataclass
class Tally:
    exercised: int = 0
    longest_ns: int = 0
    closest_ns: float = math.inf
    breaches: list = field(default_factory=list)
    conceded: list = field(default_factory=list)

    def require(self, holds, t, evidence, unless=lambda: False):
        """`evidence` is a function, since most of the time nobody needs the text.

        `unless` tells whether the documents make an exception for this failure. It is then counted apart, and shown.
        """
        if not holds:
            failures = self.conceded if unless() else self.breaches
            failures.append(f"t={t} {evidence()}")

    def took(self, span_ns):
        self.longest_ns = max(self.longest_ns, span_ns)

    def spared(self, span_ns):
        self.closest_ns = min(self.closest_ns, span_ns)
