//! Gives libFuzzer's cases to [`baton_fuzz::programs::run`].
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| baton_fuzz::programs::run(bytes));
