"""How a reproduction ends. Any other ending, such as a plant that did not start, means that it could not tell."""

import sys

SHOWS = 3


def conclude(broken, seen):
    """`seen` says what was observed, in figures, whichever way it came out."""
    print(f"{'BUG' if broken else 'sound'}: {seen}", flush=True)
    sys.exit(SHOWS if broken else 0)
