"""A small line whose nodes have disks that can be slow, fail, fill up or lose power."""

import json
import mmap
import os
import random
import struct
import subprocess
import tempfile
import uuid
from pathlib import Path

from rigs.plant import Line, Node, Plant


class Disk:
    """Give it to a node before that starts."""

    def __init__(self, node, library):
        self.node, self.notes, self.argv = node, Path(tempfile.mkdtemp()), node.argv
        (self.notes / "dials").write_bytes(bytes(64))
        self.dials = mmap.mmap(os.open(self.notes / "dials", os.O_RDWR), 64)
        self.dirs = [it for it in (node.data, getattr(node, "log", None)) if it]
        self.env = [f"LD_PRELOAD={library}", f"DISK_NOTES={self.notes}", f"DISK_DIRS={':'.join(self.dirs)}"]
        self.reboot()

    def reboot(self):
        """The node's next start is the first since its machine booted."""
        self.node.argv = ["env", *self.env, f"BATON_HOST_BOOT={uuid.uuid4()}", f"TMPDIR={tempfile.mkdtemp()}", *self.argv]

    def set(self, sync_ms=0, hung=0, fails_percent=0):
        self.dials[:12] = struct.pack("3i", sync_ms, hung, fails_percent)

    def note_syncs(self):
        self.dials[12] = 1

    def spoil_a_sector(self, path):
        """The one in the middle of this file can no longer be read."""
        os.link(path, self.notes / "unreadable")  # so that no other file gets its number
        self.dials[16:24] = struct.pack("Q", path.stat().st_ino)

    def cut_power(self, dice=random):
        """Each sector that was not synced is old or new, each file has any length between the two, and a rename may be undone."""
        self.node.kill()
        for old in self.notes.glob("replaced-*"):
            path = Path(self.node.data) / old.name[9:]
            if path.exists() and dice.random() < 0.5:
                old.rename(path)
            old.unlink(missing_ok=True)
        files = [path for folder in self.dirs for path in Path(folder).rglob("*") if path.is_file()]
        after = {}
        for path in files:
            note, new = self.notes / f"synced-{path.stat().st_ino}", path.read_bytes()
            old = (note.read_bytes() if note.exists() else b"")[: len(new)]
            old = old if old[:8] == new[:8] else b""  # an inode's number is used again
            length, share = dice.choice([len(old), len(new), dice.randint(len(old), len(new))]), dice.choice([0, 0.5, 0.5, 1])
            old = old.ljust(len(new), b"\0")
            after[note] = b"".join((new if dice.random() < share else old)[at : at + 512] for at in range(0, len(new), 512))[
                :length
            ]
            with open(path, "r+b") as file:
                file.write(after[note])
                file.truncate()
        for note in self.notes.glob("synced-*"):
            note.unlink()
        for note, contents in after.items():
            note.write_bytes(contents)
        self.reboot()


class DiskPlant(Plant):
    """Each node has a `disk`. `prepare` is called with each before its first start."""

    def __init__(self, *flags, prepare=lambda node: None):
        super().__init__(*flags)
        self.prepare, self.library = prepare, Path(tempfile.mkdtemp()) / "disk.so"
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-o", self.library, Path(__file__).resolve().with_name("slow_disk.c")], check=True
        )

    def start_newcomers(self):
        self.manifest = json.loads((self.folder / "processes.json").read_text())
        self.token, known = self.manifest["token"], [node.id for node in self.nodes]
        for entry in self.manifest["processes"]:
            if entry["id"] not in known:
                self.nodes.append(node := Node({"line": None, **entry}, self))
                if "data" in entry:
                    node.disk = Disk(node, self.library)
                self.prepare(node)
                node.start()
        self.lines = [Line(name, self.nodes) for name in sorted({n.line for n in self.nodes if n.kind == "copy"})]
