"""Modbus devices in one process. Arguments: the log, and JSON {address: {safe: [[table, at, word]], fed_by, watchdog_s}}.
Logs each change, and each change of writer.
Input 0 reads 50%, input 1 reads 90%, input 2 reads 10%. A UDP datagram to the first address gives an order. It shows writes
$LAG seconds late."""

import json
import os
import selectors
import socket
import struct
import sys
import time

log, selector, clock = open(sys.argv[1], "a", buffering=1), selectors.DefaultSelector(), time.monotonic
LAG = float(os.environ.get("LAG", 0))


class Dev:
    def __init__(s, address, c):
        s.address, s.c, s.fed, s.m, s.last, s.links = address, c, None, {"holding": [0] * 300, "coil": [0] * 300}, 0, []
        s.inputs = [5000, 9000, 1000] + [0] * 60
        s.shown, s.queue = {"holding": [0] * 300, "coil": [0] * 300}, []
        s.trip()
        selector.register(socket.create_server((address, 5020)), selectors.EVENT_READ, (s, None))

    def trip(s):
        for table, at, word in s.c["safe"]:
            s.put("watchdog", table, at, [word])

    def put(s, who, table, first, values):
        for at, v in enumerate(values, first):
            if s.m[table][at] != v and at < 100:
                log.write(json.dumps([clock(), s.address, who, table, at, v]) + "\n")
            s.m[table][at] = v
            s.queue.append((clock() + LAG, table, at, v))

    def answer(s, who, r):
        f, first, n = struct.unpack(">BHH", r[:5])
        if s.c["fed_by"] == "any" and s.fed or f > 4 and (s.c["fed_by"] != "beat" or (f in (6, 16) and first == 100)):
            s.fed = clock()
        while s.queue and s.queue[0][0] <= clock():
            _, table, at, v = s.queue.pop(0)
            s.shown[table][at] = v
        if f in (3, 4):
            return struct.pack(f">BB{n}H", f, 2 * n, *(s.shown["holding"] if f == 3 else s.inputs)[first : first + n])
        if f in (1, 2):
            return bytes([f, (n + 7) // 8]) + sum(b << i for i, b in enumerate(s.shown["coil"][first : first + n])).to_bytes(
                (n + 7) // 8, "little"
            )
        if f in (5, 15):
            bits = int.from_bytes(r[6:], "little")
            s.put(who, "coil", first, [int(n > 0)] if f == 5 else [bits >> i & 1 for i in range(n)])
        else:
            s.put(who, "holding", first, [n] if f == 6 else struct.unpack(f">{n}H", r[6:]))
        return r[:5]


def drop(link):
    selector.unregister(link), link.close()


def attend(link, dev, peer):
    if not dev:
        address, what, *args = json.loads(link.recv(999))
        d = devs[address]
        if what == "hang up":
            [drop(k.fileobj) for k in list(selector.get_map().values()) if k.data[0] is d and k.data[1]]
        if what == "trip":
            d.trip()
        if what == "input":
            d.inputs[args[0]] = args[1]
        if what == "put":
            d.put("hand", *args)
        return
    if not peer:
        new, (who, _) = link.accept()
        new.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return selector.register(new, selectors.EVENT_READ, (dev, [who, b""]))
    if not (data := link.recv(65536)):
        raise OSError
    data = peer[1] + data
    while len(data) >= 7 and len(data) >= 6 + (n := struct.unpack(">H", data[4:6])[0]):
        reply = dev.answer(peer[0], data[7 : 6 + n])
        link.sendall(data[:4] + struct.pack(">HB", len(reply) + 1, data[6]) + reply)
        data = data[6 + n :]
    peer[1] = data


devs, parent, turned = {a: Dev(a, c) for a, c in json.loads(sys.argv[2]).items()}, os.getppid(), clock()
(orders := socket.socket(socket.AF_INET, socket.SOCK_DGRAM)).bind(("127.22.2.1", 5021))
selector.register(orders, selectors.EVENT_READ, (None, None))
while os.getppid() == parent:
    for key, _ in selector.select(0.01):
        try:
            key.fileobj.fileno() < 0 or attend(key.fileobj, *key.data)
        except OSError:
            if key.data[1]:
                drop(key.fileobj)
    for d in devs.values():
        if d.fed and clock() - d.fed > d.c["watchdog_s"]:
            d.fed = None
            log.write(json.dumps([clock(), d.address, "watchdog", "trip", 0, 0]) + "\n"), d.trip()
