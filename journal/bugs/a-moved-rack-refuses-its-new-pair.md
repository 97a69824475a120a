# A moved rack refuses its new pair

**Found by** an outside test.

**How it showed.** A rack with `turn` was moved to another pair, and refused every command.

**Cause.** Each pair counts its own turns, and each line its own epochs, so the rack had seen a higher number.

**Fix.** The 11 bits above an epoch count laps. A gateway that is refused reads the device's number and goes to its lap, which keeps the order of its own pair's turns. It begins a new lap only once, only if a revision has given it the device, and only if it is still commanded two leases after it read that number. So that is not its successor's. The model `laps` fails without the last rule.

One count of turns for a whole line would not have helped a move between lines. Raising the new line's epoch would let a device's register end an epoch.

**What remains.** If both gateways restart before either has written, or the registers cannot be read, [a person states the lap](a-moved-rack-stays-refused.md). If the pair's own number passes the old one while the first write of a new lap is held up, that write is taken. The model leaves both out.

**Test.** `a_rack_that_has_seen_a_later_turn_elsewhere_obeys_its_new_pair_in_order`.

**Cost.** Such a rack starts 3 s late. In each later life of a gateway, its first command there is refused, which costs a cycle or two.
