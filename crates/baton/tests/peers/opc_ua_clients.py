"""Stories of SCADA clients that are built on other libraries than asyncua."""

import asyncio
import contextlib
import os
import subprocess
from pathlib import Path

from asyncua.crypto.security_policies import SecurityPolicyBasic256Sha256

import plant
from opc_ua import BROKEN, dial, secure_client
from plant import NODES, RECIPE, SENSOR, TOKEN, eventually

RENEWALS = 20


async def open62541():
    """The client would connect again without a word, so a relay counts its connections and renewals."""
    openings, uri = [], (await secure_client(SecurityPolicyBasic256Sha256)).application_uri

    async def copy_chunks(reader, writer, note=lambda kind: None):
        try:
            while True:
                header = await reader.readexactly(8)
                note(header[:3])
                writer.write(header + await reader.readexactly(int.from_bytes(header[4:], "little") - 8))
        except BROKEN:
            writer.close()

    async def relay(from_client, to_client):
        from_adapter, to_adapter = await dial("a")
        openings.append(0)
        ours = len(openings) - 1

        def note(kind):
            openings[ours] += kind == b"OPN"

        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.gather(copy_chunks(from_client, to_adapter), copy_chunks(from_adapter, to_client, note))

    address = NODES["a"]["address"]
    await asyncio.start_server(relay, address, 4841)
    arguments = [f"opc.tcp://{address}:4841", TOKEN, SENSOR, "certificate.der", "key.pem", uri]
    changes = Path("changes")
    client = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", os.environ["OPEN62541"], *arguments], stdout=changes.open("w"))
    await eventually(lambda: changes.read_text() or client.poll() is not None)
    connections = len(openings)

    def is_connected():
        assert client.poll() is None and len(openings) == connections, f"it was dropped: {openings}"
        return True

    await eventually(lambda: is_connected() and openings[-1] > RENEWALS)
    heard = len(changes.read_text())
    await eventually(lambda: is_connected() and len(changes.read_text()) > heard)
    client.kill()


async def node_opcua():
    command = ["node", os.environ["NODE_OPCUA"] + "/client.js", NODES["a"]["opcua"], TOKEN, RECIPE]
    # It keeps its certificates in its user's home.
    environment = {"PATH": os.environ["PATH"], "HOME": os.getcwd()}
    printed = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, timeout=plant.PATIENCE).stdout
    results = [line for line in printed.splitlines() if line.startswith("result:")]
    assert results == ["result: Good 11", "result: Good 12"], printed
    assert plant.value("b") == 12


plant.tell(globals())
