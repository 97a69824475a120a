# One line's host learned a token that opened every line

**Showed.** A host answered in its copy's place. One `baton status` showed it the engineer's token, which then wrote on another line, even after `baton rotate`.

**Cause.** One secret was good on all lines, and every client showed it to every copy.

**Fix.** A token is also the seed of a signing key, whose public half the copies have. Commands and the console show a signature on the line, the copy and its *realm*, which comes from
the copy's key (`api/src/binding.rs`). So it is good at no other copy, and at none after a rotation. Every answer names the newest realm, so a running client follows a rotation without a refusal.
A keyed hash of the line's name would have been simpler, but a rotation could not have ended it, since nobody keeps the tokens. Prometheus gets a token for each line.
A rotation also notes in `processes.json` when each copy's new certificate begins (`certified_since`), and commands refuse older ones.

A second reading found a way round it. Once the copy that served the console had died, the page took its list of copies from any other, which could name itself as a copy of every line and be shown signatures for those.
The page now keeps the list that its own copy gave it, and asks no other.

**Test.** `no_other_copy_can_have_the_console_sign_for_a_copy_that_it_is_not`, `what_a_command_shows_one_copy_opens_no_other_and_nothing_after_a_rotation`, `the_console_shows_its_token_whole_to_no_copy_but_the_one_that_served_it`, `the_token_that_prometheus_shows_one_line_opens_no_other`,
`commands_refuse_a_copy_that_shows_its_certificate_from_before_a_rotation`.

**Cost.** Tokens have 64 characters, `api-tokens.toml` a `public_key` for each, and `processes.json` a `realm` for each copy. An earlier release refuses a file with such a token. Older tokens go on working, and are
shown whole until they are replaced. A rotation ends the streams of commands and consoles, which then open them again. The console needs a browser with Ed25519. `baton monitor` writes a job and a token for each line,
so run it again after revoking its old token.

This left [tokens that are shown whole](a-whole-token-outlasts-a-rotation.md), and [old certificates at other clients](an-old-certificate-outlasts-a-rotation.md).
