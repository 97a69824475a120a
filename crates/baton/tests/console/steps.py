"""What several stories do in the console."""

import csv
import re

from playwright.sync_api import expect
from rig import eventually


def button(page, name):
    return page.get_by_role("button", name=name, exact=True)


def receipt(page):
    return page.get_by_role("status")


def export(page):
    """The rows of the trend's CSV."""
    with page.expect_download() as saved:
        button(page, "Export CSV").click()
    with open(saved.value.path(), newline="", encoding="utf-8-sig") as file:
        return list(csv.DictReader(file))


def pen(page, point):
    return page.locator(f'.trend [data-pen="{point}"]')


def depths(page, point):
    """Each level that a pen of the trend comes to, in percent of its pane from the top."""
    every = re.findall(r" ([\d.]+)", pen(page, point).get_attribute("d"))
    return [float(depth) for at, depth in enumerate(every) if at == 0 or depth != every[at - 1]]


def new_token(plant, page, name, role, *flags):
    """A token that each copy of the line has taken up."""
    token = re.search(rb"[0-9a-f]{32,}", plant.baton("token", "add", name, "--role", role, *flags))[0].decode()
    addresses, headers = [plant.nodes[copy]["http"] + "/v1/me" for copy in plant.copies], {"Authorization": f"Bearer {token}"}
    eventually(lambda: all(page.request.get(address, headers=headers).ok for address in addresses), "the token")
    return token


def sign_in(page, token):
    page.get_by_role("link", name="Sign out").click()
    page.get_by_label("Token").fill(token)
    button(page, "Sign in").click()
    expect(page.locator(".bar")).to_be_visible()
