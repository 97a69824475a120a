# A gateway that keeps crashing, and loses its log each time, never stops its pumps

**Showed.** With lives of 1 s and an empty log directory at each start, as in a container, a pump ran on for 12 s without a command.

**Cause.** Only the log told a life [how much of the hold was used up](crash-loop-feeds-the-watchdog.md).

**Fix.** A life notes its start in a file `uncommanded`, unless an earlier one's is there, and empties it at its first command. The file lies in the data directory and
beside the fence's second copy. It counts only if the log shows no command, so an old one cannot stop a gateway that has its log.

**Test.** `a_crashing_gateway_that_finds_its_log_gone_at_each_start_reaches_the_safe_state`, `a_note_in_either_place_lasts_until_a_command`.

**Cost.** Two small files, never synced. A gateway that keeps no file at all between its lives cannot know of them. Only the log says how long a life waited after its last command, so without it that wait comes on top of the hold.

**Tried.** Not built: going safe whenever the log is missing. One restart on a new log disk would trip every motor.
