# A saved stop is never obeyed, when its writer dies and a disk is bad

**Showed.** The holder's disk was full. The other two copies saved a stop, and its writer died just after it had answered. 40 s later the pump still ran. No later stop could be saved either.

**Cause.** Only the writer knew that the stop was saved. Another copy finishes such a write by having a majority sync it again, and too few sound disks were left.
A *new* holder uses whatever is pending, since any of it may have been answered as saved. One that stayed in office never did.

**Fix.** Control now also gets a client's write whose write-back has gone on for a second, among copies that are in touch, with its writer gone (`Held::is_stalled`).
On sound disks it would have been in use by then. Readers see it only once it is saved again.
No model needs the rule: to the point plane it only means that a copy no longer lets go of a write, which none ever must.

**Test.** `control_takes_a_saved_write_that_its_writer_could_not_announce_and_nobody_can_save_again`, which fails without it.

**Cost.** Such a stop takes 1 to 2 s. A write that had got no answer, or a 503 that its writer died before withdrawing, now takes effect then too, and not when the disks recover.
