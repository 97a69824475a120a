//! Links the program at a fixed address.
//!
//! Otherwise every process relocates a private copy of every table of pointers, and the OPC UA
//! library has over a megabyte of them, which a gateway never uses. The price is that our own code
//! does not move from run to run, as the stack, the heap and the system's libraries still do.

fn main() {
    if std::env::var("CARGO_CFG_TARGET_ENV").is_ok_and(|system| system == "gnu") {
        println!("cargo::rustc-link-arg-bins=-no-pie");
    }
}
