# Equipment has declared owners

Code: `crates/control/src/last_stage.rs`, `batch/equipment.rs`, `batch/called.rs` and `carry/orphans.rs`; `crates/model/src/config/programs/owns.rs`.
It replaces what [every output has an owner](every-output-has-an-owner.md) and [rest travels down a chain](rest-travels-down-a-chain.md) said of phases.

## The problem

A hold could open a dump valve, and an abort could leave a feed open. Thirteen open bugs had one of three causes, each a guess:

| Control guessed | From | Which failed for |
|---|---|---|
| who owns an actuator | the flow of data from a phase's assignments | a limit, which looks like a request; a program in between; another gateway |
| what rest is | the initial value of the point that the valve follows | a point that two valves follow in opposite senses |
| what a hold means | a second run of the logic, as if it were running | one timer that ends two outputs; a trip in half of an abort |

Every fix told a request from a result by its form, or gave a point two values, and several were undone for what they broke. We knew that patching had ended when the tests of two bugs asked for opposite results from files of one shape.

## Options

| Option | Result |
|---|---|
| More rules for the guess | No rule can tell a feed's target from a dump's limit: they are one point |
| Each follower takes the safer of two values | Tried before. It shuts a feed and its return together |
| Keep the old engine for old files | It would undo the deletion, and keep every bug |
| **The file says who owns what,** as batch systems' equipment modules do | Chosen. A prototype removed 2,030 lines, added 755, and passed 3,000 generated stories |
| The same, and every phase must say so | The prototype's rule. Most phases have one reading, so they own what they assign directly, and need no edit |

## What each rule gains by itself

| Rule | Ends |
|---|---|
| An owned actuator is safe unless an owner works, and `Scan::drive` obeys that whoever calls it | a program's valve that outlives an abort; a complete step's valve; a blind loop after a hold |
| A hold changes no value. Requests go back just before the next acquisition | both dumps that a hold opened; the erased verdict; the zero that a program read |
| A phase works or is paused as a whole | the shared timer |
| Logic for a hold or an end is a phase of its own | the trip that cut an abort's dose short |
| Nothing owned is behind another gateway | both far valves, and the far dose. The echoes between sections went with them |
| A revision rests what loses its last owner | the orphaned cascade |

## What the prototype had wrong

- It applied the last stage after every block, by a search of all blocks. That is quadratic. The bar now sits in `drive`, and is decided before the blocks and after each batch.
- It froze an owned actuator whose safe state is to hold. A person's stop would not have stopped such a motor. Those now have no last stage.
- An idle motor keeps its command, so a low-level interlock tripped the stirrer of an empty kettle, and the next batch found it locked out. An idle motor now takes no trip.
- A second abort was never written, since the copy took `aborting` for the order's receipt. A stuck end now shows as `held`.
- A phase that faulted could keep an abort from ever ending. The second abort's escape now covers every suspension.
- Its stage told the sweep that every owned motor was kept, so a program's fault no longer stopped one. The revision's carry now sets that word, once.
- A resume kept a pump that a person had started in the hold. The stop that an acquisition gives is now the phase's standing order.

## Choices

**Programs own followers, and each is needed.** Were a program one owner among others, it would keep a phase's valve open through an abort, merely by running. So a follower reads its programs' fault codes, which also works across gateways.
Programs keep the sweep for motors and loops, which no bug had touched.

**Between steps only motors and loops run on, and for 2 s.** A follower that its phase forgot to shut would overfeed in the gap, and under a token the gap has no end. Nothing passes to an `on` phase in that way: a feed pump must stop at an abort, though the flush will use it.

**A shared actuator has no word that names its owner.** A unit has it while one of its steps that owns it is active, or that step's end is unsaved. So a blackout recalls the owner with the batch, and never two. Waiting units are served in the order of their blocks, and not first come.

**`check` finds `Held` by compiling once more without it,** and the three missing states from the compiler's own refusal. The compiler knows nothing of batches.

## What remains

A file can still be wrong: a feed in `leaves`, or a dose with `clock = []`. `baton check` prints what each actuator does, and that is all the guard there is.
A left valve that goes by a phase's output sees that output's initial value whenever the step starts. `check` makes the engineer state that value, and cannot judge it.
