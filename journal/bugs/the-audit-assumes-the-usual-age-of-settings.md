# The audit assumed the usual age of settings

**Found by** an independent reading.

**How it showed.** It excused missing output after 27 s without a majority on the point plane, whatever the line's `max_settings_age_ms`. With a longer one it excused too much, and with a shorter one it accused a sound line.

**Cause.** The time was a constant.

**Fix.** A run's record names the line's setting, as it stood when the run began. One that names none has the default.

**Test.** `the_lines_own_setting_says_how_long_an_outage_must_be`.

**Cost.** None.
