# A reading that had been seconds on its way read `good`

**Showed.** A gateway's datagrams to the copies took 3 s. Its sensors read `good`, 30 ms old.

**Cause.** A page of measured or computed values was dated by its arrival.

**Fix.** A receipt carries its copy's clock, and each page says how early it can have left by that clock. Whatever the round trip took beyond 400 ms counts toward the page's age. That much is allowed because receipts and pages may each lie unread for a cycle.

**Test.** `readings_that_spend_seconds_on_their_way_are_not_good`.

**Cost.** A few bytes in each receipt and page. Readings are also `stale` if only the receipts are slow, since a copy cannot tell which way the time went.
