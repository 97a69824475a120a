# A stolen key lifts counters and log positions for good

**Showed.** By reading. After one lie with a node's key, and a rotation, a survivor's writes no longer outranked earlier ones, and no old image of a disk was ever noticed again.

**Cause.** A survivor's place in the order came from its token's generation, which a lifted counter was above. Log positions were believed up to a fixed limit, so once a thief had named that limit, every honest position was beyond it.

**Fix.** [A survivor counts from the newest write that it holds](a-survivors-write-replaces-a-later-saved-one.md), however high that is. Positions have a limit that rises with time, as epochs have.

**Test.** `a_survivor_counts_from_what_it_holds_whatever_is_reserved_until_the_gap_is_full` and `after_the_highest_position_that_is_believed_a_log_is_still_followed`.

**Cost.** None on an honest line. After such a theft, an image from the eight minutes after a disk is replaced can go unnoticed. A thief can leave a full gap, so that a survivor takes no write until a majority has saved one.
