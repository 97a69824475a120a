//! Gives libFuzzer's cases to [`baton_fuzz::opc_ua_channel::run`].
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| baton_fuzz::opc_ua_channel::run(bytes));
