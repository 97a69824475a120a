# A long dose turns unknown while it runs

**Showed.** After 16,500 other actions, a running dose was `unknown` for good.

**Cause.** The gateway forgot its oldest verdict, even one that was running.

**Fix.** A verdict joins the queue of those to forget only when it is final.

**Test.** `a_running_action_is_remembered_however_many_are_decided_meanwhile`.

**Cost.** None.
