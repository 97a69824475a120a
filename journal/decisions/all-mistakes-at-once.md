# All mistakes at once

`baton check` gave a file's first mistake, with its line, while the compiler of Structured Text gave all of a program's. Someone who brings in 400 tags has many mistakes at once.
The unshipped commit `2be540f5` had solved this, and its design is ported. The options are those that it weighed.

| Option | For | Against |
|---|---|---|
| Pass a collector through every check | One pass | Each check must say what stands in for its failed result, and the second pass trusts the first. Serde still stops at its first |
| Check against a JSON Schema first | All wrong keys and types | A second validator, and nothing about names |
| **Set the faulty entry aside, and check again** | No check changes, and a new one takes part unasked | One round for each mistake and each echo |

`config/review` runs only after the ordinary path has refused a file. So it cannot make anything accept one, and a good file costs what it did. A node that reads a revision never runs it.
A long file gets fewer rounds (64 MiB in all, and at least 20), and then says that there may be more.

## Echoes

A later mistake is an echo if it mentions a name that was set aside, or lies in an entry that has lost a key. In doubt it is an echo: a hidden mistake comes out in the next run, but a false one sends its reader to mend what is right.
A test makes every single slip in the examples, and allows one mistake for each. About 1,800 are refused.

## What the port met

- A faulty node is replaced by a stand-in, whose address was always IPv6. A line's nodes must now be of one family, so the search ended there, with 6 of the test's 12 mistakes. Stand-ins now take the line's family.
- Three slips gave two mistakes: a device with a wrong `gateway` left a pair with no devices. No name shows that kind, *nothing refers to this*, so such a check says which keys it wanted.
- The message has a column in place of the path of keys. The path is kept for imports, which find the row by it.

## Left

TOML's own syntax stops at the first slip. A unit with a wrong gateway is checked only for its keys and types. A misspelt declaration shows up at each use. A list of lines stops at its first faulty line.
