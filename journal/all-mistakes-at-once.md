# All mistakes at once

`baton check` stopped at the first mistake, and said "invalid type: map; write a sequence" without naming a key. Someone who brings in 400 tags has many mistakes at once.

## The options

| | For | Against |
|---|---|---|
| Pass a collector through every check, as the Structured Text compiler does | One pass | Each check must say what stands in for its failed result. The second pass rests on the first (`expect("the first pass declared it")`), so every slip there is a panic in a node that compiles a revision. And Serde still stops at its first |
| Check against the JSON Schema first | All wrong keys and types | A second validator that must agree with the first, and nothing about names |
| **Set the faulty entry aside, and check again** | No check changes, and a new one takes part unasked. A good file takes the old path, so nothing here can make a node accept a file | One round for each mistake and each echo |

`config/review` does the last, on the parsed tree, so places stay true. A long file gets fewer rounds (64 MiB in all, and at least 20), and then says that there may be more.

## Echoes

A later mistake is an echo if it mentions a name that was set aside, or lies in an entry that has lost a key. In doubt it is an echo: a hidden mistake comes out in the next run, but a false one sends its reader to mend what is right.

The test makes every single slip in the examples (a misspelt key, a wrong type, a name that means nothing) and requires at most one mistake for each. Of 968 slips that were refused, 24 first gave two. All were of a kind
that names cannot catch: *nothing refers to this*. A misspelt `tag` leaves its sensor without a channel, and the misspelling does not say which. Those two checks now say which keys they wanted.

The resin kettle, which came later, found more: a recipe that had lost all its steps as echoes was blamed for having none. So a block that loses an entry counts as damaged too. 100,000 mangled examples gave no panic.

Nodes are replaced by stand-ins, and not just removed. Otherwise one bad address would take its gateway's units with it, and hide all their mistakes.

## Left

TOML's own syntax stops at the first slip: the parser can go on, but after an unclosed bracket nothing shows what was meant. A unit with a wrong gateway is checked only for its keys and types. A misspelt *declaration* shows up at each use.
