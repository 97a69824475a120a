# Hundreds of trips in one cycle stop output

**Showed.** Found while testing the flood of alarms. With 10% loss, one interlock tripped 700 motors, and no command arrived for up to 8 s, so that
none of them stopped. With 400 it took up to 3 s.

**Cause.** A patch of up to 48 KiB that control's own work had caused went as one command.

**Fix.** A trip cannot wait for its turn as an alarm can. So any patch that exceeds the section's ordinary one by six datagrams now goes ahead as a
snapshot, of which only the lost pieces are sent again.

**Test.** `so_does_an_interlock_that_trips_hundreds_of_motors`. Its longest gap is 0.3 s.

**Cost.** Over about a hundred trips in one cycle wait for a state's transfer, a few round trips, even on a sound network.
