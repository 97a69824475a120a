# Reading the product as a newcomer

The product's eight crates were built side by side, each against its own tests. So somebody who had
written none of it read every source file once, following one reading to its valve and one setpoint to
"saved". The question was whether each path leads one way, and whether anything is said twice.

Both paths were short. The trouble lay beside them, and **most of the bugs were where one thing was
worked out in two places, or where state had to outlive a restart.**

## Bugs

| Bug | How it was seen | Mended by |
|---|---|---|
| An actuator with `safe = "hold"` and `actions = true` kept its **dose** through a gateway's crash or a failure of its log, until a holder next commanded it. With no holder, that was for ever | The safe state was computed in `line` and again in the drive thread. Laid side by side, one ended running actions and the other did not. No test or simulation had an actuator that both holds and doses | One list, `Line::safe_state`, in which such an actuator goes to rest (`972c094`) |
| After a failed log, the gateway's next life did not know that a Modbus device was out of reach, and would have called a dose `done` | The drive thread kept the inputs for the next life. What else would that life need? A loss was told only once | A loss is told at every scan (`05d217e`) |
| With most ceilings lost and the points whole, `status` said to start or reconnect copies that had all answered | Known. The list was of copies that do not *vote*, and the words were about copies that do not *answer* | It names only the silent ones, and if there are none it advises a reseed (`379ee99`) |
| Naming a new log file would panic with the wall clock before 1970 | The wall clock was read in six places, and five guarded against that | One function. There is no test, since Linux refuses to set such a time (`eaf0b3f`) |

Two checks were missing as well. The OPC UA flood swallows its attacks' errors, and never asserted that a mangled
request had left: in one run 197 did with a token, and 159 without. And the advice to a starting copy behind a one-way
cut now has a test, though only of the words and not with a real cut.

The dose could also have been mended in the configuration, by reading `"hold"` as `rest` for such an
actuator. That is one line, but `safe` also says where a *device's watchdog* puts the actuator. A
watchdog that held a dose and dropped the rest would then have gone unnoticed, and motors would have
started again unasked.

## What was reshaped

- **The daemon had twenty modules in one heap, and cycles among them.** `copy` started `http` and
  `doors`, which called back into it; `node` knew of `doors` for the sake of a panic hook, and `disk` of
  `node` for a retry. Two moves broke most of them: what puts a process together went to the top (`run`),
  and what only wraps the kernel to the bottom (`os`). A test now holds the layers (`b2d89d5`, `cc37811`).
- **Half of `copy` only reports.** That is `copy/report` now, and what is left is the two threads and the service.
- **A gateway's inputs were kept twice,** because the I/O tells only of changes and a `Gateway` does not
  outlive a failed log. One `Inputs` now outlives it. Having the I/O tell everything again to each life
  would have been as short, but would also send every sensor to every copy whenever a full disk flapped.
- **Said twice:** the set of copies (once in each plane), the syncing of a directory (five times), and the
  test of whether a token has worked (one race, mended twice in the same function).
- **Dead:** the replica noted every changed point for watchers, through a callback in the innermost loop of
  the streams. Watchers have always sampled instead. Its test kept it looking alive.
- **By hand:** the names and lists of nine enums' variants, which `strum` now derives. Three of the lists
  had to be kept in the variants' order, and nothing checked that.
- **One name for two things:** `Link`, `Scan`, `changes.rs`, and a `term` beside `terms`.
- **Long:** a term's step had grown, fix by fix, to five jobs in one function. It is the heart of renewal, so the split
  needed more than passing tests. The simulator counts how often each rare path is reached, and over 3,000 seeds every count
  was the same before and after. That is a cheap check for any change that should change nothing.

## What was left, and why

- **`Replica` and `Elector` are each one struct, with a file for each duty.** Every duty can reach every
  field. Giving each its own state and passing the rest would say more, but the duties really do call one
  another (a heartbeat can end a round, which restarts proposals, ballots and the catch-up). It would be a
  rewrite of the code that the simulator has searched longest, for no change in what it does.
- **`Service` holds the point thread's state behind a mutex that only that thread takes.** It looks like
  sharing and is not: the HTTP library wants its state to be `Send`.
- **The last step to `serving` is in the daemon,** and the simulator has a simpler rule of its own. It belongs
  in `line`, where both would run it. That changes what every recorded seed replays, so it should be done by itself.
- **`points::FileDisk` does I/O in a crate that otherwise has none.** The store's tests and the comparison with
  redb use it, and neither should need the daemon.
- **CORS, the notifications to systemd and the rate limit are by hand.** Each is under a hundred lines, and the last two
  have a need of their own: never to block the point thread, and to go into debt.
- A search for repeated runs of six lines found, in these crates, only lists of fields, arguments and routes.
  **It found none of the repetitions above,** which were alike in meaning and not in text.
