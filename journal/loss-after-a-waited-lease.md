# A spell of loss after a lease is waited out makes output late

**Still open, for a spell that takes all that the wait leaves.**

**Showed.** A holder is lost together with a gateway, so that its lease must be waited out. About 1 in 2,000 such takeovers passed 2 s [on the saturated network](a-state-is-handed-over-one-piece-at-a-time.md),
and 1 in 1,000 on the congested one if the two [only went deaf](a-deaf-holder-with-a-gateway-is-replaced-late.md). A [restarting standby's silence](a-restarting-standby-is-late-under-congestion.md) is the same wait, for a lease that it may have signed.

Ordinary congestion can be enough if the gateways are starting too. In seed 76040323, as it was drawn then, a blackout left one voter, a copy with an empty disk, and a third whose clock was 10% slow.
Its silence took 1.67 s. Only then could the gateways hear a majority and become ready, and an election begin, so output returned after 2.09 s. No fix of that has been tried, and it has no story of its own.

**Cause.** The wait takes up to 1.5 s, and spells of loss have no longest length.

**Fix.** A spell [now costs only its own length](a-spell-of-loss-costs-a-successor-more-than-its-length.md), and a deaf holder's successor is elected before the wait ends. Of 9,000 runs of three hard cases on the saturated network none is late, and the worst takes 1.93 s.
Of 3,000 with a deaf holder 2 are, by up to 0.12 s. There a spell had put off the holder's last renewal, so that the wait ended later.

No design closes the rest. Take two runs. In one the holder and a gateway die. In the other they are only cut off from the rest, and it goes on driving that gateway until the lease ends.
No other node can tell them apart, so in neither may another copy drive before that end. If nothing reaches a gateway from then until the 2 s are over, no command does.
One cannot be sent ahead, to be obeyed later: only that gateway's clock could time it, and [a gateway's clock may be fast](a-fast-gateway-lets-two-copies-drive.md). Stopping is no way out, since output has stopped already.
A shorter `lease_ms` leaves more time, and lets a shorter spell end a healthy holder's lease. A spell on only one link could be bypassed through another node, which was not built: it would take a signature on every command.

**Test.** Three are expected to fail. `a_spell_of_loss_just_after_a_lease_is_waited_out_does_not_make_output_late` has a spell of 350 ms on the saturated network, which still makes 5 of 400 runs late.
`nor_does_a_dead_gateway_on_a_congested_line_that_may_be_provisional` has the congested network's own spells after a restarting standby's silence, and one that is placed there. Neither allows a late run.
`nor_does_a_spell_that_takes_all_that_the_wait_leaves` is the case that no design closes, and
`a_holder_that_is_only_cut_off_with_a_gateway_drives_it_for_as_long_as_a_dead_one_is_waited_for` shows its two runs.

**Cost.** None.
