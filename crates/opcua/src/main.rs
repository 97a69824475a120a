//! The program `baton-opcua`.

use std::process::ExitCode;

use baton_adapter::Program;
use baton_api::AdapterKind;

fn main() -> ExitCode {
    // Each write that waits has a connection to the copy.
    baton_os::reserve_files(2_048);
    let about = "Serves the points of one copy of Baton over OPC UA";
    Program { kind: AdapterKind::Opcua, about, memory_mib: baton_opcua::MEMORY_MIB }
        .run(baton_opcua::serve)
}
