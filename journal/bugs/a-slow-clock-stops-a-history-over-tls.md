# A slow clock stopped a history over TLS

**Showed.** A host came back with its clock 30 days slow. Its history and its OPC UA server stayed down.

**Cause.** An adapter checked its copy's certificate by the wall clock, and certificates are backdated by only 7 days.

**Fix.** The plant's authority dates nothing ahead, so a start in the future shows only that the client's clock is slow. Baton's clients judge the plant's own certificates at the later of now and their start. Longer backdating was rejected: it only moves the edge, and browsers limit a certificate's whole life. A broker's certificate is judged as before.

**Test.** `a_history_whose_clock_is_a_month_slow_reaches_its_copy_over_tls`.

**Cost.** None. A slow clock could already accept a certificate that has expired.
