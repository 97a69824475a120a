# A survivor's stop was saved without the rest of its write

**Fixed.** Test: `a_dead_survivors_stop_is_listed_and_is_saved_only_with_the_rest_of_its_write`.

**How it showed.** A survivor took a stop and a setpoint in one write, and was lost as the majority returned. Every copy then showed the stop as saved, beside the old setpoint, with no alarm. G7 had an exception for it.

**Cause.** The next holder reports what its sections use, and the log saved every stop among that.

**Fix.** A stop that was taken under a token is saved only from its survivor's table. From a holder it is listed, as that survivor's settings are. Control goes on using it, and `SYS-OVERRIDE` stands until the survivor is back or a client writes the point. G7 has lost its exception.

**Not built:** to save a stop that was its write's only point. That needs a bit in every state, report and table, and spares one `baton overrides --keep` after the loss of a survivor.

**In the model,** the change let logic's late start be saved over such a stop. The log has always refused a reply that knew nothing of a saved stop, and the model lacked that rule. It has it now.
