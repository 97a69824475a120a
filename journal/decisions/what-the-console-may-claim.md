# What the console may claim

**Choice: the console parses text itself, follows each write until its fate is known, and shows all receipts in one bar that cannot scroll away. No control ever moves into another's place.**

## The problem

A trial in Chromium, typing and clicking as an operator does, found fourteen faults. The eleven stories that we had all passed, because they *filled* a box with a finished number and clicked
an element by its name. A person types key by key and clicks a place on the screen. The faults had four causes.

| Cause | How it showed |
|---|---|
| `<input type="number">` drops a comma before any script sees it | `7,5` opened a valve to 75%, and said "Saved". Its own range check also stopped the form, so the last "Saved" stayed on view after `101` |
| A receipt told what the *copy* had answered, once | "Saved" for a start that control took back a cycle later. "Not saved" for ever after a survivor's write had been saved. "Outcome unknown" for a 503 that said nothing had changed |
| Things moved between two clicks | A second click acknowledged the next alarm in 4 tries of 9. Down on the list of lengths shelved an alarm. An armed start was armed on every line |
| Silence was taken for health | A frozen copy's values looked live for 2.5 s, under the words "Live from copy b" |

## Options

**Commas.** Refusing every comma is the simplest rule, and is what a command line does. But a German keypad has no point, so every entry would fail once. We take a comma as the decimal mark unless
it could group thousands: one to three digits that do not begin with 0, the mark, and just three more. `1.250` is refused in the same way only where the browser's language groups with points,
since the console itself shows `1.250` for a gain. We did not let the span decide between two readings: a guess that is usually right is the worst kind here.

**Where a receipt goes.** Beside its control, it was below the screen's edge at 1280x800 as soon as the outage banner appeared, which is just when it matters. Scrolling it into view moves the
buttons. One bar outside the scrolling part does neither, and outlives a change of page. It must then name the line, the point and the value, which it should have done anyway.

**Whether a start was carried out.** The copy could hold its answer until control has judged the order, but a write would then wait for the holder, and that belongs with an ordered log. For now the page reads
the point back every 200 ms. A later version with another value means that it was taken back or replaced. The page cannot tell which, and says so, unless the motor's faceplate gives a trip or an obstacle.
A survivor's write has no version, so it is read back only at that survivor.

**Rows that move.** Ignoring a second click for some time fails for any slower click (the trial had 180 and 600 ms; the test adds 1,200). Holding the order for as long as the pointer is over the list would hide
a new high alarm at the end for as long as a mouse lies there. So rows keep their places for 5 s after the pointer last moved. The same fault had two more forms, which we found only by asking what else
moves: "Unshelve" appeared where "Shelve" had been, and the top bar wrapped onto a second row at 1280 pixels when the alarm count grew. Each control now has a slot of its own, and the bar does not wrap.
A held Enter key also confirmed its own start, by repeating.

**Staleness within a second.** A stream spoke once a second, so nothing under about 2 s could be told from quiet. Polling the overview faster would cost every copy a status for each console. A stream
now speaks every 400 ms, which costs an idle watcher 1.5 more events a second, and the page gives it up after 850 ms and turns to another copy.

## Tests

`crates/baton/tests/console/operating.py` has eleven stories, and all fail on 0.1.0. Those that type fail there for a shallow reason, since the box had another role; the trial showed the faults themselves.
The story of silence moves the page's clock by hand, so that it asserts the second and not the machine's speed.

Playwright can drive a stock Firefox in principle, but 1.65 always sends `emulation.setMediaFeaturesOverride`, which Firefox 153 ESR lacks. So that story uses Mozilla's `marionette_driver`.
