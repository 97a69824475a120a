# A copy says `serving` before it shows what it has fetched

**Showed.** Under a storm of writes, a restarted copy's first `serving` read lacked a write that was saved 40 ms before. A survivor whose disk hung said `serving` as the majority returned.

**Cause.** Its last look ended when the log had every saved write in memory. Readers get a value only once the copy's own disk has it.

**Fix.** The look ends when what it brought is shown. **Test.** `a_survivor_whose_disk_hangs_as_the_majority_returns_answers_at_once_and_says_why`.
