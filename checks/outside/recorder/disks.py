"""What is done to the disks of nodes that are not running."""

import random
import shutil
from pathlib import Path

SPOILINGS = ["empty", "corrupt", "truncated", "old"]
LOG_FATES = ["kept", "lost", "old", "torn"]


class Disks:
    def __init__(self, backups):
        self._backups = backups

    def back_up(self, node, part="data"):
        replace_directory(self._backup(node, part), Path(node[part]))

    def spoil(self, node, how, seed):
        data, chance = Path(node["data"]), random.Random(seed)
        if how == "old":
            replace_directory(data, self._backup(node, "data"))
            return
        for file in sorted(path for path in data.rglob("*") if path.is_file()):
            spoil_file(file, how, chance)

    def spoil_log(self, node, fate, seed):
        """The true log is set aside first, since we need it still."""
        if fate == "kept":
            return
        log = Path(node["log"])
        true_log = log.rename(log.with_name(f"{log.name}.{len(log_directories(log)):04}"))
        if fate == "lost":
            log.mkdir()
        else:
            shutil.copytree(self._backup(node, "log") if fate == "old" else true_log, log)
        for newest in sorted(log.glob("*.jsonl"))[-1:] if fate == "torn" else ():
            spoil_file(newest, "truncated", random.Random(seed))

    def _backup(self, node, part):
        return self._backups / node["line"] / node["id"] / part


def spoil_file(file, how, chance):
    """Damage falls short of any zeros at the end, where it would cost nothing."""
    content = bytearray(file.read_bytes())
    written = len(content.rstrip(b"\0"))
    if how == "empty":
        file.unlink()
    elif how == "truncated":
        file.write_bytes(content[:int(written * chance.random())])
    elif written:
        content[chance.randrange(written)] ^= 1 << chance.randrange(8)
        file.write_bytes(content)


def log_directories(log):
    """All that have been a gateway's log, oldest first."""
    return [*sorted(log.parent.glob(f"{log.name}.*")), log]


def replace_directory(target, source):
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)
