# A pump in automatic restarts by itself

**Showed.** A pump in automatic ran again when its rack came back from a power cut, and after a trip that was lost with the state.

**Cause.** Only a motor with the command to run tripped when it was found off.

**Fix.** So does one in automatic. An approximate start trips it if `.ON`, which control now saves, says that it ran, or if its first good reading
calls for it to run.

**Test.** `a_pump_in_automatic_that_is_found_off_trips`, `a_pump_whose_start_and_trip_were_never_saved_trips_at_its_first_reading`.
`a_pump_keeps_its_sump_between_the_thresholds_through_takeovers` used to lose the state every second. It now keeps it, and allows no trip. Its twin
loses it, and requires that trip in just that case.

**Cost.** One more written point for each automatic motor, saved at each switch. An idle pump whose level reaches its threshold while the state is
lost needs a reset.

[An idle pump's unsaved trip](an-idle-pumps-trip-is-lost.md) was closed later.
