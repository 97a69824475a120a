//! Gives libFuzzer's cases to [`baton_fuzz::messages::on_the_lease_plane`].
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| baton_fuzz::messages::on_the_lease_plane(bytes));
