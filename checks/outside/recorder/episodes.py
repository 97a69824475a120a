"""What is done to a line, short of calling the arbiter.

None of these spoils the disks of more than a minority of copies and one gateway, since the promises assume that.
"""

import time

from .disks import SPOILINGS

DIRECTIONS = ["both", "in", "out"]


def holder_fails(line, chance):
    harm(line, chance, line.holder)
    time.sleep(chance.choice([0.4, 1.3, 3, 3, 3, 4]))


def second_holder_fails(line, chance):
    """Another node fails in the middle of the takeover."""
    harm(line, chance, line.holder)
    time.sleep(chance.uniform(0, 0.8))
    harm(line, chance, chance.choice(standbys(line) + line.gateways[:1]))
    time.sleep(3.5)


def storm(line, chance):
    spoilable = chance.sample(line.copies, line.minority) + [chance.choice(line.gateways)]
    for _ in range(chance.randint(3, 8)):
        node, draw = chance.choice(line.copies * 2 + line.gateways), chance.random()
        if draw < 0.5:
            harm(line, chance, node)
        elif draw < 0.65:
            node = chance.choice(spoilable)
            line.spoil_disk(node, chance.choice(SPOILINGS), chance.random())
            line.start([node])
        elif draw < 0.8:
            line.mend_links()
        else:
            line.resume(line.nodes)
            line.start(line.nodes)
        time.sleep(chance.choice([0.05, 0.3, 1, 2.5]))


def bad_disks(line, chance):
    victims = chance.sample(line.copies, line.minority) + [chance.choice(line.gateways)]
    for node in victims:
        line.spoil_disk(node, chance.choice(SPOILINGS), chance.random())
    time.sleep(chance.choice([0, 0, 2.5]))
    line.start(victims)
    if chance.random() < 0.5:
        time.sleep(chance.uniform(0, 2))
        harm(line, chance, line.holder)
        time.sleep(3)


def lone_witness(line, chance):
    """Writes are saved on a bare majority. One of it forgets them, and meets those who never knew."""
    copies = chance.sample(line.copies, len(line.copies))
    ignorant, forgetful, witnesses = copies[:line.minority], copies[line.minority], copies[line.minority + 1:]
    line.cut(ignorant, line.nodes)
    time.sleep(2.5)
    line.kill(witnesses)
    line.spoil_disk(forgetful, chance.choice(SPOILINGS), chance.random())
    line.mend_links()
    line.start([forgetful])
    time.sleep(6)


def old_image_after_blackout(line, chance):
    """The same, with a blackout between: only the gateways' disks know that the image is old."""
    copies = chance.sample(line.copies, len(line.copies))
    ignorant, restored = copies[:len(copies) // 2], copies[-1]
    line.cut(ignorant[:line.minority], line.nodes)
    time.sleep(1)
    line.back_up([restored])
    time.sleep(chance.uniform(1.5, 3))
    line.kill(line.nodes)
    line.spoil_disk(restored, "old", chance.random())
    line.mend_links()
    line.start([*ignorant, restored, *line.gateways])
    time.sleep(8)


def blackout(line, chance):
    line.kill(line.nodes)
    time.sleep(chance.uniform(0.1, 1.5))
    if chance.random() < 0.5:
        line.spoil_disk(chance.choice(line.copies), chance.choice(SPOILINGS), chance.random())
    else:
        line.start(line.gateways + chance.sample(line.copies, len(line.copies) // 2 + 1))
        time.sleep(8)


def gateways_fail(line, chance):
    """Any number of them, and one comes back with a bad disk."""
    victims = chance.sample(line.gateways, chance.randint(1, len(line.gateways)))
    for gateway in victims:
        harm(line, chance, gateway)
    time.sleep(chance.choice([0.3, 2, 4]))
    line.spoil_disk(victims[0], chance.choice(SPOILINGS), chance.random())
    line.start(victims)
    time.sleep(chance.uniform(0, 3))


def one_plane(line, chance):
    """Leases and points must each work without the other."""
    copies = chance.choice([[line.holder], line.copies])
    line.cut(copies, line.nodes, fault=chance.choice(["cut_leases", "cut_points"]))
    time.sleep(3)
    if chance.random() < 0.5:
        harm(line, chance, line.holder)
        time.sleep(3)


def full_disks(line, chance):
    line.fill_disks(chance.sample(line.copies, chance.choice([line.minority, line.minority + 1])))
    time.sleep(3)
    if chance.random() < 0.5:
        line.kill([line.holder])
        time.sleep(3)


def flapping(line, chance):
    if chance.random() < 0.5:
        line.cut(line.nodes, line.nodes, fault="lossy")
    for _ in range(6):
        node = chance.choice([line.holder, chance.choice(line.copies)])
        line.pause([node])
        time.sleep(chance.uniform(0.1, 0.9))
        line.resume([node])
        time.sleep(chance.uniform(0, 0.4))


def maintenance(line, chance):
    line.arbiter.grant(chance.choice(line.copies), 600)  # A mistake, which must be refused.
    line.hand_over(chance.choice(standbys(line)))
    line.recover()
    line.back_up()
    line.terminate([line.holder])
    time.sleep(2.5)


def harm(line, chance, node):
    how = chance.choice(["kill", "kill", "pause", "pause", "all", "copies", "copies", "gateways", "some"])
    direction, some = chance.choice(DIRECTIONS), chance.sample(list(line.nodes), 2)
    if how in ("kill", "pause"):
        getattr(line, how)([node])
    else:
        line.cut([node], {"all": line.nodes, "copies": line.copies, "gateways": line.gateways, "some": some}[how], direction)


def standbys(line):
    return [copy for copy in line.copies if copy != line.holder]
