# A line from another directory is not asked

**Found by** reading the code.

**How it showed.** One engineer added a line on machines of its own. Another, with an older directory, gave its rack to a second line.

**Cause.** A command found lines in its directory and in the copies' shares, and neither had the new one.

**Fix.** `line add` names it in every line's list of tokens, which is signed, travels by itself and cannot be replaced by an older one. A revision would also have reached the copies, but would end edits of `line.toml` on every line that never had one.

**Test.** `a_directory_that_lacks_a_line_gives_no_line_a_device`, whose hosts now keep their old shares.

**Cost.** `line add` and `line remove` make one more request of each copy.
