"""The tank of docs/modbus.md, as a pymodbus device that prints each write as a line of JSON.

    python modbus_tank.py ADDRESS PORT
    python modbus_tank.py SERIAL_PORT BAUD

It starts in balance, with its heater at 37%. If its heartbeat stands still for five seconds, its
watchdog turns the heater and the pump off. SIGUSR1 makes it refuse writes to its heater, or take them again.
"""

import asyncio
import json
import signal
import struct
import sys
import time

from pymodbus.constants import ExcCodes
from pymodbus.server import ModbusSerialServer, ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice

READ_COILS, READ_DISCRETE, READ_HOLDING, READ_INPUT, WRITE_COILS = 1, 2, 3, 4, 15
HEARTBEAT = 100
FULL_SCALE = 27648
WIRE_BREAK = 0x7FFF
STEP_S, LAG_S, WATCHDOG_S = 0.02, 2.0, 5.0


class Tank:
    def __init__(self):
        self.heater, self.pump, self.temperature = 37.0, True, 60.0
        self.fed_at, self.is_locked = None, False

    def turn_key(self):
        self.is_locked = not self.is_locked

    async def run(self):
        while True:
            await asyncio.sleep(STEP_S)
            self.temperature += (23 + self.heater - self.temperature) * STEP_S / LAG_S
            if self.fed_at and time.monotonic() - self.fed_at > WATCHDOG_S:
                self.heater, self.pump, self.fed_at = 0.0, False, None
                record(watchdog=True)

    async def access(self, function, _first, address, _count, registers, written):
        if written and function == WRITE_COILS:
            self.pump = written[0]
            record(pump=self.pump)
        elif written and address == HEARTBEAT:
            self.fed_at = time.monotonic()
        elif written and self.is_locked:
            return ExcCodes.DEVICE_FAILURE
        elif written:
            self.heater = written[0] * 100 / FULL_SCALE
            record(heater=self.heater)
        elif function in (READ_COILS, READ_DISCRETE):
            registers[0] = int(self.pump)
        elif function == READ_HOLDING:
            registers[0] = round(self.heater * FULL_SCALE / 100)
        elif function == READ_INPUT:
            # Packed little-endian throughout, so that the low word comes first.
            temperature = struct.unpack("<HH", struct.pack("<f", self.temperature))
            registers[:5] = [*temperature, FULL_SCALE // 4, FULL_SCALE // 2, WIRE_BREAK]


def record(**what):
    print(json.dumps({"t": time.monotonic_ns(), **what}), flush=True)


async def main(address, port):
    tank = Tank()
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, tank.turn_key)
    coils, discrete = ([SimData(0, values=[False] * 16, datatype=DataType.BITS)] for _ in range(2))
    holding = [SimData(at, datatype=DataType.REGISTERS) for at in (0, HEARTBEAT)]
    inputs = [SimData(0, count=5, datatype=DataType.REGISTERS)]
    device = SimDevice(1, simdata=(coils, discrete, holding, inputs), action=tank.access)
    if "/" in address:
        server = ModbusSerialServer(device, port=address, baudrate=int(port))
    else:
        server = ModbusTcpServer(device, address=(address, int(port)))
    await server.serve_forever(background=True)
    record(listening=True)
    await tank.run()


asyncio.run(main(*sys.argv[1:]))
