//! The program by itself. The tests of `crates/baton` run it in a plant, and this has Cargo build it for them.

use std::process::Command;

#[test]
fn without_its_credentials_it_says_how_to_get_them() {
    let program = std::env::var_os("CARGO_BIN_EXE_baton-opcua").unwrap();
    let output = Command::new(program).arg("nowhere").output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("`baton adapters`"), "{output:?}");
}
