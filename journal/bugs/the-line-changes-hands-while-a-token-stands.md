# The line changes hands again and again while a token stands

**Showed.** In a random seed, and then in a story, a majority of five copies returned after a token, and could not reach one of its gateways. There were seven elections, and output took 2.3 s.

**Cause.** Two fixes met. The other gateway [waits until one copy's leases span 1.5 s](a-fast-gateway-lets-two-copies-drive.md), and it complained meanwhile.
And a holder that is not obeyed [gives way to the next copy](a-standby-that-cannot-drive-is-elected-for-ever.md), whose leases began that wait afresh.

**Fix.** A command that is refused only because the token stands ends the complaints, as one that is obeyed does.

**Test.** `a_gateway_that_waits_out_its_co_signature_does_not_have_the_holder_replaced`.

**Cost.** None.
