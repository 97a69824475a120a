# Two batches could wait for each other over a header

**Showed.** By reading. A's transfer has the header, and its logic waits for a step beside it. That step waits for a tank, which B has. B waits for the header.

**Cause.** [The banker's rule](../decisions/a-recipe-spans-units.md#no-deadlock) counts vessels only. It assumes that a step with shared equipment ends by itself.

| Option | |
|---|---|
| Hold a batch when such a circle is seen | The same circle stands harmlessly whenever the transfer will end by itself, and control cannot tell. A sound batch would be held |
| Have the transfer take the tank too, unasked | It is what the engineer can write as `needs`, and a recall would have to know what was taken for whom |
| Follow the data from the later step to the transfer | It misses a wait that goes through the process, as for a level |
| **Refuse the recipe** | Chosen |

**Fix.** `baton check` refuses a step that has shared equipment and reads anything, if a step that can run beside it may have to wait for a unit that the first does not have, or for other shared equipment. It names both remedies: `needs`, or `after`.

**Test.** `a_step_that_keeps_a_header_may_wait_for_no_step_that_another_batch_can_keep_waiting`.

**Cost.** It also refuses such a step that reads only its own scale. No example needed an edit.
