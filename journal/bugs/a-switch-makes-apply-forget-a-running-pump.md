# A switch makes apply forget a running pump

**Found by** an outside test.

**How it showed.** A rack refused a removed pump's stop, so `apply` failed. The pair switched, and the same command succeeded while the pump ran on.

**Cause.** The spare forgot the output after `hold_ms`. As the writer it then said that it owed nothing, which passed for "all safe".

**Fix.** [Both partners owe the safe value until one has seen it taken](../decisions/a-pair-owes-a-removed-output.md).

**Test.** `a_partner_shuts_the_valve_that_a_dead_writer_could_not_even_if_it_has_lost_its_list`, and `a_partner_that_was_off_leaves_alone_what_the_writer_has_made_safe`.

**Cost.** Two messages in protocol 15.
