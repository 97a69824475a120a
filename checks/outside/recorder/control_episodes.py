"""Episodes aimed at what control computes and remembers. The operator's orders go on throughout."""

import time

from .episodes import DIRECTIONS, harm, standbys


def recipe_in_flight(line, chance):
    """The holder fails while 2,400 points are being saved, through it or through another copy."""
    writer = line.begin_recipe(chance.choice([line.holder, *line.copies]))
    time.sleep(chance.uniform(0.002, 0.02))
    harm(line, chance, line.holder)
    time.sleep(3)
    line.resume(line.nodes)
    writer.join()


def gateway_cut_off(line, chance):
    """For longer than an order may wait, and than its neighbour's interlock may go without its sensor."""
    line.cut([chance.choice(line.gateways)], line.nodes, chance.choice(DIRECTIONS), chance.choice(["cut", "cut", "cut_leases"]))
    time.sleep(chance.uniform(7, 10))


def old_readings_wait(line, chance):
    """A gateway's last readings lie in a paused holder's socket, and are old when they are read."""
    line.pause([line.holder, *chance.choice([[], standbys(line)])])
    time.sleep(0.12)
    line.pause([chance.choice(line.gateways)])
    time.sleep(chance.uniform(0.2, 0.6))
    line.resume(line.copies)
    time.sleep(4)


def trip_left_behind(line, chance):
    """The holder sees pumps trip and cannot save it. It is heard again after its successor has had them reset."""
    deposed = line.holder
    line.cut([deposed], line.copies, fault="cut_points")
    time.sleep(chance.uniform(1, 3))
    line.cut([deposed], line.nodes)
    time.sleep(chance.uniform(4, 6))


def state_is_lost(line, chance):
    """A gateway restarts while the line changes holder, so nobody has its state."""
    gateway = chance.choice(line.gateways)
    line.kill([gateway])
    time.sleep(chance.choice([0, 0.5, 3]))
    line.kill([line.holder])
    line.start([gateway])
    time.sleep(6)


def handovers(line, chance):
    """Many takeovers in a row, so that an error that each leaves behind adds up."""
    for _ in range(5):
        line.hand_over(chance.choice(standbys(line)))
        line.recover()
        time.sleep(chance.uniform(0.5, 1))
