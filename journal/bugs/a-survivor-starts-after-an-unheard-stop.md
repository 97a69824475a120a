# A survivor starts a motor after an unheard stop

**Found by** a developer.

**How it showed.** A start was saved, and no gateway got it. A hidden majority then saved a stop. The survivor started the motor. That took a token before the safe state or a motor whose safe state is to hold, within the order's deadline.

**Cause.** A survivor took the orders in its log as timely, though that log may lack what followed.

**Fix.** It takes back every order that its log had when the token began.

**Test.** `a_survivor_carries_out_no_start_from_before_its_token_since_a_stop_may_have_followed`, a story in `undone_halts.rs`.

**Cost.** An order of the last seconds before a token must be given again.
