# A stop in chunks got 429

**Found by** an outside test. A token that was over its rate sent a stop of 30 bytes in chunked encoding, and the pump ran on.

**Cause.** A body with no stated length counted as the largest, and only small ones are searched for a stop.

**Fix.** On a stop's routes, up to 16 KiB of such a body is read before any limit is judged. Only exempting it from the rate would have left it waiting behind its token's large requests.

**Test.** `a_write_in_chunks_is_judged_as_one_with_a_length`.

**Cost.** Those bytes are copied once more.
