# The console's plant page froze when a line stopped answering

**Showed.** In a plant of up to 150 lines, drawing the page threw an error whenever one line had no answer. So the page went on showing what it had drawn last, with that line as driven.

**Cause.** A tile asked whether its line's devices were simulated, without asking first whether there was an answer. The only story with silent lines had 600, whose smaller tiles do not ask.

**Fix.** It asks only if there is an answer.

**Test.** `the_plants_page_shows_that_a_line_has_stopped_answering`.

**Cost.** None.
