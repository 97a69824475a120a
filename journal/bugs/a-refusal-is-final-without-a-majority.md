# A refusal was final without a majority

**Fixed.** Test: `crates/baton/tests/commands/unsaved_refusals.rs`.

**How it showed.** A copy with no majority gave 409, 412 or 422, which promise that the repeat is refused too. It kept the key on its own disk. While it was away, another copy could take the repeat.

**Fix.** A refusal that no majority has saved is a 503 that gives the same reason, and says that nothing has changed. That holds at a survivor, and at a copy that is catching up. No disk keeps such a key any more.

**The wrong guess** was that this would cost people their clear errors during an outage. Baton's own clients read the words, do not repeat the request, and show the reason as before.

**Cost.** Another client repeats a bad request until a majority is back.
