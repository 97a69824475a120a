# A used link to the console worked again on a replaced host

**Showed.** The link in `processes.json` was used, and then refused. After its copy's host was replaced, it gave the engineer's token again.

**Cause.** The copy took a missing list of used codes for an empty one, while its key came back with the share.

**Fix.** A copy makes the list at its first start. If it finds neither the list nor its data, it notes the time, and refuses every code that was made until then. Codes now
say when they were made; those of earlier releases count as old.

**Test.** `a_used_link_stays_used_when_its_copys_host_is_replaced`.

**Cost.** An unused link is lost with the host: `baton console` makes another. A code that this release makes does not work at a copy of an earlier one.

**Still open,** as `a-link-from-a-fast-clock-works-twice`. The rule rests on two wall clocks. A link that is dated after the loss of the list may be new, or used and made by a clock that was ahead, and the new host has nothing else to go by.
To refuse every link that is dated ahead of the copy's clock would close it, and leave a copy whose clock is behind with no link at all. A rotation ends such a link.
`a_link_from_a_machine_whose_clock_is_ahead_stays_used_when_its_copys_host_is_replaced` is expected to fail.
