//! A leak through timing takes millions of trials to measure, so this holds the code to what avoids it.

use std::fs;
use std::path::Path;

/// Those of the library's functions that use a secret key, with its RSA that is not constant-time.
const LEAKY: [&str; 3] = ["asymmetric_decrypt", "asymmetric_sign", "create_signature_data"];

fn assert_none_is_called_in(path: &Path) {
    match fs::read_dir(path) {
        Ok(entries) => {
            for entry in entries {
                assert_none_is_called_in(&entry.unwrap().path());
            }
        }
        Err(_) => {
            let source = fs::read_to_string(path).unwrap();
            let called = LEAKY.iter().find(|name| source.contains(&format!("{name}(")));
            assert_eq!(called, None, "in {}", path.display());
        }
    }
}

#[test]
fn the_library_never_decrypts_or_signs_with_the_servers_key() {
    assert_none_is_called_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"));
}
