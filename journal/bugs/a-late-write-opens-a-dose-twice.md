# A late write opens a dose's valve twice, and the dose is done

**Showed.** In the simulator a dose's opening write was held up for 2 s. The gateway gave it up, found the valve shut, and wrote it again. The dose ran and was `done`, and then the first write opened the valve again.

**Cause.** A write that the read-back did not show was taken for lost, though it may only have been late.

**Fix.** The link reports such a write as a *stray*. A dose whose opening is one ends at once, as `device_lost`, and the gateway goes on writing "shut" in every cycle. If the read-back shows that the opening has landed, the dose goes on.
A device with no heartbeat and nothing else to write has an open dose written again, and no reading can show that such a write has landed. If one fails, the dose runs its time and is `cut`.

**Test.** `a_dose_opens_its_valve_once_at_most_and_is_done_only_if_its_opening_was_seen_to_land`, `a_dose_whose_opening_goes_unanswered_is_cut_and_not_opened_by_a_second_write`,
`a_failed_write_is_a_stray_unless_the_read_back_shows_that_it_has_made_its_move`, `a_dose_runs_its_time_but_is_not_done_while_a_write_that_kept_it_open_may_yet_land`.

**Cost.** The loss of that one request now costs the dose, and the client must ask for another.

**Still open,** as `a-late-write-moves-machinery-again`. The stray itself moves the valve or the motor when it lands, until the next write: a cycle, or for a motor as long as no command comes, up to `hold_ms`.
Whatever the gateway's own host still has is dropped already: a timeout or a death resets the connection, and the kernel gives a write up after the timeout if the process is frozen (`Connection::open`). So this is a write that a bridge, the network or the device holds.
Take two runs in which a write is unanswered and the device is found unmoved: in one it is lost, and in the other it lands in a minute.
The gateway sees the same in both (`until_it_lands_its_device_stands_just_as_if_it_had_been_lost`), and Modbus has no request that voids another. Waiting or refusing changes nothing that has left, so only never to write would close it. A motor's start is still repeated, since its stray would land all the same.
