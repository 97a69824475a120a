# A busy point kept an emergency stop out

**Fixed.** Test: `writes_of_one_point_keep_out_no_stop_of_another` in `stops_on_two_roads`.

**Found by** an outside test.

**How it showed.** A copy that was cut off from the log was given an emergency stop and a shut valve in one write. Another client wrote that valve twenty times a second. The pump ran on.

**Cause.** A write of any of its points made the whole request's stamp lapse, and the echo took 50 ms.

**Fix.** Each point lapses by itself, and a stamp is echoed at once. See [the decision](../decisions/a-stop-has-one-identity.md).

**Why the tests missed it.** No story wrote a point while its stop was under way.

**Cost.** A write of several stops may be carried out over more than one cycle.
