# Fifty thousand points in one page

**Problem.** A plant of 60 lines is about 480 processes on one machine, and each needs its line's catalog. A person must
also be able to read and edit the file that it comes from.

## The file
A table for each point would be a quarter of a million lines. Ranges (`TE{001..250}`) deal with the monitoring sensors, but
300 loops with their sensors, actuators and simulation would still be over a thousand tables that differ only in a number.
So the file has *units*, as a batch plant does: one table describes a reactor train, and `R{01..20}` makes twenty. The full
line is 154 lines and 7 KB, and the same at 500,000 points. The per-point file was not built.

The price: instances of a unit cannot differ. A train that needs its own tuning gets it online, or becomes a unit of its own.

## The catalog
The first catalog was a vector with two boxed strings for each point, and an index sorted by name. The second keeps a family
as its first name and a count, shares units and spans, and finds a name by its stem and trailing number. Both were measured
in one release build, on a machine busy with other builds, so the times are rough. Memory is the growth of anonymous RSS.

| | 50,000 points | 500,000 points |
|---|---|---|
| A record for each point: memory, time to build | 6,508 KiB, 16 ms | 64,372 KiB, 131 ms |
| Families: memory and time for the *whole* `Line::load` | 404 KiB, 8 ms | 440 KiB, 5 ms |
| Families, added once every name has been asked for | 420 KiB | 5,312 KiB |
| Name from id, then id from name: records / families | 261 / 346 ns | 307 / 345 ns |

At 480 processes the records would have taken 3 GiB. Look-ups are up to a third slower, which nothing notices. `Catalog::point`
returns a borrowed name, so a family's names are spelled out on first use and kept. Gateways never ask, and never pay.

## What is refused
Timing is refused when a lease could lapse between renewals, when waiting one out would break the 2 s promise, when an
ordinary takeover would reach the safe state, or when it assumes clocks better than a slewing time daemon gives. A lease of
150 ms passes: it is unwise, not unsafe. An actuator's safe state has no default, because any default is wrong for some valve.
