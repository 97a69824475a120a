# One browse path stops the OPC UA server

**Showed.** One request of 3 MB held the adapter's thread for over 5 s, after which it closed every connection.

**Cause.** A path could have any number of steps, and each searched a folder's children one by one.

**Fix.** A path has at most 16 steps, and a child is found by its name. Steps that can fan out among the standard nodes count heavily against the user's share (`opcua/src/weights.rs`).

**Test.** `a_browse_path_that_is_long_or_fans_out_is_refused`.

**Cost.** A request has at most 131 steps that go backwards or name nothing.
