"""A line has 250 small programs, each with a retained count, on disks that take 30 ms to sync. An engineer runs
`restore --with-modes --with-retained`, and nothing fails.

If it reports success, the programs must be running. In the control the disks are quick.
"""

import os
import subprocess
import tempfile
import time

from rigs.devices import CONTROL
from rigs.programs import line, unit
from rigs.site import Site, isolate
from rigs.verdict import conclude

PROGRAMS, SYNC_MS = int(os.environ.get("PROGRAMS", 250)), int(os.environ.get("SYNC_MS", 30))
SLOW = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
#define SLOW(f) int f(int fd) { usleep(MICROSECONDS); return ((int (*)(int))dlsym(RTLD_NEXT, #f))(fd); }
SLOW(fsync) SLOW(fdatasync)
""".replace("MICROSECONDS", str(SYNC_MS * 1000))
isolate()
programs = ", ".join(f'{{ name = "P{n}", file = "t.st" }}' for n in range(PROGRAMS))
file = line(
    unit(f'points = [{{ name = "X", span = [0, 9] }}]\nactuators = [{{ name = "V", safe = 0 }}]\nprograms = [{programs}]'),
    [],
    "PROGRAM P VAR_EXTERNAL X : REAL; END_VAR VAR RETAIN Count : DINT; END_VAR Count := Count + 1; IF X > 5.0 THEN Count := "
    "0; END_IF; END_PROGRAM",
    ['name = "g1", simulate = true'],
)
site = Site("--from", file)
if not CONTROL:
    library = tempfile.gettempdir() + "/slow.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"], input=SLOW, text=True, check=True)
    os.environ["LD_PRELOAD"] = library
site.start("a", "b", "c")
os.environ.pop("LD_PRELOAD", None)
site.start().settle(40)
time.sleep(3)
backup = site.folder.parent / "backup.json"
site.must("backup", backup)
site.must("set", "T-X=1")
time.sleep(12)
began = time.monotonic()
said = site.must("restore", backup, "--with-modes", "--with-retained")
took = time.monotonic() - began
time.sleep(3)
codes = site.read(*(f"T-P{n}-FAULT.CODE" for n in range(PROGRAMS)))
stopped = [name for name, it in codes.items() if it["value"]]
conclude(
    bool(stopped),
    f"the restore took {took:.1f} s and said {said[:100]!r}…{said[said.find('These prog') :][:80]!r}. {len(stopped)} of "
    f"{PROGRAMS} programs are stopped",
)
