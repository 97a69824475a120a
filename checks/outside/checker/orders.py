"""What the operator's settings and orders do to the actuators."""

from bisect import bisect_left
from itertools import pairwise

from .points import was_refused
from .record import MS
from .rig import REACHING, ROUNDING, between, cycles, history, is_steady, is_under_token, scanned, steps_between, stretches
from .tally import promise

INITIAL_SETTING = 10
# The pump fills its tank in 20 cycles. These allow for a clock that is 10% fast, and for a cycle at each end.
SHORTEST_RUN, MOST_CYCLES = 1600 * MS, 22
DRAINING = 1000 * MS


@promise("C6 Saved settings reach the actuators, whole and in order", "settings that were owed")
def settings_reach_actuators(record, tally):
    """SETTING shows which write is in use. Only a survivor may lack one that was saved."""
    settings, saved = {key(s.value): s for s in record.all("setting")}, record.answered("setting")
    for gateway in record.gateways:
        driven, used, owed, first_used = cycles(record, gateway), INITIAL_SETTING, set(), {}
        for cycle in driven:
            value = cycle.rig["SETTING"]
            setting = settings.get(key(value))
            is_genuine = key(value) == key(INITIAL_SETTING) or setting and setting.begun < cycle.t and not was_refused(setting)
            tally.require(is_genuine, cycle.t, lambda: f"{gateway}, {cycle.holder}, uses {value}, from {setting}")
            if not is_under_token(record, cycle):
                # A write that failed may take effect later. It is known to be earlier only than those that began once it was in use.
                has_failed, since = setting and setting.code != 200, first_used.setdefault(key(value), cycle.t)
                if not has_failed:
                    tally.require(value > used - ROUNDING, cycle.t, lambda: f"{gateway}, {cycle.holder}, went back from {used} to {value}")
                    used = value
                count = bisect_left(saved, cycle.t - REACHING, key=lambda each: each.ended)
                is_later = count and (not has_failed or saved[count - 1].begun > since)
                if is_later and is_steady(record, driven, cycle.t - REACHING, cycle.t):
                    owed.add(count)
                    tally.require(value > saved[count - 1].value - ROUNDING, cycle.t,
                                  lambda: f"{gateway}, {cycle.holder}, uses {value}, long after {saved[count - 1]}")
        tally.exercised += len(owed)
    for stretch in stretches(record):
        # The loop may be gliding back to its bias, which only ever slows down.
        drifts = [(after, abs(apart(after) - apart(before)), max(steps_between(before, after), 1)) for before, after in pairwise(stretch)]
        for (_, was, earlier_steps), (cycle, now, steps) in pairwise(drifts):
            tally.require(now <= was / earlier_steps * steps + ROUNDING, cycle.t,
                          lambda: f"{cycle.gateway}, {cycle.holder}: a loop and a point that are written together moved {now:.4f} apart")


@promise("C7 Nothing that has tripped or latched starts without a new order", "starts")
def starts_need_fresh_orders(record, tally):
    """The order must be given after the trip and after the gateway's start, and be no older than its deadline."""
    for gateway in record.gateways:
        for name in ("PUMP", "GUARDED", "VALVE"):
            orders = orders_for(record, gateway)
            for since, shut, cycle in starts(record, gateway, name):
                tally.exercised += 1
                order = next((order for order in orders if is_fresh(record, order, since, cycle)), None)
                orders = [other for other in orders if other is not order]
                tally.require(order, cycle.t, lambda: f"{gateway}, {cycle.holder}: {name} starts {(cycle.t - shut) // MS} ms after it stopped, with no order")


@promise("C8 A motor stops when its interlock says so, and no sooner", "runs with a failure or a mend in them")
def motors_stop_for_cause(record, tally):
    """Nobody stops the pump. So if it stops early, an old trip has landed on a later reset."""
    for stretch in stretches(record):
        stopped, run = stretch[0].t, []
        for cycle in stretch:
            if cycle.rig["PUMP"]:
                run.append(cycle)
                tally.require(len(run) != MOST_CYCLES + 1, cycle.t, lambda: f"{cycle.gateway}, {cycle.holder}: PUMP has not tripped")
            elif run:
                if run[0].t - stopped >= DRAINING and record.world.ran_throughout(cycle.gateway, stopped, run[0].t):
                    tally.exercised += len(record.world.during(run[0].t, cycle.t)) > 1
                    tally.require(cycle.t - run[0].t >= SHORTEST_RUN, cycle.t,
                                  lambda: f"{cycle.gateway}, {cycle.holder}: PUMP stopped after {(cycle.t - run[0].t) // MS} ms")
                stopped, run = cycle.t, []


@promise("C9 A manual move is made once, and never late", "moves")
def manual_moves_are_made_once(record, tally):
    for gateway in record.gateways:
        orders, stands, booted = {key(order.value): order for order in orders_for(record, gateway)}, 0, 0
        for entry in history(record, gateway):
            if entry.kind != "cycle":
                stands, booted = 0, entry.t if entry.kind == "start" else booted
            elif abs(entry.rig["HAND"] - stands) > ROUNDING:
                tally.exercised += 1
                stands = entry.rig["HAND"]
                order = orders.pop(key(stands), None)
                tally.require(order and is_fresh(record, order, booted, entry), entry.t,
                              lambda: f"{gateway}, {entry.holder}: HAND moves to {stands}, for {order or 'no order that is left'}")


@promise("C10 An order that is saved is carried out", "such orders at a gateway that was being driven")
def orders_are_carried_out(record, tally):
    for gateway in record.gateways:
        driven = cycles(record, gateway)
        for order in orders_for(record, gateway):
            first, last = order.begun - DRAINING, order.ended + REACHING
            if order.code == 200 and is_steady(record, driven, first, last, order.copy):
                tally.exercised += 1
                rigs = [cycle.rig for cycle in between(driven, order.begun, last)]
                has_moved = any(key(rig["HAND"]) == key(order.value) for rig in rigs)
                was_busy = any(cycle.rig["PUMP"] for cycle in between(driven, first, order.ended))
                has_started = was_busy or any(rig["PUMP"] and rig["VALVE"] for rig in rigs)
                tally.require(has_moved and has_started, last, lambda: f"HAND {has_moved}, PUMP and VALVE {has_started}, for {order}")


def apart(cycle):
    return cycle.rig["TRACKER"] - cycle.rig["SETTING"]


def key(value):
    return round(value, 3)


def orders_for(record, gateway):
    return [order for order in record.all("order") if gateway in order.gateways and not was_refused(order)]


def is_fresh(record, order, since, cycle):
    deadline = order.ended + record.true_span(record.timing.action_deadline, cycle.gateway)
    return order.begun < cycle.t and since < order.ended and scanned(cycle) <= deadline


def starts(record, gateway, name):
    """Each cycle that starts it, after: its last stop or restart, and its last stop. A valve that was open may open after a restart."""
    is_on, needs_order, since, shut = False, name != "VALVE", 0, 0
    for entry in history(record, gateway):
        if entry.kind == "start":
            is_on, since = False, entry.t
        elif entry.kind == "cycle" and entry.rig[name]:
            if not is_on and needs_order:
                yield since, shut, entry
            is_on, needs_order = True, name != "VALVE"
        elif is_on:
            is_on, needs_order = False, True
            since = shut = scanned(entry) if entry.kind == "cycle" else entry.t
