# A paused copy obeys a handover after its deadline

**Found by** a developer, as a remainder of [another fix](an-order-undoes-a-later-one.md).

**It shows** if the copy that is to take the line is paused. The handover fails, and that copy takes the line when it wakes, unless the holder has changed meanwhile.

**Cause.** The deadline stops the invitations at their sender. One that waits in a socket has none. By reading, so it is with a switch's request to a paused gateway.

**Fix.** A copy answers an ordered invitation with a stamp of its own, and obeys only one that quotes that stamp and says how long after it the order lapses. So no clocks are compared. A holder that is stopping invites as before, since nobody is told that such a handover failed.

**Cost.** One more round trip for an ordered handover, during which the holder drives on.

**What remains.** A copy that is paused between taking the invitation and being elected can still finish late. The switch's request was not changed.

**Test.** `a_handover_that_has_waited_in_a_paused_copys_socket_is_not_made_after_its_deadline`.
