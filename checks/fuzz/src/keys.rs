//! Any text as each kind of key file, and as the file of bearer tokens.

use baton_files::tokens::ApiTokens;
use baton_wire::{ArbiterKey, NodeKey, PublicKeys};

/// Runs one case.
pub fn run(bytes: &[u8]) {
    let text = &*String::from_utf8_lossy(bytes);
    drop((NodeKey::from_text(text), ArbiterKey::from_text(text)));
    if let Ok(tokens) = ApiTokens::from_text(text) {
        assert_eq!(ApiTokens::from_text(&tokens.to_text()), Ok(tokens));
    }
    if let Ok(keys) = PublicKeys::from_text(text) {
        assert_eq!(PublicKeys::from_text(&keys.to_text()), Ok(keys));
    }
}
