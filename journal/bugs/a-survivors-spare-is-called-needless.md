# A survivor's spare is called needless

**Found by** an outside test.

**Showed.** Under a token, the status said that the loss of the spare's machine would stop nothing. It stopped the line.

**Cause.** Only the holder counted as needed, but every gateway that a token covers signs its leases.

**Fix.** Their machines stop the line too.

**Test.** `a_survivor_needs_the_machine_of_every_gateway_that_its_token_covers`.

**Cost.** None was found.
