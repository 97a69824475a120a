"""A line's files, as its engineer keeps them."""

import itertools
import re
from pathlib import Path
from string import Template

from paired.session import line_text, words_for


class Files:
    def __init__(self, directory: Path, number: int) -> None:
        self._number, self._words = number, words_for(number)
        self.path = directory / "edit" / self._words["name"] / "line.toml"
        self.edition = 1
        self.free_addresses = itertools.cycle(range(20, 250))
        # Copies beyond the first three, each with the last part of its addresses.
        self.guests: dict[str, int] = {}
        # Likewise the gateways that have been moved.
        self.moved: dict[str, int] = {}

    def write(self) -> Path:
        here, (one, two) = Path(__file__).parent, (self._words["one"], self._words["two"])
        guests = "".join(f'  {{ name = "{name}", host = "{name}-host", address = ["{one}.{last}", "{two}.{last}"] }},\n'
                         for name, last in self.guests.items())
        text = line_text(self._number, here / "rig.toml").replace("]\ngateway = [", guests + "]\ngateway = [", 1)
        for name, last in self.moved.items():
            text = re.sub(rf'(name = "{name}", host = "\w+", address = )\[.*?\]', rf'\1["{one}.{last}", "{two}.{last}"]', text)
        self.path.parent.mkdir(parents=True, exist_ok=True)
        self.path.write_text(text)
        for name in ("phases.st", "programs.st"):
            self.path.with_name(name).write_text(Template((here / name).read_text()).substitute(edition=self.edition))
        return self.path
