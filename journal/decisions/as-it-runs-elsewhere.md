# Structured Text runs as it does elsewhere, or is refused

An outside test ran code that was written for CODESYS, TwinCAT and OpenPLC. `baton check` said `ok` to ten programs that then did something else than their text said: a simulation branch ran in the plant,
a timer of 30 days fired at once, and 45,000 kg read 32,767. Four of them were stated in the guide. Nobody reads a guide before pasting a library.

The rule now is this. **Where the three systems agree, do what they do. Where they differ, refuse the place if the text shows it, and fault if only a value does.** OpenPLC's side comes from reading MatIEC's library and grammar,
and CODESYS's from its manual and from memory. None of the three was run. This amends [the first design](structured-text.md), and [a second test](plain-rules-for-foreign-code.md) has since changed the rules for seconds, globals and overflow.

## `VAR_IN_OUT`

| Option | |
|---|---|
| Copy in and out, and note assignments to structures too | Mends the story that was found. One variable passed twice, or a global that the callee also names, stays wrong |
| The same, and refuse each overlap | Needs every unit's set of globals, and cannot judge `Swap(A[i], A[j])` |
| **Pass the address** | Chosen. The machine's `Load` and `Store` already add a word to an address, so it gained no instruction. That word is never kept between scans, so no saved memory can forge one |

The first design said that there could be no pointers anywhere. That was true only of the language.

## `TIME`

| Option | |
|---|---|
| 32 bits, and a fault on overflow | No timer of a month |
| 64 bits | Control passes variables as `f64`, which would round. A timer's three times would cost a command 30 bytes |
| **48 bits, and a fault on overflow** | Chosen. Exact in an `f64`, 21 bytes for a timer against 15, and the difference of any two dates fits |

The first design kept 32 bits for a reason that still holds. OSCAT's timers take `DWORD_TO_TIME(T_PLC_MS())` and subtract, which with a wider `TIME` goes negative after 49 days.
To fault there would have stopped every such plant on its fiftieth day. So in a program that calls `TIME()`, a conversion to 32 bits wraps, and in a unit that makes a `TIME` of 32 bits, a difference below −24.8 days gains a turn.
We thought of giving `DWORD_TO_TIME` the clock's high bits when its argument equals the low ones. That would turn a true duration into 49 days once in a while. **Not covered:** a difference of `TIME()` itself and a reading that went through 32 bits.

## Seconds or milliseconds

`TIME_TO_REAL` gives milliseconds in CODESYS and seconds in OpenPLC, so the standard's own `INTEGRAL` ran 1,000 times too fast.

| Option | |
|---|---|
| Refuse every such conversion | Refuses OSCAT, our examples and most working programs |
| Warn | The plant still integrates 1,000 times too fast |
| Take it if the file has a 1000 anywhere | OpenPLC's code has `TIME_TO_REAL(T) * 1000.0`, which means the opposite |
| **Take it where the text shows milliseconds** | Chosen: the statement scales the right way, or the unit or its library uses what OpenPLC lacks. `TO_REAL` is always taken, since OpenPLC has none |

It is a heuristic. It refuses a ratio of two times needlessly, and would pass a statement from OpenPLC that divides by 1000 for another reason.

## A conversion's argument

`INT_TO_REAL(Raw * 100)` cut its argument to 16 bits. CODESYS documents that it does not cut temporary results, and MatIEC's C does. Nobody wants a product cut, so it is kept.
But `INT_TO_DINT(Now - Last)` may be a counter that counts on the cut, and to keep that would have been a new silent error. So a difference that does not fit is a fault.

## What the line gives a program

| | Chosen | Rejected |
|---|---|---|
| A global that two programs use | Refused | To share it would give a value with no quality, no order of blocks and no way to another gateway. A point has all three |
| A span wider than its type | Refused. A count or another program's real has no span, and is bad while it does not fit | To refuse those too would refuse `BATCH.NUMBER` as an `INT` for the sake of the 32,768th batch |
| A parameter in `min` for a `TIME` | Converted | |
| A point in `min` as a `TIME` | Refused | To convert would change a program that already scales it, with no word |
| A parameter that no step uses | A warning | It may be there for the record alone |

## Left as it was

- A real that is converted to a whole number is held within the type. The others give undefined results, so no code counts on them, and programs for Baton do count on `REAL_TO_UINT(-0.7)` being 0.
- A half rounds to even, `F_TRIG` does not fire in its first scan, and `CTU` counts past `PV`. The systems differ on each, and neither a refusal nor a fault would leave the function usable.
- A `DINT` that overflows within an expression wraps. CODESYS on a 64-bit processor does not.

## What it gained

Each unit was compiled with what it uses from its own repository. Units with methods or actions were left out.

| Published code | Before | After |
|---|---|---|
| OSCAT Basic, without pointers | 451 of 451, and 71 known results | the same |
| `pcdshub/lcls-twincat-vacuum` | 5 of 36 | 11 |
| `pcdshub/lcls-twincat-general` | 4 of 31 | 4 |
| The standard's examples, as MatIEC carries them | 9 of 15 | 5 |

**We expected the missing forms to be what kept real units out. They were only the first mistake in each.** Behind them stand Beckhoff's own libraries, pointers, `EXTENDS`, and addresses inside function blocks.
The last row fell because six units convert a `TIME` for seconds, and were wrong or lucky. Two others were gained.

The generated test holds up to 4,000 expressions against an evaluator that shares nothing with the compiler. It found nothing new. It fails if `MOD 0`, the conversion's argument or the overflow of a `TIME` is put back.
