"""A Modbus rack as a process: one loop for all connections, a watchdog, and a log of who wrote what.

Arguments: address, log, watchdog seconds, and a file whose first words set inputs 3 and up.
Input 0 stands still. Input 1 changes between 45 and 55% every 130 ms, or as dialled. Input 2 follows holding 4.
Inputs from 300 up count tenths of a second.
"""

import collections
import json
import mmap
import selectors
import socket
import struct
import sys
import time

address, log, watchdog_s = sys.argv[1], open(sys.argv[2], "a", buffering=1), float(sys.argv[3])
dials = mmap.mmap((handle := open(sys.argv[4], "r+b")).fileno(), 0)
SAFE = [0, 5000] + [0] * 6
holding, coils, links, fed_at, clock = SAFE + [0] * 200, [0] * 16, {}, None, time.monotonic
turns, images = {}, collections.deque([(0, holding[:], coils[:])])
selector = selectors.DefaultSelector()
selector.register(socket.create_server((address, 5020)), selectors.EVENT_READ)


def dial(offset):
    return struct.unpack_from("H", dials, offset)[0]


def answer(sender, request):
    global fed_at
    function, first, count = struct.unpack(">BHH", request[:5])
    if dial(30):
        time.sleep(dial(30) / 1000)
    if dial(40) and function == 4 and first >= dial(40) - 1:
        return None
    if dial(34) and function in (6, 16) and first < 100 or dial(46) and function in (5, 15):
        return bytes([function | 0x80, 4])
    while len(images) > 1 and images[1][0] <= clock() - dial(38) / 1000:
        images.popleft()
    _, shown, shown_coils = images[0]
    if function == 4 and first >= 300:
        time.sleep(dial(44) / 1000)
        return struct.pack(f">BB{count}H", function, 2 * count, *[int(clock() * 10) % 60000] * count)
    if function in (3, 4):
        inputs = [
            5000,
            4500 + 1000 * (int(clock() / (dial(48) / 1000 or 0.13)) % 2),
            holding[4],
            *struct.unpack_from("8H", dials),
        ] + [0] * 200
        return struct.pack(f">BB{count}H", function, 2 * count, *(shown if function == 3 else inputs)[first : first + count])
    if function in (1, 2):
        bits, size = sum(bit << n for n, bit in enumerate(shown_coils[first : first + count])), (count + 7) // 8
        return bytes([function, size]) + bits.to_bytes(size, "little")
    if function in (5, 15):
        bits = int.from_bytes(request[6:], "little")
        name, table, values = "coil", coils, [int(count > 0)] if function == 5 else [bits >> n & 1 for n in range(count)]
    else:
        name, table, values = "holding", holding, [count] if function == 6 else struct.unpack(f">{count}H", request[6:])
    if dial(52) and (name, first) == ("holding", 110):
        if list(values) < holding[110:116]:
            return bytes([function | 0x80, 4])
        turns[sender] = holding[110:116] = list(values)
        return request[:5]
    if dial(52) and turns.get(sender) != holding[110:116]:
        return bytes([function | 0x80, 4])
    table[first : first + len(values)] = values
    images.append((clock(), holding[:], coils[:]))
    log.write(json.dumps([clock(), sender, name, first, values]) + "\n")
    if (name, first) == ("holding", 100):
        fed_at = clock()
    return request[:5]


def attend(link):
    if link not in links:
        new, (sender, _) = link.accept()
        if dial(32) and links:
            return new.close()
        new.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        links[new] = [sender, b"", clock()]
        return selector.register(new, selectors.EVENT_READ)
    if not (data := link.recv(65536)):
        raise OSError
    data = links[link][1] + data
    while len(data) >= 7 and len(data) >= 6 + (length := struct.unpack(">H", data[4:6])[0]):
        if data[6] != dial(42) and (reply := answer(links[link][0], data[7 : 6 + length])):
            link.sendall(data[:4] + struct.pack(">HB", len(reply) + 1, data[6]) + reply)
        data = data[6 + length :]
    links[link][1:] = data, clock()


while True:
    for key, _ in selector.select(0.05):
        try:
            attend(key.fileobj)
        except OSError:
            if links.pop(key.fileobj, None):
                selector.unregister(key.fileobj)
                key.fileobj.close()
    for link in [it for it, (*_, heard) in links.items() if dial(50) and clock() - heard > dial(50) / 1000]:
        del links[link]
        selector.unregister(link), link.close()
    if dial(36) or fed_at and clock() - fed_at > watchdog_s:
        dials[36:38] = bytes(2)
        holding[:8], coils[:], fed_at = SAFE, [0] * 16, None
        images.append((clock(), holding[:], coils[:]))
        log.write(
            json.dumps([clock(), "watchdog", "holding", 0, SAFE])
            + "\n"
            + json.dumps([clock(), "watchdog", "coil", 0, [0] * 2])
            + "\n"
        )
