# A token leaves out a gateway that nobody has isolated

**Showed.** Found by reading. An arbiter whose copy of `line.toml` is from before a gateway was added signed a token without that gateway, and gave no warning. A majority could have driven there beside the survivor.

**Cause.** It kept only the stamps of the gateways that it knew.

**Fix.** It refuses a request that names any other, and asks for the present file.

**Test.** `an_arbiter_that_has_not_heard_of_a_new_gateway_does_not_leave_it_out`.

**Cost.** None.
