# A long row across gateways expires

**Found by** a review of the design. It had been listed as a limit.

**How it showed.** Of 60 motors that each read the one before behind another gateway, the last were taken back when all were started at once.

**Cause.** Each crossing takes a cycle or two, and `baton check` allowed for only one.

**Fix.** A file is refused if its longest row cannot meet `action_deadline_ms`, with the value that it needs. A revision that is already saved still runs. To begin the deadline anew at each crossing was rejected, since an order would then be carried out later than promised. So was reading a step before its gateway has obeyed it.

**Test.** `the_last_start_of_a_long_row_across_gateways_must_be_able_to_meet_its_deadline`, and a story in which all 60 start under the least deadline that is accepted.

**Cost.** With the default timing, a file with over 30 such crossings between two gateways needs a longer deadline, or over 25 among four.
