# Whose logic is the line's

**Problem.** The fingerprint listed by hand what ids meant, and left logic out so that tuning could be changed one node at a time. So a copy with one loop reversed
was `serving`, the line was `healthy`, and a handover emptied a tank.

| Option, on paper | Why not |
|---|---|
| Hash the file's text | Addresses differ between hosts, and a comment would stop the line |
| A second digest, which only keeps the odd copy from standing for election | It needs a rule for votes, one for tokens and one for who is right. The odd copy would also take writes against other limits |
| **Put the logic in the one fingerprint** | Chosen. Nodes that differ have no session, so there is no new rule |

That settles whose logic counts: the gateways'. A copy can reach only gateways that have its logic, and needs a majority that has it too, or a token that those gateways sign. A copy that
agrees with no gateway says that it will never drive, gives no other advice, and refuses to ask for a token.

**Nothing can be forgotten.** Blocks are serialized whole. The line and its nodes are taken apart by patterns without `..`, so a new field does not compile until it is put on one side.

**Only what can reach an output is in.** A point's span and first value count if a block mentions the point. An alarm counts if a block, or another such alarm, reads its state. So an ordinary alarm limit can
still be changed by a rolling restart. Mentions are found in the blocks' derived `Debug` text. That is inelegant, but it sees every field, and the digest does not depend on the text.

**The cost.** Changing a gain in the *file* now needs the line stopped. Before, the loop changed at whichever takeover came next. Writing the gain's point stops nothing.

## Two more things that looked healthy
**A dead rack.** Health meant that gateways took commands. Now each gateway names its faulty devices in its vitals, once a second, on the point plane, so the scan does not grow. It sends names, since its
map of devices need not be the copies'. Refusals are kept by address and outlast a reconnection, because the safe state writes other blocks than a command does.
One test had waited for `healthy` on a line with no device at all.

**A forgotten `[[modbus]]` table** made a gateway simulate. It now needs the file's word. Devices win over that word, so that tables can be added to a generated file.
