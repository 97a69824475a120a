# A faint dose that a late write has shut is opened again, and is done

**Showed.** In the outside check a starved device left a write of "shut" unanswered. The gateway connected again and opened a dose of 0.07%. The old write then landed and shut the valve. The next command opened it again 84 ms later, and the answer was `done`.

**Cause.** The link took a value for a dose only if it was over 0.1% from `rest`. A fainter one was written at every command, like an idle output, and a reading at rest passed for it.

**Fix.** A dose is any value that its channel can tell from `rest`. One within 0.1% has ended when it reads no nearer to its value than to `rest`. So it is written once, and is `cut` if it is found shut, like any other. Larger doses are judged as before.

**Test.** `a_dose_that_a_late_write_shuts_is_not_opened_again_however_small_it_is`.

**Cost.** Such a dose takes the reads that others do, and is `cut` on a device that reads it back as at rest.

**What remains.** The late write still shuts the valve: [it cannot be called back](a-late-write-opens-a-dose-twice.md). And a valve that reads within 0.1% of `rest` after a dose's end counts as shut, even if the dose was fainter than that.
