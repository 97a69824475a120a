"""Runs the processes of a plant, and opens its console in Chromium."""

import ctypes
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from contextlib import contextmanager
from pathlib import Path

from playwright.sync_api import expect, sync_playwright

# Only a test that fails waits this long.
PATIENCE_S = 60
PR_SET_PDEATHSIG = 1
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000

expect.set_options(timeout=PATIENCE_S * 1000)


def eventually(attempt, wanted):
    """Repeats an attempt until it gives something true."""
    deadline = time.monotonic() + PATIENCE_S
    while not (result := attempt()):
        assert time.monotonic() < deadline, f"gave up waiting for {wanted}"
        time.sleep(0.1)
    return result


class Plant:
    """The plant that `baton init` made in a directory. Names mean nodes of one line."""

    def __init__(self, directory, line="line-01"):
        self.directory = Path(directory).resolve()
        self.manifest = json.loads((self.directory / "processes.json").read_text())
        self.nodes = {p["id"]: p for p in self.manifest["processes"] if p["line"] == line}
        self.copies = [name for name, node in self.nodes.items() if node["kind"] == "copy"]
        self.running = {}

    def __enter__(self):
        self.start(*self.nodes)
        self.wait_until_whole()
        return self

    def __exit__(self, *_):
        self.kill(*self.running)

    def start(self, *names, env=None):
        def die_with_parent():
            ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)

        for name in names:
            self.running[name] = subprocess.Popen(self.nodes[name]["argv"], env=env, preexec_fn=die_with_parent)

    def kill(self, *names):
        for name in names:
            process = self.running.pop(name)
            process.kill()
            process.wait()

    def signal(self, number, *names):
        for name in names:
            self.running[name].send_signal(number)

    @contextmanager
    def hung_disk(self, name):
        """Holds the thread with which a copy saves."""
        tasks = Path(f"/proc/{self.running[name].pid}/task").iterdir()
        thread = next(int(task.name) for task in tasks if (task / "comm").read_text() == "point-log\n")
        for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
            assert ctypes.CDLL(None).ptrace(request, thread, None, None) == 0
        os.waitpid(thread, WAIT_FOR_THREADS)
        try:
            yield
        finally:
            ctypes.CDLL(None).ptrace(PTRACE_DETACH, thread, None, None)

    def baton(self, *words):
        """Runs a command as an operator would, beside the plant's directory."""
        binary = self.nodes["a"]["argv"][0]
        return subprocess.run([binary, *words], cwd=self.directory.parent, check=True, stdout=subprocess.PIPE).stdout

    def call(self, path, body=None, copy=None):
        """Asks a copy that runs, without the console."""
        copy = copy or next(name for name in self.copies if name in self.running)
        headers = {"Authorization": f"Bearer {self.manifest['token']}"}
        request = urllib.request.Request(self.nodes[copy]["http"] + path, body and json.dumps(body).encode(), headers)
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=5))

    def value(self, point):
        return self.call("/v1/read", {"points": [point]})["points"][point]["value"]

    def wait_until_whole(self):
        """Waits until every copy serves and every gateway is driven, and gives the holder."""

        def holder():
            try:
                seen = self.call("/v1/overview")
            except OSError:
                return None
            serve = list(seen["copies"].values()) == ["serving"] * len(self.copies)
            driven = len(seen["status"]["driven"]) == len(seen["status"]["gateways"])
            return serve and driven and seen["status"]["holder"]

        return eventually(holder, "a whole line")


def intercept(page):
    """On a busy machine, a page's first route can miss a request that follows at once. So it gets one before it loads."""
    page.context.route("**/never-asked-for", lambda route: route.abort())


@contextmanager
def browser(address, width=1600, height=940, is_routed=False):
    """A page at this address. A script's error, or a breach of the page's policy, fails the test.

    Now and then no route sees the requests of a page that has a service worker. So a page has one or the other.
    """
    with sync_playwright() as playwright:
        chromium = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=["--no-proxy-server"])
        page = chromium.new_page(viewport={"width": width, "height": height}, service_workers="block" if is_routed else "allow")
        if is_routed:
            intercept(page)
        else:
            page.route = None
        page.set_default_timeout(PATIENCE_S * 1000)
        errors = []
        page.on("pageerror", lambda error: errors.append(error.stack))
        page.on("console", lambda said: "Content Security Policy" in said.text and errors.append(said.text))
        try:
            page.goto(address)
            yield page
        finally:
            chromium.close()
            assert not errors, "\n".join(errors[:3])


def trust(database, authority):
    """Makes a browser's store of certificates, with the plant's authority in it."""
    database.mkdir(parents=True)
    for words in (["-N", "--empty-password"], ["-A", "-n", "plant", "-t", "C,,", "-i", authority]):
        subprocess.run(["certutil", "-d", f"sql:{database}", *words], check=True)


def picture(page, name):
    if folder := os.environ.get("PICTURES"):
        page.screenshot(path=Path(folder) / f"{name}.png", animations="disabled")


def go(page, place):
    page.evaluate("place => location.hash = place", f"#/{place}")


def shown(page, point):
    """A point's value, wherever the faceplate or its trend shows it."""
    return page.locator(f'.detail [data-point="{point}"]').first


def wait_until_near(page, point, wanted):
    def is_near():
        text = shown(page, point).locator("b").inner_text()
        return text != "–" and abs(float(text) - wanted) < 0.2

    eventually(is_near, f"{point} to show {wanted}")


def enter(page, point, value):
    box = page.get_by_role("textbox", name=point, exact=True)
    box.fill(str(value))
    box.press("Enter")


def confirm(page, button):
    """Clicks a button that asks for a second click, and gives it, more slowly than a double click."""
    button.click()
    page.wait_for_timeout(400)
    page.get_by_role("button", name="Confirm").click()
