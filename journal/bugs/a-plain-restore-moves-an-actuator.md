# A plain restore moves an actuator

**Showed.** `baton restore`, without `--with-modes`, opened a valve from 0 to 100%. The valve `follows` a written point.

**Cause.** The command knew what can start machinery only by the ends of names, and the catalog did not say what follows a point.

**Fix.** The catalog gives an actuator's `follows`. A plain restore leaves such a point out, and names it if it differs.
At first only a warning did, and the report could say "Nothing differs". Now the report counts them, and with `--json` lists them in `left_out`.

**Test.** `a_plain_restore_moves_no_actuator_that_follows_a_point`.

**Cost.** One more field in the catalog. Those points come back only with `--with-modes`.
