# The OPC UA server's RSA takes a time that depends on its secrets

**Showed.** The library uses `rsa` 0.9, whose decryption is unblinded and leaks through its timing (RUSTSEC-2023-0071), and anyone who reaches the port can ask for decryptions.

**Cause.** A dependency of a dependency.

**Fix.** The server's key is now used only through `rsa` 0.10 (`opcua/src/transport/key.rs`), which blinds, and whose authors say that the leak is closed. The library's older copy still makes and parses the key, once, and works with clients' public keys.

**Test.** `the_library_never_decrypts_or_signs_with_the_servers_key` reads the code, and `it_agrees_with_the_librarys_public_half_under_every_policy`.
We also timed 3,000 pairs of decryptions by hand, of a random block and of the number 1, in processor time. The library's took 42 µs longer over the random one, give or take 3. Ours differed by 2, give or take 2. That shows the gross leak gone, and cannot rule out one of nanoseconds.

**Cost.** A second version of `rsa`, and of the crates under it, in `baton-opcua`.
