# One flipped bit spread a false record

**Found by** an outside test. A bit flipped in a digit of `records.log`. In a value, that copy showed the wrong one. In a time, every copy fetched it as a second record.

**Cause.** Any line that was valid JSON was believed.

**Fix.** Each line ends with a checksum, and one that fails it is fetched again. It is a field of the object, so release 0.2.0 and other readers of JSON pass over it.

**Test.** `a_flipped_bit_is_neither_shown_nor_passed_on`.

**Cost.** 19 bytes a record. Lines that 0.2.0 wrote have no checksum, and are believed as before.
