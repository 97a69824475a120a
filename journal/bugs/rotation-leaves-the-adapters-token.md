# An old disk's adapter token read recipes after a rotation

**Showed.** A host was replaced and the keys rotated. The `adapter.json` on its old disk still read the line's recipes at every copy.

**Cause.** A rotation replaced keys and certificates, but not the adapters' tokens, which are in the shares too.

**Fix.** It ends by giving each adapter a new token, and has every copy confirm that the old ones are gone. The copies of a line take turns.

**Test.** `a_rotation_ends_the_adapters_tokens_and_they_take_up_new_ones`.

**Cost.** Each adapter starts afresh once, which ends its clients' sessions. A rotation with adapters takes about 3 s longer for each copy of a line.
