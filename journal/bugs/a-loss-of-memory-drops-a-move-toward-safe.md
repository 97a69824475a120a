# A loss of memory drops a move toward safe

**Left over from** [a restart that dropped a move](a-restart-drops-a-saved-move.md). It is fixed, in `control/src/pid_loop/by_hand.rs`.

**Showed.** A valve was shut by hand just as the holder and its gateway both died. The write was saved, and the valve stayed open. `SYS-MOVE` was raised, but not if the device was out of reach at the first step.

**Cause.** After an approximate start, control could not tell a move that was dropped from last week's, after which tracking or a program had opened the valve. And it judged the move only in its first step.

**Fix.**

1. A client's `.MAN` is no longer left standing once anything else has taken the output over 1% further from its safe state. Control then writes the output to `.MAN`, once, with no alarm.
2. So a `.MAN` that is still a client's, and is nearer to safe than the valve is found, has not been carried out. It is made.
3. That is judged when the device is first read, however late. A later order, a force or tracking ends the wait.

| Option | Verdict |
|---|---|
| Make any such move, with no first rule | An old 0 would shut a valve that tracking has opened since |
| Have control write `.MAN` again once a move is delivered | It tells the two apart exactly, but doubles the writes of each move, and changes the version that a client's `if` names |
| Go by the last command in the gateway's log | A pair's last writer may be the one that stays dead |
| **Withdraw a move that has been overtaken** | One write, and only when something else opens the valve |

**Two kinds of loop were missed,** as an outside test showed at once: one in automatic whose sensor has failed, and the outer loop of a cascade. Their moves are now judged too, the first once its sensor has been bad for 2 s.
They raise the alarm and move nothing, since the first rule does not hold for them.

**What it costs.** If that write is lost with the memory, or somebody opens the valve on the spot while control is down, the valve goes back toward safe, to where `.MAN` shows it.

**Tests.** In `control/tests/line/undelivered_moves.rs`: `a_move_that_is_saved_as_control_loses_its_memory_is_made_toward_safe_or_else_taken_back`, and the one after it.
