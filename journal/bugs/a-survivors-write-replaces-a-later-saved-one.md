# A survivor's write replaces one that a majority saved later

**Showed.** Survivor C took 90 and died. A and B returned and saved 20, which the valve followed. C returned, and all went to 90.

**Cause.** A survivor's counters began with its token's generation. A majority passed that only once it had elected a holder, and it saves writes before then.
One that hears no gateway never learns of the token at all.

**Fix.** No generation is in a version. A majority's counters go up in steps of 2^20, and a survivor counts in the gap above the newest write that it or its control holds.
A majority has reserved that write's counter, so whatever it saves later is a step higher. Within a gap each token begins 1,024 further on, so that a second survivor outranks the first.
Versions on earlier releases' disks keep their numbers.

**Test.** `a_survivors_write_gives_way_to_one_saved_as_soon_as_the_majority_is_back` and `a_survivors_write_gives_way_to_one_saved_by_a_majority_that_never_heard_of_its_token`.

**Cost.** A saved write that the survivor had missed now beats the survivor's own, with a logged conflict, so G7 has lost that clause and its story was reversed. Both cannot be had: cut A and B off from C and the
gateways, and let them save a write just before C's token, or just after C's write. Without trusted clocks no node can tell which, and the saved write must win in the second.
The same goes for a first survivor that had seen a later write than the second. A survivor refuses writes when its gap is full, which takes at least half a million.
There are 2^40 steps in all: 350 years at a hundred writes a second.
