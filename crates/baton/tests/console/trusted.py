"""A browser that has imported the plant's authority operates a line over HTTPS: `trusted.py BROWSER PLANT`."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from marionette_driver import By, Keys
from marionette_driver.marionette import Marionette
from playwright.sync_api import expect
from rig import PATIENCE_S, Plant, browser, enter, eventually, go, trust

RECEIPT = "✓ Saved R01-FIC305.SP = 32.5"


def chromium(plant):
    trust(home / ".pki/nssdb", authority)
    with browser(plant.manifest["console"]) as page:
        expect(page.get_by_text("Live from copy")).to_be_visible()
        go(page, "line-01/loops/R01-FIC305")
        plant.kill("a")
        expect(page.get_by_text("Live from copy")).not_to_contain_text("copy a")
        enter(page, "R01-FIC305.SP", "32,5")
        expect(page.get_by_role("status")).to_contain_text(RECEIPT)


def firefox(plant):
    profile, port = home / "profile", home / "profile/MarionetteActivePort"
    trust(profile, authority)
    # It chooses a free port, and looks up no host of its makers.
    settings = {"marionette.port": 0, "network.proxy.type": 0, "network.dns.disabled": "true"}
    (profile / "user.js").write_text("".join(f'user_pref("{key}", {value});\n' for key, value in settings.items()))
    process = subprocess.Popen([shutil.which("firefox-esr"), "--headless", "--marionette", "--profile", profile])
    try:
        page = Marionette(port=int(eventually(lambda: port.exists() and port.read_text(), "Firefox")))
        page.start_session({"timeouts": {"implicit": PATIENCE_S * 1000}})

        def await_text(selector, *wanted):
            script = "return document.querySelector(arguments[0])?.textContent ?? ''"
            eventually(lambda: page.execute_script(script, [selector]).startswith(wanted), wanted)

        page.navigate(plant.manifest["console"])
        await_text(".source", "Live from copy")
        page.execute_script("location.hash = '#/line-01/loops/R01-FIC305'")
        box = page.find_element(By.CSS_SELECTOR, "input[aria-label='R01-FIC305.SP']")
        plant.kill("a")
        await_text(".source", "Live from copy b", "Live from copy c")
        box.send_keys("32,5" + Keys.ENTER)
        await_text("[role=status]", RECEIPT)
    finally:
        process.kill()


directory = Path(sys.argv[2])
home, authority = directory.parent / "home", next(directory.rglob("authority.pem"))
os.environ.update(HOME=str(home), SSL_CERT_FILE=str(authority))
with Plant(directory) as plant:
    assert plant.manifest["console"].startswith("https://")
    globals()[sys.argv[1]](plant)
    eventually(lambda: plant.value("R01-FIC305.SP") == 32.5, "the setpoint")
