"""The tank of docs/modbus.md, as a pymodbus device.

    python modbus_tank.py ADDRESS PORT    over TCP
    python modbus_tank.py PATH            as units 1 and 2 on a serial line, whose other end it puts at PATH
"""

import asyncio
import os
import struct
import sys
import tty

from pymodbus.constants import ExcCodes
from pymodbus.server import ModbusSerialServer, ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice
from tank import PRESSURES, Tank, record

READ_COILS, READ_DISCRETE, READ_HOLDING, READ_INPUT, WRITE_COILS = 1, 2, 3, 4, 15
HEARTBEAT = 100
tank = Tank()


async def access(function, _first, address, _count, registers, written):
    if written and function == WRITE_COILS:
        tank.set_pump(written[0])
    elif written and address == HEARTBEAT:
        tank.feed()
    elif written and tank.is_locked:
        return ExcCodes.DEVICE_FAILURE
    elif written:
        tank.set_heater(written[0])
    elif function in (READ_COILS, READ_DISCRETE):
        registers[0] = int(tank.pump)
    elif function == READ_HOLDING:
        registers[0] = tank.raw_heater()
    elif function == READ_INPUT:
        # Packed little-endian throughout, so that the low word comes first.
        registers[:5] = [*struct.unpack("<HH", struct.pack("<f", tank.temperature)), *PRESSURES]


def unit(number):
    coils, discrete = ([SimData(0, values=[False] * 16, datatype=DataType.BITS)] for _ in range(2))
    holding = [SimData(at, datatype=DataType.REGISTERS) for at in (0, HEARTBEAT)]
    inputs = [SimData(0, count=5, datatype=DataType.REGISTERS)]
    return SimDevice(number, simdata=(coils, discrete, holding, inputs), action=access)


def cable(path):
    """Joins two pseudo-terminals. One gets the name `path`, and the other's is returned."""
    (ours, our_end), (theirs, their_end) = os.openpty(), os.openpty()
    for source, end, sink in (ours, our_end, theirs), (theirs, their_end, ours):
        tty.setraw(end)
        asyncio.get_running_loop().add_reader(source, lambda a, b: os.write(b, os.read(a, 512)), source, sink)
    if os.path.islink(path):
        os.remove(path)
    os.symlink(os.ttyname(their_end), path)
    return os.ttyname(our_end)


async def main(where, port=None):
    if port:
        server = ModbusTcpServer(unit(1), address=(where, int(port)))
    else:
        server = ModbusSerialServer([unit(1), unit(2)], port=cable(where), baudrate=19200)
    await server.serve_forever(background=True)
    record(listening=True)
    await asyncio.Event().wait()


asyncio.run(main(*sys.argv[1:]))
