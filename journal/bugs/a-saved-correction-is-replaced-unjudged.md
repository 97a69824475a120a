# A saved correction was replaced before control had judged it

**Found** by an outside test of the clients.

**Showed.** A held batch got two corrections while its gateway was down, and each command said that its order was saved. Only the second was made. The first had no verdict, and the valve opened to 80% where 20 was set.

**Cause.** A unit has one bookmark for its corrections, and a copy replaced it without a look at what it held.

**Fix.** A correction is refused while another for the same hold awaits its verdict. Had the first been made, the second would be refused anyway, since its author has not seen that.

**Test.** `a_correction_that_control_has_yet_to_judge_is_not_replaced_by_another`.

**Cost.** A slip cannot be taken back while the gateway is down. It is corrected afterwards, before the resume.
