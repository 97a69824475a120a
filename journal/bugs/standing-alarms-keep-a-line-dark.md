# Thousands of standing alarms keep a restarted line dark

**Showed.** With 8,000 alarms active behind one gateway, the holder and the gateway were restarted together. No command was computed for over 20 s. Each new holder was replaced while it computed its first step.

**Cause.** A step kept the settings that had been written since the last one in a list. At a first step that is every setting ever written, three for each alarm, and each alarm searched it several times. With 16,000 alarms the step took 3 s.

**Fix.** They are kept by position. That also ends a search of all offers by each motor and loop that gets an order. Output was then back after 2.1 s with 8,000 alarms and 2.8 s with 15,990, of which 1.5 s is any gateway's start. With 3,900 motors or loops it took 2.1 s.

**Test.** `a_start_with_as_many_standing_alarms_as_a_file_may_have_costs_only_a_few_ordinary_steps`. It compares processor time, which load does not change.

**Cost.** None. The other lists that a step searches have at most 4,000 short entries, one for each actuator.
