# Journal

One entry for each key decision.

