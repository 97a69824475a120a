# A new partner leaves a removed pump on

**Found by** an outside test.

**How it showed.** One edit added a partner and removed a running pump. The pump ran on for good, and `apply` failed.

**Cause.** The gateway restarted as one of a pair, and a paired gateway gave up all that an earlier life had left.

**Fix.** [Both partners owe the safe value until one has seen it taken](../decisions/a-pair-owes-a-removed-output.md). A step of its own for the removal would have mended this story, but not a crash at the same moment.

**Test.** `one_edit_adds_a_partner_and_shuts_a_removed_valve`.

**Cost.** None.
