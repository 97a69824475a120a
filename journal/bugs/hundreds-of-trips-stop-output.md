# Hundreds of trips in one cycle stop output

**Showed.** Found while testing the flood of alarms. With 10% loss, one interlock tripped 700 motors, and no command arrived for up to 8 s, so that
none of them stopped. With 400 it took up to 3 s.

**Cause.** A patch of up to 48 KiB that control's own work had caused went as one command.

**Fix.** A trip cannot wait for its turn as an alarm can. So any patch that exceeds the section's ordinary one by six datagrams now goes ahead as a
snapshot, of which only the lost pieces are sent again. Alarms can trip motors before their own snapshot has served, and that second surge once
made a command of over 64 KiB. A patch of over 48 KiB to a snapshot now waits for a new one.

**Test.** `an_interlock_that_trips_hundreds_of_motors_stops_output_for_under_two_seconds`. Its longest gap is 0.3 s.
`hundreds_of_alarms_that_each_trip_a_motor_stop_output_for_under_two_seconds`, `one_write_that_gives_hundreds_of_orders_stops_output_for_under_two_seconds`,
`trips_that_follow_a_surge_of_alarms_before_it_is_confirmed_make_no_command_too_large`.

**Cost.** Over about a hundred trips in one cycle waited for a state's transfer, until [patches were deflated](thousands-of-trips-are-late.md).

**Tried.** To make every second surge wait for a new snapshot lengthened the worst gap with 400 motors from 0.8 to 1.3 s.
