//! The program `baton-sparkplug`.

use std::process::ExitCode;

use baton_adapter::Program;
use baton_api::AdapterKind;

fn main() -> ExitCode {
    let about = "Publishes a line's points to an MQTT broker while one copy of Baton drives it";
    Program { kind: AdapterKind::Sparkplug, about, memory_mib: 200 }.run(baton_sparkplug::serve)
}
