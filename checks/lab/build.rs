//! Compiles the preloaded library, so that the binary can carry it however it was built or installed.

use std::env;
use std::path::Path;
use std::process::Command;

fn main() {
    let variable = |name| env::var_os(name).expect("cargo sets it");
    println!("cargo::rerun-if-changed=../preload/src");
    let mut rustc = Command::new(variable("RUSTC"));
    rustc.args(["../preload/src/lib.rs", "--edition=2024", "--crate-type=cdylib"]);
    rustc.args(["-O", "-Clto", "-Cpanic=abort", "-Cstrip=symbols", "-Ctarget-feature=-crt-static"]);
    rustc.arg("--target").arg(variable("TARGET"));
    if let Some(linker) = env::var_os("RUSTC_LINKER") {
        rustc.arg(format!("-Clinker={}", linker.display()));
    }
    rustc.arg("-o").arg(Path::new(&variable("OUT_DIR")).join("preload.so"));
    assert!(rustc.status().is_ok_and(|status| status.success()), "failed: {rustc:?}");
}
