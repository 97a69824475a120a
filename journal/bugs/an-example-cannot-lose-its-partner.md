# An example cannot lose its partner

**Found by** a rerun of six outside tests, which take the partner out of the emulsion example.

**How it showed.** `baton init` refused the file: its rack has `turn`, "which only a pair of gateways uses". The examples had just been given that key, so an edit that worked in 0.4.0 no longer did.

**Fix.** The refusal is gone, and a gateway with no partner names no turn. It guarded nothing: a device that demands a turn does so whatever the line's file says.

**Test.** `a_gateway_that_is_without_its_partner_names_no_turn`, in place of the refusal's row.
