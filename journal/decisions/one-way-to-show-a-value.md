# One way to show a value

**The problem.** An outside test found 26 faults in the console. The worst had one cause: a view made its own text from a bare number. The alarm list had no quality, a loop's mode knew only `stale`, a trend's samples had no marks, and eight places rounded in their own ways.

**The choice.** `model/shown.js` gives each reading its marks and its text, `format.js` its digits, and `Poll` ages every answer that is asked for again and again. Faceplates, graphics, lists, programs, trends and exports use those.

| Option | Why not |
|---|---|
| Mend each view | That is how they came to differ |
| A quality `bypassed` in the API | A reading has one quality, so `stale` would still hide it, and every client and the history's files would need a new word. The overview already lists each force |
| Show no stale value at all | An operator at a survivor needs the last setpoints, and a last temperature is of use if it is marked |
| Show a stale state in words, marked | That was "Running STALE" beside a stopped motor. What makes a state stale also stops machinery, so its last word is likely to be wrong |
| Show the actuator's reading in place of a stale state | It needs the gateway, which is often what has failed. It can be read under Points |

**What it costs.** A bypass is told from a force by the overview, which is asked for twice a second. So for that long a new bypass reads `forced`, and it does so in the history.
