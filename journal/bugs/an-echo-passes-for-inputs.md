# An adapter's echo passes for inputs

**Found by** an outside test.

**How it showed.** Six of 24 open switches read closed and `good`, through a two-wire adapter that hears itself.

**Cause.** A request for 17 to 24 bits from 768 to 1023 is also a valid answer to itself.

**Fix.** That read is made in two parts, so such an adapter gives `bad`, as at any other address. See [Whose answer it is](../decisions/whose-answer-it-is.md).

**Test.** `an_adapters_echo_is_not_taken_for_bits`.

**Cost.** One more request for such a block.
