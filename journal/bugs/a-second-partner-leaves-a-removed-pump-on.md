# A second partner leaves a removed pump on

**Found by** an outside test.

**How it showed.** A rack had an address on each network. A revision removed a running pump while the second partner wrote, and the pump ran on for good.

**Cause.** The safe value went to the first partner's address, on a connection of its own. Nor did such a write name its turn, so a rack with `turn` would have refused a new writer's.

**Fix.** A removed output takes the same route as a command, and names its turn first.

**Test.** `a_second_partner_names_its_turn_to_a_removed_rack_at_its_own_address`.

**Cost.** Two optional fields in the gateway's list of outputs.
