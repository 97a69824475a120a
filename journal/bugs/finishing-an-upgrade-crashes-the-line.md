# Finishing an upgrade crashes the line

**Found by** the test that upgrades a plant from the real last release.

**How it showed.** `baton upgrade finish` on a kettle that release 0.2.0 had founded made its holder and its gateways panic in `Carry::apply`. No release had this.

**Cause.** A node reads its running revision again to go on to the next, and that line got the newest protocol. It did no harm until [protocol 15 added words to the state](../decisions/every-output-has-an-owner.md). The carry then looked for those in a state that had none.

**Fix.** `Succession` gives the old line the protocol that it ran under.

**Test.** `a_batch_a_force_records_and_history_outlast_an_upgrade_from_the_last_release`. Control's own test across the two protocols had passed, since it makes both lines itself.

**Cost.** None.
