"""A plant of many lines that do not exist. One process answers for all their copies, over real
connections to a port each, with variations of what a real copy said."""

import asyncio
import copy
import json
import resource
import threading

HEADERS = (
    "HTTP/1.1 200 OK\r\ncontent-type: application/json\r\naccess-control-allow-origin: *\r\n"
    "access-control-allow-headers: authorization\r\naccess-control-max-age: 7200\r\n"
)


class Crowd:
    def __init__(self, plant, size):
        """Adds lines to the plant's directory, until it has `size` with its own."""
        self.model = plant.call("/v1/overview")
        self.lines = {f"line-{n:03}": "abcde"[: 3 + n % 3] for n in range(2, size + 1)}
        self.dead = {}
        self.process_alarms = {}
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        loop = asyncio.new_event_loop()
        threading.Thread(target=loop.run_forever, daemon=True).start()
        network = plant.nodes["a"]["address"].rsplit(".", 1)[0]
        roots = asyncio.run_coroutine_threadsafe(self.listen(network), loop).result()
        (plant.directory / "plant.json").write_text(json.dumps({"lines": roots}))

    async def listen(self, network):
        roots = {line: {} for line in self.lines}
        for number, (line, copies) in enumerate(self.lines.items()):
            for name in copies:
                host = f"{network}.{100 + number % 100}"
                server = await asyncio.start_server(lambda *ends, at=(line, name): self.serve(*at, *ends), host)
                roots[line][name] = f"http://{host}:{server.sockets[0].getsockname()[1]}"
        return roots

    async def serve(self, line, name, reader, writer):
        try:
            while await reader.readuntil(b"\r\n\r\n") and name not in self.dead.get(line, ""):
                body = json.dumps(self.overview(line, name))
                writer.write(f"{HEADERS}content-length: {len(body)}\r\n\r\n{body}".encode())
        except (asyncio.IncompleteReadError, OSError):
            pass
        writer.close()

    def overview(self, line, name):
        copies, dead = self.lines[line], self.dead.get(line, "")
        alive = [other for other in copies if other not in dead]
        spare = len(alive) - (len(copies) // 2 + 1)
        holder = alive[int(line[-3:]) // 7 % len(alive)] if spare >= 0 else None
        alarms = []
        if not holder:
            alarms.append(
                {"name": "SYS-STOPPED", "priority": "high", "text": "Output has stopped: nobody drives the line"}
            )
        elif dead:
            priority, loss = ("low", "reduced") if spare else ("medium", "lost")
            alarms.append(
                {"name": "SYS-REDUNDANCY", "priority": priority, "text": f"Redundancy is {loss}: {dead} is silent"}
            )
        seen = copy.deepcopy(self.model)
        peers = [seen["status"]["peers"][0] | {"name": other} for other in copies if other != name]
        seen["status"].update(line=line, copy=name, holder=holder, peers=peers)
        seen["process_alarms"] = dict.fromkeys(seen["process_alarms"], 0) | self.process_alarms.get(line, {})
        return seen | {"copies": dict.fromkeys(alive, "serving"), "spare": spare, "system_alarms": alarms}
