"""One cause trips 2,400 motors in one cycle. A client that pages through the records, as the API says, gets every trip. The
control has 1,200."""

from rigs.devices import CONTROL, unit
from rigs.operating import isolate, save
from rigs.plant import Plant, line_file, wait_for
from rigs.verdict import conclude

isolate()
COUNT = 1200 if CONTROL else 2400
MOTORS = f"""
[[unit]]
name = "U{{0001..{COUNT}}}"
gateways = ["g1"]
actuators = [{{ name = "P", safe = 0 }}]
motors = [{{ actuator = "P", interlocks = ["T-AIR < 3"] }}]
"""
LINE = unit('points = [{ name = "AIR", span = [0, 10], initial = 6 }]') + MOTORS
with Plant("--from", line_file(LINE, gateways=['name = "g1", simulate = true'])) as plant:
    copy, listed, query = plant.lines[0].copies[0], set(), {"prefix": "SYS-TRIP-U", "limit": 2000}
    save(copy, {f"U{n:04}-P.CMD": 1 for n in range(1, COUNT + 1)})
    wait_for("the motors run", 10, lambda: (plant.lines[0].last_command() or {}).get("values") == [100] * COUNT)
    save(copy, {"T-AIR": 0})

    def count(digit):
        return len(copy.call("POST", "/v1/records", {**query, "prefix": f"SYS-TRIP-U{digit}"}, timeout=10)[1]["records"])

    wait_for("every trip is on record", 60, lambda: sum(map(count, "012")) == COUNT)
    for pages in range(1, 11):  # noqa: B007
        page = copy.call("POST", "/v1/records", query, timeout=10)[1]
        listed |= {it["subject"] for it in page["records"]}
        if not page["truncated"]:
            break
        query["to_ms"] = page["records"][-1]["unix_ms"]
conclude(
    len(listed) < COUNT,
    f"{pages} pages list {len(listed)} of {COUNT} trips, and the last is {'still' if page['truncated'] else 'not'} truncated",
)
