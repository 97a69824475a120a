# A returning majority undid a program's assignments

**Found by** an outside test. A count in a written point lost 8 as a token ended.

**Cause.** What control wrote under the token was merged as if a client had written it, so control took its own older values for news. A client's order lost its date in the same way.

**Fix.** [The redesign](../decisions/a-survivors-writes-are-entries.md) marks control's writes, and the survivor gives its own control each merge with its first writer and date.

**Test.** `what_a_survivors_control_wrote_does_not_reach_its_successor_as_a_clients_write`.

**Cost.** The mark is not on the survivor's disk. After a restart such a write passes for a client's, and gives way to any that has been saved since.
