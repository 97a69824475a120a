# Tests that failed on a crowded host

**Found by** two runs of the commands' tests at a load of 70 to 170 on 32 cores, beside compilers. The first passed 752 and was stopped. The second passed 836 of 838.

| Test | Cause | Fix |
|---|---|---|
| `a_point_that_returns_to_the_value_which_a_lagging_copy_first_gave_is_shown` | The test's. A watch took over a second to open, and rightly showed its value as stale meanwhile | It judges the good values, in their order |
| `a_gateway_that_starts_on_an_old_file_writes_nothing_by_its_map` | Not shown. The heater was shut once, and rose from there. That is right if the restart outlasted the hold, which is likely at that load | **None.** It passed 6 of 6 on a quiet host |

Two of `opc_ua_shares` also failed once at such a load, and were not traced: `a_brief_write_is_made_while_its_client_is_slow_to_take_answers`, and the one of forty viewers.
