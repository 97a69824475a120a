# A gateway's restart misdates a force's end

**Found by** a developer, as a remainder of [another fix](a-forces-end-is-dated-by-the-majoritys-return.md).

**It shows** if a token ends a force, and its gateway restarts before the majority is back. The record says that the force stood until the majority's return, or until its time ran out.

**Cause.** The log's leader dates an end by the tokens that the gateway remembers, and a gateway keeps those only in memory. Nor is an end dated by the restart itself.

**At first it stayed open.** No attempt was made. The gateway or the survivor would have to keep the token's time on disk.

**Test.** `a_force_ends_on_record_when_it_did_though_its_gateway_has_restarted_since`.

**Ended** when [records came to be made where things happen](../decisions/records-are-made-where-things-happen.md). The survivor records the end. The test is `a_force_ends_on_record_when_it_did_though_its_gateway_has_restarted_since`.
