# A large subscription goes bad

**Found by** an outside test.

**How it showed.** One token subscribed to 52,000 points with tags of 81 characters. Its earlier item on a setpoint then showed `BadInvalidArgument`, and no new value.

**Cause.** The watch named all its points in one request, which passed the copy's 4 MiB. Sparkplug and `baton watch` did the same.

**Fix.** The client that all three share splits such a watch, and joins its events.

**What failed.** Asking for all parts before reading any. The first holds its token's memory at the copy until its first event has been read, and uses up the rate for a while.

**Test.** `more_names_than_one_request_takes_are_each_watched_once`.

**Cost.** A write to points in two parts shows in two events.
