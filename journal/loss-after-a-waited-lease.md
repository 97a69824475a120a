# A spell of loss after a lease is waited out makes output late

**Still open.**

**Showed.** A holder is lost together with a gateway, so that its lease must be waited out. About 1 in 2,000 such takeovers passes 2 s [on the saturated network](a-state-is-handed-over-one-piece-at-a-time.md),
and 1 in 1,000 on the congested one if the two [only go deaf](a-deaf-holder-with-a-gateway-is-replaced-late.md). The worst that was seen is 2.1 s.

**Cause.** The wait takes about 1.4 s, and spells of loss have no longest length. One of 300 ms on the successor's link costs more than its length: the first steps grow too old,
the later commands that rest on them are refused, and the successor begins again only when a scan proves that. That is one more round trip. Beside a deaf holder, the election itself waits until the deaf gateway's lease has lapsed.

**Fix.** None yet. A holder could keep a second chain of steps from the committed state, which was not built. It would make the tail thinner, and no design removes it while a spell can outlast the 2 s.

**Test.** `a_spell_of_loss_just_after_a_lease_is_waited_out_does_not_make_output_late`, which is expected to fail. It puts a spell of 350 ms where it hurts, and so makes one run in eight late.
Other stories of the saturated network allow no late run, and about one value of `STORY_DRAWS` in twelve fails one of them for this reason.

**Cost.** None.
