# A silenced horn missed a worse alarm

**Found by** an outside test.

**How it showed.** A high-high alarm suppressed the high one, and the horn stayed silent. So it did when a returned alarm was raised again.

**Cause.** The horn compared counts.

**Fix.** The overview gives the version of the latest raising, and the horn follows the system's alarms by name. Fetching each silenced line's list of alarms was rejected, since that is largest just in a flood.

**Test.** `a_silenced_horn_sounds_for_an_alarm_that_comes_again_or_takes_anothers_place`.

**Cost.** The overview goes through the alarms twice.
