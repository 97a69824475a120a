# Measuring from outside

*Partly replaced by [the gap, counted again](commands-that-computed-nothing.md): judging a bump without a twin.*

**Figures come from the audited records.** Gaps, lateness, bumps and catch-up times are worked out afterwards from the same logs and
histories that the audit judges. The benchmark asks the nodes nothing about themselves but their state, and polls only a copy that is
not known to be Serving, so that watching adds nothing to the cost of a healthy plant.

**All lines fail at once.** A sample needs 5 s of quiet after its fault, so a thousand in a row would take an hour and a half. Sixty
at a time, with the failed copy restarting inside those 5 s, 1,260 failures took under three minutes.

**A bump has no twin run.** The definition compares a takeover with the same run without it, but sensors are noisy and scans are not in
step from one run to the next. We compare each loop with its own last ten cycles instead, and apply the same formula half a second
earlier to see what it finds in nothing. Over 720 takeovers at gateways after a kill, the worst bump was 0.11% of span and the worst
noise 0.13%. So the method sees nothing below about 0.15%, and there was nothing above.

**Requests are paced by a plain thread.** The runtime's timers round up to a millisecond, and latency counts from when a write was due.
Against a median of 1.4 ms that would have been a large part of the figure.

## A collapse that was not the plant's

On 60 lines, some runs fell apart after a few cases: requests with a 2.5 s timeout took up to 50 s, and 58,543 writes failed. The guesses,
in order:

1. The thread that writes histories. `top -H` showed one thread at 100%, but that row was the sum for the process. In a profile, compression was 3% of the clients' time.
2. Backtraces captured under a lock for each failed request. The run without them was the one that did not finish.
3. Clients that answer a slow copy by reading it whole, and idle connections that piled up to 7,000. Both were real and are fixed. The collapse came back.
4. Routing rules that slow the kernel. It then happened in another case.

Adding up CPU by owner settled it. Compilers that we believed harmless at `nice 15` had 20 of the 32 cores, and the plant had 4 of the 8 that
it needed. With `sched_autogroup_enabled`, niceness counts only among processes started from one terminal, and 500 processes get one share
between them. The probe of the machine's lateness showed 88 ms at worst, because a thread that mostly sleeps is served first. The report now
also gives the machine's idle time, and warns when there is none. The audit was clean in each of these runs that finished.
