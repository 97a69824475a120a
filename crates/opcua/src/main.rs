//! The program `baton-opcua`.

use std::process::ExitCode;

use baton_api::DoorKind;
use baton_door::Program;

fn main() -> ExitCode {
    let about = "Serves the points of one copy of Baton over OPC UA";
    Program { kind: DoorKind::Opcua, about, memory_mib: 800 }.run(baton_opcua::serve)
}
