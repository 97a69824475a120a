# A reseed dropped what its survivor drove on

**Found by** an outside test.

**How it showed.** A survivor had a saved write only from a gateway's state. It showed that and drove on it. After its own reseed, the valve went back to the older value.

**Cause.** Such values were never saved, since a returning majority has them. After a reseed nobody has.

**Fix.** Under a token that allows a reseed, the survivor takes them as writes of its own. Each replaces only what its gateway's state had taken, so a later write that a running copy still has wins. The reseed first waits until control has run every section, for a lease at most: once the log is in its new view, no state looks ahead of it.

Saving them after the reseed was rejected, since the line would be `healthy` on the old values meanwhile. A survivor whose log is empty [saves none of them](a-reseed-from-nothing-keeps-half-a-batch.md). Of a write of several points, [a value that has only opened something is given up](a-reseed-saves-half-a-batch.md).

**Test.** `a_reseed_saves_what_its_survivor_has_only_from_a_gateway_unless_a_copy_has_a_later_write`.

**Cost.** A reseed begins up to a lease later if a gateway is away. Those points get new versions.
