"""What is done to the disks of nodes that are not running."""

import random
import shutil
from pathlib import Path

SPOILINGS = ["empty", "corrupt", "truncated", "old"]


class Disks:
    def __init__(self, backups):
        self._backups = backups

    def back_up(self, node):
        replace_directory(self._backup(node), Path(node["data"]))

    def spoil(self, node, how, seed):
        data, chance = Path(node["data"]), random.Random(seed)
        if "log" in node:
            set_aside(Path(node["log"]))
        if how == "old":
            replace_directory(data, self._backup(node))
            return
        for file in sorted(path for path in data.rglob("*") if path.is_file()):
            content = bytearray(file.read_bytes())
            if how == "empty":
                file.unlink()
            elif how == "truncated":
                file.write_bytes(content[:int(len(content) * chance.random())])
            elif content:
                content[chance.randrange(len(content))] ^= 1 << chance.randrange(8)
                file.write_bytes(content)

    def _backup(self, node):
        return self._backups / node["line"] / node["id"]


def set_aside(log):
    """A gateway that loses its disk must not learn from its log. We need it still."""
    if log.exists():
        log.rename(log.with_name(f"{log.name}.{len(log_directories(log)):04}"))


def log_directories(log):
    """All that have been a gateway's log, oldest first."""
    return [*sorted(log.parent.glob(f"{log.name}.*")), log]


def replace_directory(target, source):
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)
