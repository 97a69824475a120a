# Slips that the new language took in silence

**Showed.** About 130 variants of expressions, programs and Modbus keys were typed as an engineer might, and run with `baton try` and `baton check`. Most were refused or right. These were neither:

| Input | It gave | Now |
|---|---|---|
| A dose's interlock that names a sensor first, and then a written point | **The dose began** after the interlock was saved, and was cut within 100 ms | The holder and the gateway ask about every point of a condition |
| `follows = "P.Out"`, a program's `REAL` or `INT` that is 0 | **A valve at 50%**: the middle of the type's range | Refused, as is such a `pv`. Only a real `pv` had been |
| A program assigns 0.5 to a `.CMD` or `.MODE` | The motor started | Refused for a real |
| `T1-LEVEL > 80 AND …` in a unit that has `T1` and `LEVEL` | A subtraction, though the same words alone name the tag | Refused if the word is a point |
| `MIN(TT, 1,5)`; `0 < PCW <= 1`; `GO = 0 OR 1` | 1; always true; always true | Refused |
| `TT * (9/5) + 32`, `TT // 2`, `TT{1..3}` in an expression | A factor of 1; two remarks | Refused |
| A program clears its own `VAR_INPUT`; a `VAR_EXTERNAL` has an initial value | Nothing, so a start would stand for ever | Refused. So is one name with two `AT` tags, found by reading |
| `fault_codes = [32,767]`; `valid = [3.8, 20.5]` for counts; `raw = [5.530, 27648]` | Two codes; a sensor that is always bad; a wrong scale | Refused |
| A plain `restore`, with a program's recipe changed | "Nothing differs" | It names what it leaves out |
| A reset after `init --backup` | The program acted on an old `START`, and `MEMORY_LOST()` was false | As after a blackout |
| A start saved before a new line's first cycle, on a device that is found safe | Trip 2, though the order itself was let through | It starts. A `run` from the file or a backup still trips |

**Cause.** The first three are one kind: code that knew only plain conditions, or only points with spans and domains, met an expression or a program. The rest are valid text that means something else.

**Options.** `9/5` could have been made 1.8 in an expression. But the same text would then mean two things in two files, so it is refused there, and a program keeps the standard's 1.
A comma between digits could have been refused in every list, but tables and calls such as `MAX(N-1,0)` are written so. It is refused only where a further argument would be accepted.

**Left.** `LIMIT(0,5, X)` and `[0,5, 1,5]` are taken if the count happens to fit. One node whose two addresses are swapped passes `check`, which knows no netmasks.
