# A restored directory undid a rotation

**Found by** an outside test.

**Showed.** After `baton rotate --after-theft`, one `baton token add` from last night's directory copied its shares to the hosts. Every node went back to its stolen key, and the stolen token wrote again.

**Cause.** The commands asked the copies only for their tokens, and took a refusal for silence. A node took whatever keys its files had, and dropped its list of tokens with the key that had signed it.

**Fix.** A command [asks the line first](../decisions/the-line-is-the-truth.md), and is refused if the line has later keys or takes none of its tokens. A node ignores earlier keys than its own, and notes on its disk how far it has come. A routine rotation signs the list again: it had left the copies with no list to hold an old share against.

**Test.** `a_directory_from_before_a_rotation_changes_no_credentials_and_no_nodes`, `a_share_from_before_a_rotation_brings_back_neither_keys_nor_tokens`. The walk of changes from old directories missed it, since it never rotates.

**Cost.** A node whose share is older than its keys does not start until it has the right one.
