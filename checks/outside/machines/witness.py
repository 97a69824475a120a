"""A machine's pulse: proof that it ran, of whom it heard, and of how its clock stands to the reference's.

It takes no orders. All it sends is its address and the time.
"""

import json
import select
import socket
import threading
from contextlib import suppress

from recorder.journal import now

PORT = 7300
BEAT_NS = 20_000_000


def serve_time(address):
    """Makes this machine's clock the reference, for as long as this process lives."""

    def answer(port):
        while True:
            text, sender = port.recvfrom(512)
            with suppress(OSError):
                port.sendto(json.dumps(json.loads(text) | {"reference": now()}).encode(), sender)

    threading.Thread(target=answer, args=[bound(address)], daemon=True).start()


class Witness:
    def __init__(self, address, peers):
        self._address, self._peers, self._port = address, peers, bound(address)

    def beat(self):
        """Probes every peer, listens for one beat, and gives what is to be recorded of it."""
        for peer in self._peers:
            with suppress(OSError):
                self._port.sendto(json.dumps({"from": self._address, "sent": now()}).encode(), (peer, PORT))
        heard, exchanges, end = set(), [], now() + BEAT_NS
        while (left := end - now()) > 0 and select.select([self._port], [], [], left / 1e9)[0]:
            probe = json.loads(self._port.recv(512))
            if "reference" in probe:
                exchanges.append([probe["sent"], probe["reference"], now()])
            else:
                heard.add(probe["from"])
        return {"heard": sorted(heard), "exchanges": exchanges}


def bound(address):
    port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    port.bind((address, PORT))
    return port
