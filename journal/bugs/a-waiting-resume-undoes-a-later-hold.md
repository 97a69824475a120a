# A resume that waited undid a later hold

**Found** by an outside test of the clients.

**Showed.** A gateway restarted, and `baton batch resume` or `run` waited. A later `baton batch hold` exited with 0. Seconds after it the valve opened.

**Cause.** The command gives a lapsed order anew for 10 s. It looked for a later halt only before it repeated [a start](a-retried-start-undoes-its-abort.md), since a resume names its hold's line. But a hold of a held batch changes no line.
A copy did the same within one request: it saves a run's correction, waits for the verdict, and only then writes the order.

**Fix.** A start, a resume and a run are all void once a later halt names their batch. The command notes the last halt before it looks for a copy that hears a gateway, which may take seconds.
The copy checks too, and writes `.RESTART` on the condition that `.HOLD` is unchanged.

Not chosen: to have control hold the batch anew at each hold, which would void old resumes by any route. A client that writes `.HOLD` in every cycle would fill the record.

**Test.** `a_resume_or_a_run_that_waits_is_not_repeated_once_its_batch_is_held_again`. The simulator has no commands, and the earlier test tried only a start.

**Cost.** Two confirmed reads for each resume or run. A program that itself repeats a resume over HTTP gives a new order each time, and must look for a later hold as the command does.
