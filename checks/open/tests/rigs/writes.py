"""A small line of written points, a client that keeps its connection, and a load."""

from rigs.plant import wait_for


def by_leadership(line):
    """The log's leader first."""
    leader = wait_for(
        "a leader", 10, lambda: next(filter(None, (c.status().get("log", {}).get("leader") for c in line.copies)), None)
    )
    return sorted(line.copies, key=lambda c: c.id != leader)
