# A gateway that has missed a renewal is taken for lost, and the line moves

**Showed.** When standbys began to ping, the losses were drawn anew, and seed 94 of `a_deaf_gateway_on_a_bad_network_does_not_move_the_line` failed. One gateway's lease ran out under loss, and a standby took the line a third of a second later.

**Cause.** One link counts as lost after 700 ms of complaints. But a gateway also complains when its lease runs low, while its commands still come, and that time was counted.

**Fix.** One link is lost only once its gateway has also gone that long without a command.

**Test.** That story, which is unchanged.

**Cost.** None where the link has really failed, since its commands then stop before its complaints begin.
