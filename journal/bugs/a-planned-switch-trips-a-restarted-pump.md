# A planned switch trips a restarted pump

**Partly open. Found by** an outside test, in about one switch of 85. Once [a real writer reported its starts](a-held-valve-that-fails-open-restarts-unasked.md), it was one in 15.

**How it showed.** A rack showed writes 0.5 s late, and three pumps were started and stopped every second or so. A switch came just after a start, and the new writer stopped that pump.

**Cause.** The holder waits for a start to show, but for no longer than 1.3 s after the last command that counted as written. None counts while any stop has yet to show. So stops that followed each other used the wait up before the start was made.

**Fix.** The wait, and a rack's time without food, count from the last command that was obeyed.

**A wrong guess.** From one run's times we took it that a partner's stop had passed for a prompt answer to the new writer's own. That was mended, and the bug showed in 8 runs of 8. Printing the holder's verdicts showed the cause in one.

**What remains.** A start that is saved while the switch waits is still refused with a trip, about once in 25 such switches. The pump does not run. By reading: the spare has seen the pump's earlier run and its stop, so its link takes the first command for a restart (`take_over`), and does not ask the holder.
That rule guards a start which the partner made unacknowledged. The holder could lift it where no command with that start went to the partner.

**Tests.** The finder's script is in `checks/open`, and `outputs.rs`, `a_start_is_waited_for_though_earlier_stops_have_kept_every_command_from_counting_as_written`.

**Cost.** None beyond the wait that the guide gives.
