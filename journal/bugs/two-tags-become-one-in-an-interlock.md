# Two tags become one in an interlock

**Found by** an outside test.

**How it showed.** `dP > DP` and `pH > PH` never tripped. Two outside tests found this apart.

**Cause.** Names in Structured Text ignore case, and tags do not.

**Fix.** In an expression on its own, a name is a tag, with its case. A refusal would have been as safe, but such pairs of tags are allowed everywhere else.

**Test.** `tags_that_differ_only_in_case_are_two_inputs`.

**Cost.** An expression that spells one tag in two ways is now refused.
