# A paused history misdated a feed, and a hung disk went unreported

**Found by** an outside tester, by reading.

**It showed** in no run.

**Cause.** A feed was dated when it was taken in, however long ago it had been asked for. And only a save that ended could report trouble.

**Fix.** A feed that was asked for over 2 s ago is dropped, and its second is mended from the others. A save that takes 15 s is reported as a disk that does not answer.

**Test.** None: the pause must fall within a few microseconds.
