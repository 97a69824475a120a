# A used link to the console worked again on a replaced host

**Showed.** The link in `processes.json` was used, and then refused. After its copy's host was replaced, it gave the engineer's token again.

**Cause.** The copy took a missing list of used codes for an empty one, while its key came back with the share.

**Fix.** A copy makes the list at its first start. If it finds neither the list nor its data, it notes the time, and refuses every code that was made until then. Codes now
say when they were made; those of earlier releases count as old.

**Test.** `a_used_link_stays_used_when_its_copys_host_is_replaced`.

**Cost.** An unused link is lost with the host: `baton console` makes another. A code that this release makes does not work at a copy of an earlier one. The rule rests on two wall clocks,
so a link made on a machine whose clock is far ahead can still work again; a rotation ends that too.
