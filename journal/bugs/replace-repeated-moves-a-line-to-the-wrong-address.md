# A repeated `replace` moved a line to the wrong address

**Found by** an outside test.

**How it showed.** A machine was replaced by its `host`, and one line finished a round before another. The next `baton replace` stopped that line's new nodes, and moved them to the following address.

**Cause.** A `host` may have several addresses, whose successors count up. They were read from the lines' files each time, where a finished line's new address looked like one more old one.

**Fix.** The moves are noted in the plant's directory while some files have changed and others have not. They cannot be worked out again: files with .2 and .5 may have had one address or two. Without the note, that state is refused.

**Test.** `a_machine_that_two_lines_name_differently_is_drained_and_replaced_on_both`. Earlier tests named a machine only by its address.

**Cost.** A replacement by `host` is finished from the directory that began it, or else by address.
