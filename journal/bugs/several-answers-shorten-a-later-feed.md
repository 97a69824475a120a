# Several answers shorten a later feed

**Found by** the generated test of feeds, in one story of over 20,000.

**How it shows.** A phase gives three feeds in turn, the first two timed by their flows. It goes through two blackouts that lose a survivor's work, and a silent rack, and gets four true answers. The third feed is then short, and the record does not say so.

**Cause.** The second feed had forgone 0.2 s of an answer, since the third might have had that. It was then given again. The third later counted the same 0.2 s as its own, since a settled feed made no claim to what it had forgone.

**Fix.** It makes one. The third feed forgoes that time too, and is long by at most as much.

**Test.** `the_last_of_three_feeds_is_whole_after_several_answers`, in `crates/control/tests/line/owners/feeds.rs`. 10,000 fresh stories then passed.
