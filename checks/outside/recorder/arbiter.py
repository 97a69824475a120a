"""Plays the person who holds the arbiter's key for one line, and records what came of it."""

import json
import subprocess

from .journal import now


class Arbiter:
    def __init__(self, baton, plant, line, journal):
        self._baton, self._plant, self._line, self._journal = baton, plant.directory, line, journal

    def grant(self, survivor, duration_s, isolated=(), reseed=False):
        flags = [*(f"--isolated={gateway}" for gateway in isolated), *["--reseed"] * reseed]
        begun = now()
        result = self._run("grant", self._plant, "--line", self._line, "--survivor", survivor,
                           "--duration", f"{duration_s}s", "--yes", "--accept-lost-disk", "--json", *flags)
        epoch = json.loads(result.stdout)["epoch"] if result.returncode == 0 else None
        self._journal.write("grant", begun=begun, ended=now(), survivor=survivor, duration_s=duration_s,
                            isolated=list(isolated), reseed=reseed, epoch=epoch, said=result.stderr)

    def sign_and_keep(self, survivor):
        """Has a token signed by way of files, and does not deliver it."""
        self._run("request", self._plant, "--line", self._line, "--survivor", survivor,
                  "--accept-lost-disk").check_returncode()
        self._run("sign", self._plant, "request.json", "--yes").check_returncode()

    def deliver_too_late(self):
        begun = now()
        result = self._run("deliver", self._plant, "token.json")
        self._journal.write("late_token", begun=begun, ended=now(), code=result.returncode, said=result.stderr)

    def _run(self, *arguments):
        desk = self._plant / "desks" / self._line
        desk.mkdir(parents=True, exist_ok=True)
        return subprocess.run([self._baton, "arbiter", *arguments], cwd=desk, capture_output=True, text=True,
                              stdin=subprocess.DEVNULL)
