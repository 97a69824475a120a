"""Batches that are ordered by commands and over HTTP."""

from rigs.clients import command
from rigs.plant import require


def must(plant, *args):
    status, out, error = command(plant, *args)
    require(status == 0, f"`baton {' '.join(map(str, args))}` fails: {error}")
    return out
