"""A line off loopback, and so with TLS, has disks that take 200 ms. SCADA stops 400 pumps on one OPC UA connection, with
one write each.

All must stop. The control's line is on loopback, with no TLS.
"""

import asyncio
import http.client
import logging
import ssl
import subprocess
import types

from rigs import plant as rig
from rigs.clients import Scada, adapters_up, pumps, running, token
from rigs.devices import CONTROL, Device, scratch
from rigs.disks import DiskPlant
from rigs.operating import isolate, save
from rigs.plant import wait_for
from rigs.verdict import conclude

isolate()
COMMANDS = [f"T-P{n:03}.CMD" for n in range(1, 401)]
rack, file, keys = Device(), pumps(len(COMMANDS), more='client_certificates = "any"'), scratch()
subprocess.run(
    f"openssl req -x509 -newkey rsa:2048 -nodes -keyout {keys}/k.pem -outform der -out {keys}/c.der -subj /CN=scada -days 2 "
    "-addext subjectAltName=URI:urn:scada".split(),
    check=True,
    capture_output=True,
)
if not CONTROL:
    for address in ("10.0.1.1", "10.0.1.2", "10.0.1.3", "10.0.2.1"):
        subprocess.run(["ip", "address", "replace", f"{address}/32", "dev", "lo"], check=True)
    file.write_text(file.read_text().replace("127.22.0.", "10.0.1.").replace("127.22.1.1", "10.0.2.1"))
    trust = ssl._create_unverified_context()

    def secure(host, timeout):
        return http.client.HTTPSConnection(host, timeout=timeout, context=trust)

    rig.http = types.SimpleNamespace(client=types.SimpleNamespace(HTTPConnection=secure, HTTPException=http.client.HTTPException))


async def story(plant, password):
    from asyncua import Client
    from asyncua.crypto.security_policies import SecurityPolicyBasic256Sha256

    logging.disable(logging.CRITICAL)
    copies, scada, results = plant.lines[0].copies, Scada(), []
    scada.client = client = Client(copies[0].opcua, timeout=10, watchdog_intervall=120)
    client.application_uri = "urn:scada"
    client.set_user("scada")
    client.set_password(password)
    client.set_max_concurrent_requests(1000)  # or asyncua would itself hold back all but 100
    await client.set_security(SecurityPolicyBasic256Sha256, f"{keys}/c.der", f"{keys}/k.pem")
    await client.connect()
    for _ in range(3):
        [it.disk.set() for it in copies]
        save(copies[0], dict.fromkeys(COMMANDS, 1))
        wait_for("the pumps run", 10, lambda: running(rack) == len(COMMANDS))
        [it.disk.set(sync_ms=200) for it in copies]
        await asyncio.sleep(0.5)
        answers = await asyncio.gather(*[scada.send({name: 0}) for name in COMMANDS])
        await asyncio.sleep(2)
        results.append((running(rack), {it: answers.count(it) for it in answers}))
    return results


with DiskPlant("--from", file) as plant:
    adapters_up(plant)
    results = asyncio.run(story(plant, token(plant, "scada")))
conclude(sum(it[0] > 0 for it in results) > 1, f"the pumps that run on, and the answers, in each round: {results}")
