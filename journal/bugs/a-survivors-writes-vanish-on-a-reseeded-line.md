# On a line that was once reseeded, a survivor's writes vanish

**Showed.** The outside check broke P10. Well after a reseed, a copy with a corrupt disk was made a survivor, and took writes. When the majority returned they were gone, and no conflict was logged.

**Cause.** [A copy that has missed a reseed drops its values](a-write-that-a-reseed-gave-up-comes-back.md), and one whose disk is lost seems to have missed it. It dropped its writes as a survivor with the rest, though they came later.

**Fix.** It keeps those that it took under a later token than the reseed's. A write's place in its gap says so, also after a restart.

**Test.** `a_later_survivor_keeps_its_writes_although_its_disk_knew_nothing_of_the_reseed`. `a_given_up_write_does_not_come_back_with_an_earlier_survivor` holds the other side.

**Cost.** Each token has a thousand places, and tokens from the 512th on share theirs. An earlier survivor that overran them, and then missed a reseed, keeps its last unsaved writes too. They still give way to whatever was saved since.
