# A cooling step got a skipped step's full steam

**Found by** an outside test.

**Showed.** A heat-up in manual at 100% was skipped. The next step asked for 40 °C, and the kettle went from 68 to 96.

**Cause.** The steam was only masked. Its last stage kept the output for the resume, and nothing took the loop out of manual.

**Fix.** The last stage keeps no output of what is withheld, and a mode at rest is the file's. See [a request ends with its step](../decisions/a-request-ends-with-its-step.md).

**Test.** `the_next_step_finds_the_loop_of_a_skipped_one_in_its_files_mode_and_shut`.

**Cost.** None.
