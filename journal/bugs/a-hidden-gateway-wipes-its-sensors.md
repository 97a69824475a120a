# A hidden gateway wipes its sensors

**Showed.** On a paired line (seed 13447 with `Pairs`, at 6f50ebed) a sensor that had had a version read as `bad`, with none, after its gateway restarted.

**Cause.** A copy's receipt was meant for the gateway's last life. The new life showed nothing by itself, yet answered with a page. It had read no sensor yet, and its era happened to be the highest, so its empty page replaced their values.

**Fix.** A gateway that does not show its sensors answers no receipt.

**Test.** `a_hidden_gateway_answers_no_receipt_with_a_page`.
