# The catalog's last point needed an engineer

**Seen.** Two outside reproductions could not be set up. Each takes the catalog's last written point of span 0 to 100, and writes it as an operator. That got 403.

**Cause.** Alarms' new `.LIMIT` points are declared last, since each takes its scale from the point that it watches. So they were numbered last too, and they are tuning, which needs an engineer.

**Fix.** They are numbered before the blocks' other points. No guide promises an order, so there is no test, but a client that worked should go on working where that costs nothing.
Stored values go by name, so no disk is affected.
