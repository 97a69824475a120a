# A drain missed a line that had another name for the machine

**Found by** an outside test.

**How it showed.** Two lines gave one address different `host`s. `baton drain` said that the machine might go down, and the second line then had no output.

**Cause.** Nodes were joined by their address only if one of them named no `host`.

**Fix.** `machines::nodes_on` joins by address and by name until it finds no more. An address to which one line gives two names joins nothing, since a trial on one computer stands in for several machines in that way.

**Test.** `a_machine_has_its_nodes_whatever_their_lines_call_it`, and `a_machine_that_two_lines_name_differently_is_drained_and_replaced_on_both`.

**Cost.** None.
