# Foreign code runs differently

**Showed.** Each of these compiles with no refusal.

| The file names | Code | Here | There |
|---|---|---|---|
| OpenPLC | a `TON` whose `PT` is zero | fires in its first scan | in the next |
| CODESYS | `T#1s - T#2s`, in variables | is negative | is some 49 days |
| OpenPLC | `WORD_TO_STRING(255)` | decimal digits | hexadecimal ones |
| no system | `REAL_TO_INT(2.5)` | 2 | 3 in CODESYS |
| no system | `F_TRIG` of `FALSE`, in the first scan | does not fire | fires in OpenPLC |

The last column is from those systems' manuals and sources. Neither was run.

**Cause.** [A file's attribute](../decisions/plain-rules-for-foreign-code.md#a-file-names-its-system) does not govern the first three. To refuse the last two would refuse most programs that were written for Baton.

**Fix.** OpenPLC has timers of its own, a `TIME` of CODESYS has 32 bits, and `WORD_TO_STRING` is refused where it might be OpenPLC's. A file that names no system is refused at any rounding, `F_TRIG`, `CTU` or difference of times that could be negative.
We had guessed that this would refuse most of our own programs. It refused none of the examples, and outside the language's own tests no test. The edit is one line, `{attribute 'Baton'}`.
A timer whose `PT` is zero still runs out at once in such a file, which is one scan before OpenPLC's.

**Test.** `what_those_systems_do_otherwise_is_done_their_way_or_refused`.
