# A request ends with its step

## The problem

Three things remembered what equipment should do: the loans, the watch on the batch's motors, and the last stage's output of a loop in manual. A skip masked the equipment and cleared none of them. Each came back in an outside test, as a pump or as full steam.

## The decision

Only the loans restore a command, a mode or a setpoint, and they are lines of the record.

| Event | The loans |
|---|---|
| A hold | Get what its phases can change, and the motors that the batch wants running. The watch is then cleared |
| A skip or a repeat of a half-done step | Get rest, for all that the step can move |
| A phase by hand | Get all that it can move, and stand until a resume that has no such phase |
| A resume | Are given back, for the vessels that the batch has |

A loop's output stays with its last stage, since it changes in every cycle. That keeps none for what is withheld, and does not follow a phase that only borrows.

## Options that were passed over

| Option | Why not |
|---|---|
| Give the batch back what it had before the skipped step | A cooling step that is skipped would bring back 90 °C |
| Rest only what the step has asked | Its orders are saved once a second, so a blackout can lose the one that started a pump. The cost is that a skip can stop the stirrer |
| Rest, and delete the mask | A loop at rest controls to its file's setpoint, which may open the steam. The mask is one bit |
| Give every loop its file's mode | A loop that the file has in manual, and that a person has put in automatic for good, would never control again. It is left alone unless a phase assigns to its mode |
| Have a repeated step borrow | The batch runs on after it, with no resume at which to give back. Its setpoints still stay |

## Wrong guesses

- **A loan for shared equipment.** Another unit may have the header by the resume, whose pump would then be stopped. Shared equipment has none: its next step puts it back.
- **A mode can simply be written.** That would release a latched loop, which only an operator may.
