# A blackout repeats the end of a dose

**Found by** a developer, by reading.

**It showed** as a timed dose that began again after a blackout and a resume. The generated test had excused every step with a blackout. Once it did not, it also found that a blackout during a hold lost the 3 s for which a feed had run on before the safe state.

**Cause.** Only a phase's outputs were in the record, and only when it was held or asked for a report.

**Fix.** In part. A timed phase reports every 10 s, with its timers and any time that it has yet to count. A recall sets them again.
To set every timer would cut doses short: a phase may add its timer to a total that was recalled too, or be back at an earlier stage. A trial scan rules those out.
To give the uncounted time to the first scan failed, since a timer that starts in that scan misses it. The second has it, unless the first is the last.

**What is still open.** A resume repeats what was fed after the last report, and the hold says so. A report in every cycle would fill the record in two minutes. Even that would miss the time until the device's watchdog acts, which no node sees.

**Test.** `after_a_blackout_a_timed_dose_goes_on_from_its_last_ten_seconds_however_it_counts`, and the expected failure `a_blackout_repeats_no_part_of_a_dose`, in `crates/control/tests/line/owners`.

**Cost.** About 5 KiB of record for an hour of a phase with one timer. Three trial scans after a blackout. Two words for each phase, and one for each timer, under protocol 15.
