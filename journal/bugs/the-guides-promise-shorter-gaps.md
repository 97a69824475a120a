# The guides promise shorter gaps than were seen

**Showed.** They said that a takeover on a healthy network takes under 0.2 s. Of 160 on 20 idle lines the median was 165 ms, but the 99th percentile 226, and the worst, a pulled cable, 288.
The table of promises also gave 2 s after a blackout, though copies that all restart first vote only then.

**Cause.** The table left out the wait of a majority that is all restarting. The slow takeovers were not traced.

**Fix.** None in the code: only the words changed. They now say "usually under 0.2 s", with 0.3 s as the worst seen, and 2.5 s after a blackout. G4's 2 s is unchanged.

**Test.** None.

**Cost.** None.
