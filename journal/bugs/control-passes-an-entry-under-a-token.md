# Control passes a saved write under a token

**Showed.** In 1 storm of 10,000 (seed 10004511, at 6f50ebed) a valve kept its old setpoint though a newer one was saved, until a majority drove again. Only the lease plane had failed, so the survivor's log still followed a leader.

**Cause.** The log commits an entry as it reads the message, but control is told at the next poll. A tick between the two told control that the survivor's log went that far. A step then moved its state past the entry, and a survivor corrects no state.

**Fix.** Before a survivor says how far its log goes, what the log has applied so far is carried out. A whole poll would do too, but may forward a request whose client has hung up.

**Test.** `control_has_a_saved_write_before_it_hears_that_the_survivors_log_goes_that_far`.
