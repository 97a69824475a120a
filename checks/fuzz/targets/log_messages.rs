//! Gives libFuzzer's cases to [`baton_fuzz::log_messages::run`].
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| baton_fuzz::log_messages::run(bytes));
