//! The program `baton-opcua`.

use std::process::ExitCode;

use baton_adapter::Program;
use baton_api::AdapterKind;

fn main() -> ExitCode {
    let about = "Serves the points of one copy of Baton over OPC UA";
    Program { kind: AdapterKind::Opcua, about, memory_mib: baton_opcua::MEMORY_MIB }
        .run(baton_opcua::serve)
}
