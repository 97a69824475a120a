# Changes of copies outran the records

**Found by** an outside test, which moved a line from abc to def by three applies in a row, with 24 MB of records and 10% loss.

**It showed** as 34 to 40% of the records gone, with `incomplete: false`.

**Cause.** `baton apply` waited for the history, but not for the records. And a copy forgot that it lacked some as soon as it no longer heard the one that had them.

**Fix.** A copy's status lists those whose records it has, and no running copy goes until one that stays lists it. Waiting only for an end to the fetching would not do: new copies that do not hear the old one are soon level with each other.
A copy whose own archive fails is not waited for, or it could never be replaced. An answer is `incomplete` while any copy of the line is known to have more.

**Test.** `a_copy_goes_only_once_one_that_stays_has_its_records_unless_it_can_give_none`.

**Cost.** If the fetching takes over 20 s, `apply` stops with that reason, and must be run again.
