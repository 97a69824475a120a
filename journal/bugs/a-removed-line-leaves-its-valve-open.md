# A line was removed with its valve open

**Found by.** An outside test of changes to a running plant.

**Showed.** `hold_ms` had been raised from another directory. `line remove` succeeded with the valve at 70%.

**Cause.** It slept for the `hold_ms` of its own file. A silent rack or a dead gateway would have gone unnoticed too.

**Fix.** With the copies gone, a gateway has nobody to tell. So it [marks its disk](../decisions/a-change-counts-on-the-nodes-word.md) while its devices have the safe state, and the command waits for that mark.

**Test.** `a_line_is_removed_only_once_its_valve_is_shut_whatever_the_directory_says_of_its_hold` and `a_line_whose_gateway_died_with_its_valve_open_is_removed_only_on_a_persons_word`.

**Cost.** A line with real devices that was stopped all at once needs `--isolated`. Gateways on other machines are still stopped by a person, and pairs still rest on the watchdogs.
