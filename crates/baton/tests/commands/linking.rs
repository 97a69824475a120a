//! How the programs are linked.

use std::fs::File;
use std::io::Read;
use std::path::Path;

/// The type of an ELF file that can be loaded at any address, and where its header has that.
const POSITION_INDEPENDENT: u16 = 3;
const TYPE_AT: usize = 16;

#[test]
fn every_program_can_be_placed_at_random() {
    for name in ["baton", "baton-opcua", "baton-sparkplug"] {
        let path = Path::new(env!("CARGO_BIN_EXE_baton")).with_file_name(name);
        let mut header = [0; TYPE_AT + 2];
        let read = File::open(path).and_then(|mut file| file.read_exact(&mut header));
        read.unwrap_or_else(|error| panic!("{name}: {error}; `cargo build` makes it"));
        let kind = u16::from_ne_bytes([header[TYPE_AT], header[TYPE_AT + 1]]);
        assert_eq!(kind, POSITION_INDEPENDENT, "{name}");
    }
}
