"""What a power cut or a snapshot does to a stopped node's machine. Files keep their inodes, so nothing shows it."""

import os
import shutil
import subprocess
import uuid
from pathlib import Path
from random import Random

SECTOR = 512


def build_library(directory: Path) -> Path:
    library = directory / "synced.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("synced.c")], check=True)
    return library


def after_power_cut(synced: bytes, written: bytes, share: float, chance: Random) -> bytes:
    """Each unsynced sector, and the file's new length, has reached the disk with the probability `share`."""
    length = len(written if chance.random() < share else synced)
    sectors = ((written if chance.random() < share else synced)[at:at + SECTOR] for at in range(0, length, SECTOR))
    return b"".join(sector.ljust(SECTOR, b"\0") for sector in sectors)[:length]


class Volume:
    def __init__(self, root: Path, aside: Path, library: Path) -> None:
        self._root, self._library = root, library
        self._synced, self._temporary, self._pins = aside / "synced", aside / "tmp", aside / "snapshot"
        self._snapshot: dict[Path, tuple[bytes, dict[str, bytes]]] = {}
        self.reboot()

    def environment(self) -> dict[str, str]:
        """The boot is named as the systemd units name it."""
        return {"LD_PRELOAD": str(self._library), "OUTSIDE_SYNCED": str(self._synced),
                "TMPDIR": str(self._temporary), "BATON_HOST_BOOT": self._boot}

    def reboot(self) -> None:
        """Whatever the files hold now is on the disk."""
        self._boot = uuid.uuid4().hex
        empty(self._temporary)
        empty(self._synced)
        for file in self._files():
            kept = self._synced / str(file.stat().st_ino)
            if not kept.exists():
                shutil.copyfile(file, kept)
                os.link(file, kept.with_suffix(".pin"))

    def cut_power(self, share: float, chance: Random) -> list[str]:
        """Gives the names of the files that lost something."""
        harmed = []
        for file in self._files():
            kept, written = self._synced / str(file.stat().st_ino), file.read_bytes()
            left = after_power_cut(kept.read_bytes() if kept.exists() else b"", written, share, chance)
            if left != written:
                file.write_bytes(left)
                harmed.append(file.name)
        self.reboot()
        return harmed

    def take_snapshot(self) -> None:
        empty(self._pins)
        self._snapshot = {file: (file.read_bytes(), {name: os.getxattr(file, name) for name in notes(file)})
                          for file in self._files()}
        for number, file in enumerate(self._snapshot):
            os.link(file, self._pins / str(number))

    def roll_back(self) -> None:
        for file in self._files():
            file.unlink()
        for number, (file, (contents, attributes)) in enumerate(self._snapshot.items()):
            os.link(self._pins / str(number), file)
            file.write_bytes(contents)
            for name in notes(file):
                os.removexattr(file, name)
            for name, value in attributes.items():
                os.setxattr(file, name, value)
        self.reboot()

    def _files(self) -> list[Path]:
        return sorted(path for path in self._root.rglob("*") if path.is_file())


def notes(file: Path) -> list[str]:
    return [name for name in os.listxattr(file) if name.startswith("user.")]


def empty(directory: Path) -> None:
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
