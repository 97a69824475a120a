# A watch froze a forced sensor's true reading

**Found** by an outside test of the clients.

**Showed.** A sensor was forced, and its true reading went from 20 to 95. A watch's `value` stayed at 20.

**Cause.** What counts as news had the forced value in place of the true one.

**Fix.** It has both.

**Test.** `a_forced_sensors_true_reading_is_news_and_so_is_its_force`.

**Cost.** A watcher keeps 16 bytes more for each point.
