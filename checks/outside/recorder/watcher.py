"""A client that listens to one copy's stream of changes."""

import itertools

from .journal import now
from .plant import readings


def watch(connection, names, journal, stopping):
    for stream in itertools.count():
        for event in connection.events("/v1/watch", {"points": names}):
            journal.write("watch", copy=connection.copy, stream=stream, t=now(), points=readings(event))
            if stopping.is_set():
                return
        journal.write("watch_ended", copy=connection.copy, stream=stream, t=now())
        if stopping.wait(0.5):
            return
