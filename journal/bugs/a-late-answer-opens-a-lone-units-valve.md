# A late answer opens a lone unit's valve

**Found by** an outside test.

**How it showed.** The only unit behind a bridge answered 50 ms late, and its shut valve was written to 80%.

**Cause.** [The list of overdue answers](../decisions/whose-answer-it-is.md) was kept only where a bridge was evident. The same mistake was in three more places.
Reads that go together (`reads_at_once`) neither entered the list nor looked at it. On TCP the list began empty, though a bridge may owe an answer to the last process.
And a pair's new writer knew nothing of the miss for which its partner had just been replaced.

**Fix.** Every device has the list. It begins with one entry that fits anything, and gets another at each call of a paired gateway. Reads go together only while nothing overdue could pass for any of them.

The list had been kept from plain racks because a marker was a made-up read, which a rack may refuse or ignore. A marker is now the shortest of the device's own reads that has another shape, and is made up only if there is none.

**What failed.** The spare's probe at first took a marker too. Its value is never used, so it now needs none.

**Test.** The three in `crates/devices/tests/field/late_answers.rs`, which each failed first.

**Cost.** One short read more at a start, at each call of a spare, and after some misses. A device whose reads all look alike, and which ignores any other, starts eight timeouts late.

**What no gateway can see.** A bridge with two clients may give one's late answer to the other, at any time. The second has then had only prompt answers, with the right ids.
