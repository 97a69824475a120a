"""The tank of docs/ethernet-ip.md, as a cpppo controller.

    python ethernet_ip_tank.py ADDRESS
"""

import socket
import sys
import threading
import time

from cpppo.server.enip.device import Attribute
from cpppo.server.enip.main import main
from tank import PRESSURES, Tank, record

PORT = 44818
tank = Tank()
READS = {
    "Temperature": lambda: [tank.temperature],
    "Pressure": lambda: [0, 0, *PRESSURES],
    "Running": lambda: [tank.pump],
    "Heater": lambda: [tank.raw_heater()],
    "Pump": lambda: [tank.pump],
    "Beat": lambda: [0],
}
WRITES = {"Heater": tank.set_heater, "Pump": tank.set_pump, "Beat": lambda _: tank.feed()}
TAGS = ["Temperature=REAL", "Pressure=INT[5]", "Running=BOOL", "Heater=DINT", "Pump=BOOL", "Beat=INT"]


class Wired(Attribute):
    def __getitem__(self, key):
        return READS[self.name]()[key]

    def __setitem__(self, _key, values):
        if self.name == "Heater" and tank.is_locked:
            raise PermissionError("the key is turned")
        WRITES[self.name](next(iter(values)))


def announce(address):
    while socket.socket().connect_ex((address, PORT)):
        time.sleep(0.05)
    record(listening=True)


threading.Thread(target=announce, args=sys.argv[1:], daemon=True).start()
main(argv=["--no-udp", "--address", f"{sys.argv[1]}:{PORT}", *TAGS], attribute_class=Wired)
