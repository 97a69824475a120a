# A program's writes erased a survivor's records

**Found by** an outside test.

**How it showed.** Under a token a person wrote once, and a program 33,500 times. Her write was saved with no record.

**Cause.** All slips shared one room, and the oldest went. No release had that.

**Fix.** Keys, people's records and programs' records each have their own room.

**Test.** `no_number_of_a_programs_writes_pushes_out_the_record_of_a_persons`.

**Cost.** A survivor may hold twice as many slips.
