//! Gives libFuzzer's cases to [`baton_fuzz::opc_ua_services::run`].
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| baton_fuzz::opc_ua_services::run(bytes));
