# An expression unmakes a halt

**Found by** an outside test of [the attempt to count an expression's value as a halt](an-expressions-interlock-waits-for-a-majority.md).

**How it showed.** A write set a pump's plain interlock, and the pump ran on, in two stories that had been sound:

- No write could be saved, and the value cleared another motor's expression.
- A majority served. A copy was down, and so was the gateway of another motor, whose expression the value did not set. The write got 503.

**Cause.** The expression had become a condition that a value can lift. Such a value is no halt, and its write needs witnesses.

**Fix.** The attempt is undone, since a stop that used to work matters more than one that never did.

**Test.** Both files are now refused, since [the file defines a stop](../decisions/the-file-defines-a-stop.md): `interlocks_that_disagree_or_have_a_point_in_an_expression_are_refused_with_the_edit`.
