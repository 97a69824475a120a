# Tests that failed on a crowded host

**Found by** two runs of the commands' tests at a load of 70 to 170 on 32 cores, beside compilers. The first passed 752 and was stopped. The second passed 836 of 838.

| Test | Cause | Fix |
|---|---|---|
| `a_point_that_returns_to_the_value_which_a_lagging_copy_first_gave_is_shown` | The test's. A watch took over a second to open, and rightly showed its value as stale meanwhile | It judges the good values, in their order |
| `a_gateway_that_starts_on_an_old_file_writes_nothing_by_its_map` | Not shown. The heater was shut once, and rose from there. That is right if the restart outlasted the hold, which is likely at that load | **None.** It passed 6 of 6 on a quiet host |

Two of `opc_ua_shares` also failed once at such a load, and were not traced: `a_brief_write_is_made_while_its_client_is_slow_to_take_answers`, and the one of forty viewers.

## A device that stayed silent

In a third run, `a_bad_sensor_a_tripped_motor_and_a_lost_device_raise_alarms_on_a_line_whose_file_has_none` failed, alone of 840. It freezes a pymodbus device for a few seconds, just after a takeover. For the minute after the thaw, its single gateway still called it silent, and logged nothing more.

**It is not traced, and may be the product's.** Single gateways had just been given the timer that resets a connection. The device may also have died, since its output was not kept. It did not recur in 262 runs, 100 of them beside bursts of 120 busy loops.
A failing test now prints whether each of its other programs still ran, and their last words.
