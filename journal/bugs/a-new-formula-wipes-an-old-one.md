# A new formula wiped an old one, and a typed correction was dropped

**Found by** an outside test of the console.

**Showed.** *New formula*, under a name that was in use, said "Saved" and dropped that formula's other amounts. Its next batch got 500 kg of monomer for 550.
And an amount that had been typed for a held batch, or in a formula, went back without a word after any other correction, or another engineer's save.

**Cause.** The form always sent `replace`, with nothing to say what its author had seen. And both forms were drawn anew for each version.

**Fix.** A request can have `if_version`, with 0 for a new name, and the console always gives it. The editor keeps the formula as it was opened, and says if someone has changed it since.
A held batch's boxes keep what is typed until it is given, and show the batch's own amount beside any that differs.

**Fixed beside it.** The first click on *Save* also armed that formula's *Remove*, which then took one click.

**Test.** `the_console_replaces_no_formula_that_it_has_not_shown_and_drops_nothing_that_is_typed`.

**Cost.** None.
