# A token for a plant's only line opened the next line too

**Found by.** An outside test of the runbooks on several machines.

**Showed.** A token that was made with `--line north` moved south's valve.

**Cause.** A new line got whatever tokens all the others had.

**Fix.** A list names the tokens that were made for its line alone. That is a comment, since copies of 0.2.0 refuse unknown keys.

**Test.** `a_later_line_takes_only_the_tokens_that_were_made_for_the_whole_plant`.

**Cost.** A token that 0.2.0 made so has no such mark, and must be made again.
