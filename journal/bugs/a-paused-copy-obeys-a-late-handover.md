# A paused copy obeys a handover after its deadline

**Found by** a developer, as a remainder of [another fix](an-order-undoes-a-later-one.md).

**It shows** if the copy that is to take the line is paused. The handover fails, and that copy takes the line when it wakes, unless the holder has changed meanwhile.

**Cause.** The deadline stops the invitations at their sender. One that waits in a socket has none. By reading, so it is with a switch's request to a paused gateway.

**Not fixed.** No attempt was made. The invitation would have to bear a time that its receiver can judge, which is a change of the lease's protocol.

**Test.** `a_handover_that_has_waited_in_a_paused_copys_socket_is_not_made_after_its_deadline`, which is expected to fail.
