# A slow clock misdates records

**Found by** a developer, while fixing [the same for a fast clock](a-past-clock-error-hides-the-latest-records.md).

**It shows** as a write that `baton records --since 1h` leaves out, if the copy that took it had a clock five hours slow. It is listed under that time.

**Cause.** A record has the time of its own copy's clock, and never changes.

**At first it stayed open.** To list records by their numbers would misplace those that are rightly saved late, as a survivor's are. To have copies compare their clocks, as histories do, was not built.

**Test.** `the_write_of_a_slow_clock_is_among_the_latest_records`.

**Ended** when [records came to be made where things happen](../decisions/records-are-made-where-things-happen.md). Copies compare their clocks, and date by the middle one. The test is `the_write_of_a_slow_clock_is_among_the_latest_records`.
