# Plain rules for foreign code

A second outside test broke [the first rules](as-it-runs-elsewhere.md) in a dozen ways. Nearly all had one of two causes: a value did not fit and nothing said so,
or a check guessed what the author meant, and a line more or less fooled it. The tester knew the other systems from memory, so each claim was looked up. None of the three was run.

| Claim | Source | Verdict |
|---|---|---|
| A partial result is not cut | "Operators", in the help of CODESYS and of TwinCAT 3: 32 bits at least on x86 and ARM, and always 64 on x64 | So one vendor's controllers differ among themselves beyond 32 bits |
| A real beyond its type | CODESYS, `REAL_TO_` and `TRUNC`: undefined, and may raise an exception. OpenPLC, `iec_std_lib.h`: cut, and 0 for a negative one that becomes unsigned | They differ. None saturates, as we did |
| OpenPLC counts seconds | `__int_to_time` and `__time_to_real` in the same file | True |
| A `{define}` is one unit's | "Conditional pragmas", in both helps: it is written in a unit's code or its properties, or for the project | There is no "rest of the file". CODESYS ignores a condition among declarations, and TwinCAT obeys it since build 4024 |
| `pack_mode` | Beckhoff's manuals give one structure as 8, 10 and 12 bytes | True, and now a test |
| A `TIME` has no sign | CODESYS, "Time Data Types": 0 to 4,294,967,295 | True |
| `BIT`s share bytes | "BIT", in both helps | True |
| A `DINT` is not assigned to an `INT` | Schneider's edition of the CODESYS help, on type conversions: not allowed | So no program from there counts on a cut |

## Overflow

`DINT_TO_TIME(Days * 86400000)` went negative, and `UINT * UINT / 65535` too.

| Option | |
|---|---|
| Wrap in 32 bits, as before | Right for OpenPLC alone, and its C leaves a signed overflow undefined |
| Work in 64 bits | Right for x64 alone. `IF Now - Last > Limit` would go wrong once in 49 days, with no word |
| Fault at every overflow | Stops each counter, checksum and random generator, on which all agree |
| **Work in 64 bits, cut where all cut, and fault elsewhere** | Chosen. The low bits of a sum or a product are the same at any width, so an assignment or a mask needs no check. The bounds of the operands save the check for most `INT`s |

The difference of two 32-bit variables still wraps, as on the narrow controllers: OSCAT's timers rest on it.
So does a sum that has such a difference in it. We had missed that, and so had the tests, which allow a fault there: reading OSCAT's uses of its clock showed that `Tc - tx + last` would have faulted at once.
An assignment to a type narrower than its operands is checked, where it used to wrap.
A real that does not fit is now a fault, `REAL_TO_UINT(-0.7)` too. We had kept that as 0 for noisy sensors, but 45,000 kg read 32,767 by the same rule.

The generated test works each expression out as a narrow and as a wide controller would. **With the older one, it found three of our mistakes,** all in `UINT * UINT`.
We first gave that product the type `LINT`, which seemed harmless. At seed 1,859 it made a checksum beside it fault, and after a patch, at seed 11,041 it turned off the checks of all that followed.
As a `UDINT`, it made a negative number beside it fault, at seed 1,399 of the older test. Now it is a `DINT` like any other product, and only a division takes it whole.
60,000 seeds of each test then found nothing. OSCAT Basic still compiles 451 of 451 units, and gives all 71 known results.

## Guesses that became rules

| | Guessed | Fooled by | Now |
|---|---|---|---|
| Seconds | a 1000 in the statement, a clock in the unit, any attribute, or a phase | kilograms to tonnes; a line pasted into a phase | One of three forms, or the file [names its system](#a-file-names-its-system) |
| A shared global | each unit is a controller of its own | a lock that two units both take | Any that one program assigns and another reads, unless its file has `{attribute 'own_globals'}`. Statics too |
| A hidden point | a variable that is assigned is the program's own | `IF START THEN START := FALSE` | Any that is used, but for an output named after what no program could assign to |
| A `{define}` above a unit | holds for the file | a model's, above the plant's program | Ends with that unit. To ask for it later is refused, since its author may have meant either |

Each refuses some sound programs, and the message gives the edit.
For seconds we first took only an argument that calls the clock. That refused `DINT_TO_TIME(Days * 86400000)` and `Fed := TIME_TO_REAL(T.ET) / 1000.0`, which is how nearly everyone writes it, our own tests included.
So those two whole forms are taken too, with the exact length of a unit and no other factor. In OpenPLC they would count thousands of seconds. A program that scales such a value in a later statement would still pass.

## What a program gives the line

- **What is no number** was dropped, so a valve stayed at 100% on a healthy line. It is a fault now. It is judged at the end of the scan, so `IF X <> X THEN X := 0` still works, and each external already knew which statement had assigned it.
  A phase had a rule of its own for this, which is gone. An infinity counts too: a valve took it as fully open.
- **A `DWORD` lost its low bits** between gateways, and out of a phase, since a computed point had 32 bits. To refuse wide types would have refused every counter, and to make them bad above 16,777,216 would have stopped a reader of a `TIME` after 4.6 hours.
  A point's word had 32 bits to spare, so it now holds 64 when 32 would round. A sensor's moves cost a command what they did.
- **A `VAR_IN_OUT` into the instance that is called** was overwritten by the frame. To refuse it needs the indices of arrays, so the address is moved into the frame at the call, for four instructions, and only where the two may overlap.
  A block that names a global instance of itself has the same trouble, and is refused.

## A file names its system

A half rounds to even in OpenPLC, and away from zero in CODESYS, whose help adds that this may depend on the processor. OpenPLC's `F_TRIG` fires in its first scan, and its `CTU` stops at `PV`: we read both in its library.
The same text is valid for either system, and in Baton's own earlier programs.

| Option | |
|---|---|
| Refuse `REAL_TO_INT`, `F_TRIG` and `CTU` in a file that names no system | Refuses most programs that were written for Baton, for a difference that few of them can see |
| Fault at an exact half, or at a count past `PV` | Stops a line for a reading of 2.5 |
| Tell the system from the text, as by its addresses | Another guess |
| **An attribute gives the file its system's behaviour** | Chosen. OpenPLC's exports end in a `CONFIGURATION`, which is refused, and that message and the one about seconds both name the attribute |

**Not covered then, and [fixed since](../bugs/foreign-code-runs-differently.md):** a file that names no system, and that nothing refuses, gets the standard's rounding and CODESYS's blocks. In any file, a timer whose `PT` is zero fires in its first scan, and OpenPLC's in the next.
A difference of two times may be negative, as in OpenPLC, where CODESYS would give some 49 days. `WORD_TO_STRING` gives decimal digits, and OpenPLC's hexadecimal ones.
