# A hold stalls on a shared limit

**Found by** an outside test, before any release had it.

**How it showed.** Many valves followed `TE > P.Most`. A hold stopped the output for 0.5 s with 200 of them, and for 2.5 s or more with 1,000, on a busy machine. The line changed holder, and each copy stalled again at its first scan.

**Cause.** A rule told limits from requests by thousands of trials of all their calculations, inside the scan.

**Fix.** That rule was undone.

**Test.** None. One compared the wall time of a hold with that of a hundred scans. It was deleted, since no test may assert a speed, and the trials are gone.

**Cost.** [The bug that it had fixed](a-hold-resets-a-calculations-limit.md) is open again.
