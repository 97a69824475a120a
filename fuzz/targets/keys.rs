//! Any text as each kind of key file.
#![no_main]

use baton_wire::{ArbiterKey, NodeKey, PublicKeys};

libfuzzer_sys::fuzz_target!(|text: &str| {
    drop((NodeKey::from_text(text), ArbiterKey::from_text(text)));
    if let Ok(keys) = PublicKeys::from_text(text) {
        assert_eq!(PublicKeys::from_text(&keys.to_text()), Ok(keys));
    }
});
