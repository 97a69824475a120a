# A token drove the gateway that it was to leave out

**Found by.** An outside test of the operator's commands.

**Showed.** With the arbiter kept elsewhere, `grant --isolated g1` opened g1's valve and left g2 dark.

**Cause.** A petition has only seats. With no `revision` beside its file, the arbiter took them from the file's order, which a later gateway need not follow. The guide did not list that file.

**Fix.** A request carries the survivor's names for the seats, and the arbiter refuses if its own differ. It does not adopt them, since a request is not signed.

**Test.** `an_arbiter_that_seats_the_nodes_otherwise_than_the_survivor_signs_nothing`.

**Cost.** A request without the names, such as one that 0.2.0 wrote, can leave no gateway out.
