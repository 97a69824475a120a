"""What these stories share. $BATON is the program, and $BATON_OLD that of the last release."""

import atexit
import os
import shutil
import subprocess
import sys
import tempfile
import time

import _plant
from _plant import BATON, Plant, line_file, require, wait_for  # noqa: F401
from _rack import Device, device_table, unit  # noqa: F401

CONTROL = "--control" in sys.argv
OLD = os.environ.get("BATON_OLD") or os.path.abspath("target/peers/last-release/baton")
SIMULATED = ['name = "g1", simulate = true']


def isolate():
    _plant.isolate()
    tempfile.tempdir = os.environ["TMPDIR"] = tempfile.mkdtemp()
    atexit.register(shutil.rmtree, tempfile.tempdir, True)


def run(plant, *args, program=BATON):
    done = subprocess.run(
        [program, *map(str, args)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=100,
        env={**os.environ, "BATON_PLANT": str(plant.folder)},
    )
    if "--verbose" in sys.argv:
        print(
            "$",
            "old" if program == OLD else "new",
            *args,
            "->",
            done.returncode,
            "\n  ".join(it for it in done.stdout.splitlines() if it and "taken up" not in it),
            flush=True,
        )
    return done.returncode, done.stdout.strip()


def must(plant, *args, **keys):
    status, text = run(plant, *args, **keys)
    require(status == 0, f"`baton {args[0]}` fails: {text}")
    return text


def apply(plant, file, *more, **keys):
    return run(plant, "apply", plant.folder, file, "--yes", *more, **keys)


def edited(path, old, new):
    require(old in path.read_text(), f"the file has no {old}")
    path.write_text(path.read_text().replace(old, new, 1))
    return path


def value(plant, point):
    return plant.lines[0].copies[0].read(point).get("value")


def old_plant(*flags):
    _plant.BATON = OLD
    return Plant(*flags)


def stop(node):
    node.process.terminate()
    node.process.wait(15)


def restart(plant, node, program):
    stop(node)
    node.argv = [program, *node.argv[1:]]
    node.start()
    time.sleep(1)
    plant.lines[0].settle(40)


def conclude(broken, seen):
    print(f"{'BUG' if broken else 'sound'}: {seen}", flush=True)
    sys.exit(3 if broken else 0)


def coils(*names):
    return ", ".join(f'{{ tag = "T-{it}", table = "coil", address = {at} }}' for at, it in enumerate(names))


RECIPE = """recipes = [{ name = "MIX", parameters = [{ name = "Kg", span = [0, 9000], initial = 3000 }], steps = [
  { name = "ACID", phase = "FEED", with = { Amount = "Kg" } }] }]"""


def kettle():
    file = line_file(
        unit(
            """points = [{ name = "COOK", unit = "F", span = [0, 250] }]
actuators = [{ name = "V", safe = 0 }, { name = "PUMP", safe = 0 }]
motors = [{ actuator = "PUMP" }]
phases = [{ name = "FEED", file = "feed.st" }]
"""
            + RECIPE
        )
        + device_table("", coils("V", "PUMP"))
    )
    (file.parent / "feed.st").write_text("""PROGRAM Feed
VAR_EXTERNAL V : BOOL; Pump AT "PUMP.CMD" : BOOL; END_VAR
VAR_INPUT Amount : REAL; END_VAR
VAR_OUTPUT Fed, Goal : REAL; END_VAR
    Goal := Amount;
    IF State = Running THEN Fed := Fed + 1; Done := Fed >= Amount; V := NOT Done; Pump := NOT Done; END_IF;
END_PROGRAM
""")
    return file
