"""A batch ends, on a plant that was made with the usual umask. Another user of the machine, who has no token, must not be
able to read its amounts and its lot from a copy's directory.

--control: no batch is made, and that user tries the copies' other files, which have the same amount.
"""

import gzip
import os
import subprocess
import time

from rigs.devices import CONTROL
from rigs.plant import require, wait_for
from rigs.site import Site, charging_line, isolate
from rigs.verdict import conclude

isolate()
os.umask(0o022)
site = Site("--from", charging_line())
# The plant lies in a folder that anyone may enter, as /srv is.
site.folder.parent.chmod(0o755)
site.start().settle()
site.must("set", "T-MIX.Acid=0")
if not CONTROL:
    site.must("batch", "start", "MIX", "--lot", "SECRET-4711")
    wait_for("the batch has ended and is kept", 20, lambda: "SECRET-4711" in site.must("batch", "compare"))
time.sleep(4)


def as_nobody(path):
    done = subprocess.run(
        ["cat", path.relative_to(site.folder.parent)],
        cwd=site.folder.parent,
        user=65534,
        group=65534,
        extra_groups=[],
        capture_output=True,
    )
    return gzip.decompress(done.stdout) if done.stdout[:2] == b"\x1f\x8b" else done.stdout


require(as_nobody(site.folder / "plant.json"), "the other user can read nothing at all")
files = [it for copy in "abc" for it in (site.folder / "lines/bar" / copy).rglob("*") if it.is_file()]
told = [it for it in files if any(word in as_nobody(it) for word in (b"SECRET-4711", b"Acid"))]
modes = [f"{it.name} {it.stat().st_mode & 0o777:o}" for it in (told and [told[0].parents[1], told[0].parent, told[0]])]
conclude(bool(told), f"of the copies' {len(files)} files, another user reads the lot or the amounts in {len(told)}; {modes}")
