# An exported description becomes a formula

**Found by** an outside test.

**How it showed.** `Feed pump;=A1+K2`, and ` =A1+K3`, were exported bare.

**Cause.** The export quoted only for commas, and looked only at the first character.

**Fix.** A row with a semicolon or a tab has its texts quoted, and the guard looks past spaces. Quoting every row would have changed each line of sheets that users keep.

**Test.** `no_part_of_an_exported_text_is_a_formula`.

**Cost.** None.
