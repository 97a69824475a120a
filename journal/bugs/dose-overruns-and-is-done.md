# A dose that ran for too long is done

**Showed.** A dose of 1 s ran for 3.1 s on a busy device, and for 2.2 s through a stall. Both were `done`.

**Cause.** A dose was timed from the gateway's decision to the gateway's decision.

**Fix.** The link reports between which times each move happened. A dose is timed from its opening write, and its end goes ahead of a poll's requests.
It is `done` only if the longest and the shortest that it can have run are within 200 ms of its time. An overrun is `cut`, `late`.

**Test.** `a_dose_is_timed_from_its_opening_and_judged_by_its_closing`, `a_dose_that_a_stalled_gateway_ends_late_is_cut_with_its_true_time`.

**Cost.** A new reason, `late`, in the API, the log, the point file (format 4) and on the wire (protocol 7). Doses on a device that takes 100 ms a
request are often `cut`.
