# A spell of loss costs a successor more than its length

**Showed.** After a lease had been waited out on the saturated network, a spell of 350 ms on the successor's link made 58 takeovers of 400 late.

**Cause.** Each step rested on the one before. Once the first was too old, the gateway refused all the later ones, and the successor began again only when a scan proved that. That was one more round trip.

**Fix.** Until the gateway has committed one, each of a successor's steps begins from the state that it inherited, so whichever arrives first is obeyed. 5 of those 400 are now late, by 36 ms at most.
[What is left](loss-after-a-waited-lease.md) is the spell itself.

**Test.** `a_spell_of_loss_on_a_successors_first_commands_costs_only_its_own_length`.

**Cost.** On a network whose round trip is over a cycle, the outputs are held for that round trip after a successor's first command.
A gateway that restarts within that time makes an approximate start, since nobody knows which step it committed. At first it was given the last, which a story of dense faults caught:
see `a_gateway_that_restarts_on_a_successors_first_command_is_not_given_a_state_that_forgets_it`.
