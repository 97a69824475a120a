"""How a reproduction ends. Any other ending, such as a plant that did not start, means that it could not tell."""
import shutil
import subprocess
import sys

from _plant import BATON, line_file

SHOWS = 3


def conclude(broken, seen):
    """`seen` says what was observed, in figures, whichever way it came out."""
    print(f"{'BUG' if broken else 'sound'}: {seen}", flush=True)
    sys.exit(SHOWS if broken else 0)


def only_if_provisional():
    """For a story that needs `restart = "provisional"`. It cannot happen if a line with that setting is refused for it."""
    unit = '[[unit]]\nname = "T"\ngateways = ["g1"]\nactuators = [{ name = "V", safe = 0 }]\n'
    file = line_file('restart = "provisional"\n' + unit, gateways=['name = "g1", simulate = true'])
    made = subprocess.run([BATON, "init", file.parent / "plant", "--from", file], capture_output=True, text=True)
    shutil.rmtree(file.parent)
    if made.returncode and "restart" in made.stderr:
        conclude(False, "no line can be provisional")
