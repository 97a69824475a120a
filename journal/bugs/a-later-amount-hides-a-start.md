# A later amount hid a start's own

**Fixed.** Tests: `no_later_write_hides_a_start_or_its_amount` in `crates/control/tests/line/amounts.rs`, and the story `batches/hidden_amounts.rs`.

**How it showed.** A start over OPC UA got `Good` and was taken back, if its amount was written again while the holder stalled, or 32 more times before its next step. A stalled holder also lost a start that was followed by a zero.

**Cause.** A snapshot has only each point's last write, and so has the queue to a thread that has stalled. Control [knew that it could not tell](a-next-amount-swallows-a-start.md) the amount.

**Fix.** The entry of a start names its amounts, and the log keeps the last write of each as it stands then (`log/src/state/operands.rs`). It keeps the start too, and treats an answer to a question in the same way. Control's note of gaps is gone.

| Other design | Why not |
|---|---|
| The start writes its amounts again | The log may still have the amount of a start that has failed, which control has put back. So the write must keep its own date |
| The adapter sends every start as a batch's order | It mends one door. `baton set` and MQTT write the same point |

**What is left.** A revision makes the log forget, since the numbers may mean something else. Of over 32 starts of one recipe between two steps, control has the last 32, and takes none with an amount from before those. Both are starts that control does not carry out, and its point says so.

**Cost.** About 60 bytes for each amount of each start, until another comes a minute later.
