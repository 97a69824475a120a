# The OPC UA server's RSA takes a time that depends on its secrets

**Showed.** Not measured here. The library uses `rsa` 0.9, whose decryption is unblinded and leaks through its timing (RUSTSEC-2023-0071), and anyone who reaches the port can ask for decryptions.

**Cause.** A dependency of a dependency.

**Fix.** The server's key is now used only through `rsa` 0.10 (`opcua/src/transport/key.rs`), which blinds, and whose authors say that the leak is closed. The library's older copy still makes and parses the key, once, and works with clients' public keys.

**Test.** `the_library_never_decrypts_or_signs_with_the_servers_key` reads the code, and `it_agrees_with_the_librarys_public_half_under_every_policy`. We have not measured the timing of either version.

**Cost.** A second version of `rsa`, and of the crates under it, in `baton-opcua`.
