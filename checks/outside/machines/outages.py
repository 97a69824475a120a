"""When hosts were paused, stopped or cut off.

The list of outages says only roughly when, and the diaries say exactly. Each needs the other: a silence that nobody
listed excuses nothing, and an outage that left no trace is refused.
"""

import json
import math
from itertools import pairwise
from types import SimpleNamespace as Entry

SHORTEST_SILENCE = 400_000_000
# No reading that takes this long to arrive may be used.
TOO_LATE = 600_000_000


class Outages:
    def __init__(self, text, unix_offset, lives):
        self._lives, self._hosts = lives, {life.host for life in lives}
        self.pauses, self.cuts, self.losses, self._stops = set(), set(), [], []
        adders = {"stop": self._add_stop, "pause": self._add_pause, "cut": self._add_cut, "late": self._add_delay,
                  "lossy": self.losses.append}
        for listed in map(json.loads, text.splitlines()):
            first, last = (round(listed[edge] * 1e9) + unix_offset for edge in ("from", "until"))
            outage = Entry(**{"others": [], "one_way": False} | listed, first=first, last=last)
            if strangers := {*outage.hosts, *outage.others} - self._hosts:
                raise ValueError(f"there is no diary of {strangers}")
            adders[outage.what](outage)

    def was_stopped(self, host, t):
        return any(host in stop.hosts and stop.first <= t <= stop.last for stop in self._stops)

    def _add_stop(self, outage):
        self._stops.append(outage)
        for host in outage.hosts:
            traces(outage, host, [(life.ended, life.ended) for life in self._lives_of(host)])

    def _add_pause(self, outage):
        for host in outage.hosts:
            stalls = [span for life in self._lives_of(host) for span in silences(beat.t for beat in life.beats)]
            self.pauses |= {(host, *span) for span in traces(outage, host, stalls)}

    def _add_cut(self, outage):
        outward = {(host, other) for host in outage.hosts for other in outage.others if host != other}
        for sender, receiver in outward if outage.one_way else outward | {link[::-1] for link in outward}:
            heard = [beat.t for life in self._lives_of(receiver) for beat in life.beats if sender in beat.heard]
            spans = traces(outage, f"{sender} to {receiver}", silences([*heard, math.inf]))
            self.cuts |= {(sender, receiver, *span) for span in spans}

    def _add_delay(self, outage):
        """All that a gateways' host sends comes too late to be used, so it must be treated as if it had not come."""
        for host in outage.hosts:
            sent = [life.clock.on_reference(asked) for life in self._lives_of(host) for beat in life.beats
                    for asked, _, answered in beat.exchanges if answered - asked >= TOO_LATE]
            late = [t for t, _ in traces(outage, host, zip(sent, sent))]
            self.cuts |= {(host, other, min(late), max(late)) for other in self._hosts - {host}}

    def _lives_of(self, host):
        return [life for life in self._lives if life.host == host]


def silences(times):
    return [(before, after) for before, after in pairwise(times) if after - before >= SHORTEST_SILENCE]


def traces(outage, subject, spans):
    if found := [(first, last) for first, last in spans if first <= outage.last and last >= outage.first]:
        return found
    raise ValueError(f"nothing happened to {subject} in {outage}")
