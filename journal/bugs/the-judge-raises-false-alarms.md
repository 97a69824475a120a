# The simulator's judge raises false alarms

**Showed.** Four of 75,000 new seeds failed though no promise was broken. 271011 and 314996 failed with a `bump` of 30%, and no valve had moved. 414656 failed with one of 1.03%, and 539564 failed G4.
Every change to a protocol draws the 2,000 seeds of CI anew, and had one chance in ten of meeting such a seed.

**Cause.** The judge compared a command with a valve that was out of reach, and would never get it. It allowed a first command one step's movement, though that command also commits the steps of any that were lost before it.
And the audit counted a starting gateway's two leases while its clock stood still.

**Fix.** A takeover or a start is judged by the first command that reaches the valve, against where the valve then stands. A first command may move it 1% and the creep of the earlier steps that it commits, which is 0.5% at most.
The two leases leave out what a gateway's clock lost by running slower than the margin allows.

**Test.** `a_starting_gateways_two_leases_do_not_run_while_its_clock_stands_still`, and the four seeds in `failed-seeds.txt`. They failed before, and passed with no change but the judge's.

**Cost.** None.
