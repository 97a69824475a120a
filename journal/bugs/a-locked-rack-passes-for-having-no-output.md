# A locked rack passes for having no such output

**Found by** reading the code.

**How it showed.** A rack refused reads and writes with "illegal address". Removing its open valve succeeded.

**Cause.** That answer was taken for a mistyped address, whose correction must not need `--isolated`.

**Fix.** It counts so only for an address that the device has never shown, in any life that the gateway's disk knows.

**Test.** `a_rack_that_refuses_reads_too_lacks_an_output_only_if_it_never_showed_it`.

**Cost.** None.
