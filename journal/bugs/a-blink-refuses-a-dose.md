# A blink of a remote interlock refuses a dose

**Showed.** On saturated links, 27% of the doses whose interlock was behind another gateway did not run.

**Cause.** Such a value is [too old for a few cycles at a time](remote-reading-grows-old-on-its-way.md), and a dose that came in one of them was refused for good.

**Fix.** It waits, as a motor's start does. It runs when the interlock is seen to be clear, and is refused when it holds, or after 2 s of doubt. A bad sensor of the gateway's own still refuses it at once.
On saturated links 100 doses of 100 then ran.

**Test.** `a_dose_waits_for_an_interlock_in_doubt_and_is_refused_only_if_that_lasts`, `nearly_every_dose_with_a_remote_interlock_runs_on_saturated_links`.

**Cost.** Such a dose can be `pending` for 2 s before it is refused.
