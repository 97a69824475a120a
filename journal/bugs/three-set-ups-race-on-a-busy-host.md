# Three set-ups race on a busy host

**Showed** at a load of 200 to 300, when the racks that run inside the tests' own process were often silent for seconds. In each case the product did what its guides say.

| Test | Cause | Now |
|---|---|---|
| `a_partner_shuts_the_valve_that_a_dead_writer_could_not_even_if_it_has_lost_its_list` | The writer was to die while it still tried to shut a removed valve. It lived for over 6 s, gave up, and left the valve to a person. Its partner heard that, and said the same | The rack kills the nodes as it refuses the first try. So it does in `a_partner_shuts_a_removed_valve_under_a_survivor` |
| Both of `doubtful_starts` | The start never reached a rack that kept missing its 40 ms. A start does not lie in wait, so the rack had no moment at which to kill the writer. The failed runs did not keep the motor's points, but a rack that is stalled for 2.8 s at the start has it taken back or tripped, 4 times of 4 | The start is given again, but only if the line shows it as taken back or tripped, and the rack has had none |
| `without_a_majority_a_write_fails_and_status_names_the_way_out` | The last copy had stopped leading before the write came, and truly said that nothing was changed. The test wanted "may or may not" | Either is accepted. The majority is then brought back, and "nothing was changed" must prove true |
