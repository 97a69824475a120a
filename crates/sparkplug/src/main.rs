//! The program `baton-sparkplug`.

use std::process::ExitCode;

use baton_api::DoorKind;
use baton_door::Program;

fn main() -> ExitCode {
    let about = "Publishes a line's points to an MQTT broker while one copy of Baton drives it";
    Program { kind: DoorKind::Sparkplug, about, memory_mib: 200 }.run(baton_sparkplug::serve)
}
