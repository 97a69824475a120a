# The console's takeover test skipped a handover

**Showed.** `the_console_shows_the_takeover_when_the_holder_that_served_it_dies` failed once in a full run: the page still showed b after a minute. Handing over back and forth, 8 of 10 runs met it within a minute.

**Cause.** The test hands the line to b and back to a, and skips a step if copy a says that the line is there already. The page could show b while a, which had yet to hear from the gateways, still named itself. No second handover was ever asked for.

**Fix.** After each step the test also waits until copy a names the new holder. It asserts all that it did before.

**Test.** The same test.

**Cost.** None.
