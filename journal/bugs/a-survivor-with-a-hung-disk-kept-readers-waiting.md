# A survivor with a hung disk kept every reader waiting

**Showed.** The majority returned with a write that the survivor had missed, and the survivor's disk hung. From then on each read and each `status` there waited for up to 2 s, so the copy seemed silent and its disk went unnamed.

**Cause.** After a token a copy takes a last look at a majority, and readers wait for it. The look ends only once the disk has what it brought, so one followed another for ever.

**Fix.** A copy that already answers takes no look while its disk fails or hangs. It says `provisional`, and names its disk.

**Test.** `a_survivor_whose_disk_hangs_as_the_majority_returns_answers_at_once_and_says_why`.

**Cost.** If every sync takes over a second, such a copy may say `provisional` for as long as writes keep coming.
