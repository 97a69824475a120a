# `baton check` accepts a line that can never be published

**Showed.** With 110,000 points of 41 characters each, the Sparkplug adapter said "length limit exceeded" for ever.

**Cause.** It names every point in one request, and a copy takes 4 MiB at most.

**Fix.** A file with `[mqtt]` is refused if its names do not fit, and the message says by how much.

**Test.** `a_line_is_refused_a_broker_if_its_names_do_not_fit_in_the_publishers_request`.

**Cost.** Such a line ran without its publisher, and must now be edited.
