# A lost page of sensors is sent again late

**Showed.** Two stories of a burst of every sensor, followed by 1% loss, failed with three of twelve `STORY_DRAWS`. With ten times the usual budget, 2 of 48 seeds took over a second to converge. With the usual one, 1 of 48 took over 7 s.

**Cause.** [Pages leave out what is on its way](a-line-never-leaves-its-own-queue.md) while a copy keeps up, and a copy seemed to keep up whenever its stalest block had moved, though its receipt showed a hole.
And two losses within a second, which 1% brings often among twelve streams, halved a stream's rate for up to a second.

**Fix.** A copy keeps up only if its blocks are within a tick of each other. The rate is halved by two losses within half a second, and for 0.4 s less.

**Test.** `a_block_that_a_receipt_shows_to_lag_is_sent_again_at_the_next_turn`, `a_stream_is_halved_for_two_losses_within_half_a_second_and_not_for_two_within_a_second`, and those stories, which are unchanged. The worst of the 48 seeds are now 0.85 s and 6.7 s.

**Cost.** Displays yield a little less to loss. The story that holds their traffic at 10% loss within a quarter of the healthy one still passes.
