"""A pymodbus server on loopback: pymodbus_device.py PORT UNITS DELAY_MS. It prints each write that changes a coil, with its time."""
import asyncio
import os
import sys
import time

from pymodbus.server import ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice

port, units, delay_ms = map(int, sys.argv[1:])


def device(unit):
    coils = {}

    async def action(function, _start, address, _count, _registers, values):
        # pymodbus reads back what it has written.
        if values or function <= 4:
            await asyncio.sleep(delay_ms / 1000)
        for coil, value in enumerate(values or [], address):
            if coils.get(coil) != value:
                coils[coil] = value
                # In one write, so that a kill leaves no part of a line.
                os.write(1, b"%d %d %d %d\n" % (unit, coil, value, time.clock_gettime(time.CLOCK_BOOTTIME) * 1000))

    def table(kind, value):
        return [SimData(0, count=128, values=value, datatype=kind)]

    bits, words = (DataType.BITS, False), (DataType.REGISTERS, 0)
    return SimDevice(unit, (table(*bits), table(*bits), table(*words), table(*words)), action=action)


async def main():
    server = ModbusTcpServer([device(it + 1) for it in range(units)], address=("127.0.0.1", port))
    await server.serve_forever(background=True)
    print("ready", flush=True)
    await server.serving


asyncio.run(main())
