# A used link to the console worked again on a replaced host

**Showed.** The link in `processes.json` was used, and then refused. After its copy's host was replaced, it gave the engineer's token again.

**Cause.** The copy took a missing list of used codes for an empty one, while its key came back with the share.

**Fix.** A copy makes the list at its first start. If it finds neither the list nor its data, it notes the time, and refuses every code that was made until then. Codes now
say when they were made; those of earlier releases count as old.

**Test.** `a_used_link_stays_used_when_its_copys_host_is_replaced`.

**Cost.** An unused link is lost with the host: `baton console` makes another. A code that this release makes does not work at a copy of an earlier one.

## With a clock that is ahead

**Showed.** That rule rested on two wall clocks. A used link that was dated after the loss of the list worked again.

**Fix.** The new list has a random name, and notes which keys the copy had. Under those keys the copy takes only codes that name its list. `baton console` asks for the name first, and no clock is asked at all.

**Test.** `a_link_from_a_machine_whose_clock_is_ahead_stays_used_when_its_copys_host_is_replaced`.

**Cost.** The link in `processes.json` is made without asking. If its copy's host was replaced, it is refused until the next rotation, and the page says to run `baton console`.
