//! The Modbus devices of a generated line: one rack for each gateway or pair, with all its sensors and actuators.

use baton_model::{Actuator, GatewayId, Line, PointId};

/// Each value takes one register, as on an analogue card. Its span takes this much of it, so that
/// a round number stays one.
const FULL_SCALE: u16 = 50_000;
/// Above the outputs of any gateway.
const HEARTBEAT: u16 = 1_000;
/// Where a pair names its turn, so that the rack refuses a replaced writer.
const TURN: u16 = 1_010;
/// Enough for the whole poll of a usual gateway.
const READS_AT_ONCE: u8 = 100;

/// What a line's file says of one rack. `address` is in TOML.
pub fn table(line: &Line, gateway: GatewayId, address: &str, port: u16, is_paired: bool) -> String {
    let config = line.behind(gateway);
    let mut sensors: Vec<_> = config.sensors.clone().map(PointId).collect();
    // What control reads takes few requests, and no running motor splits the write of the loops' outputs.
    sensors.sort_by_key(|sensor| config.inputs.binary_search(sensor).is_err());
    let mut actuators: Vec<&Actuator> = line.actuators_of(gateway).iter().collect();
    actuators
        .sort_by_key(|it| (it.rest == 100.0 || it.safe.is_none() && it.rest == 0.0, it.actions));

    let sensors: Vec<_> = sensors.into_iter().map(|id| line.catalog.point(id).name).collect();
    let actuators: Vec<_> = actuators.into_iter().map(|it| it.name.as_str()).collect();
    let (inputs, outputs) = (channels(&sensors, "input"), channels(&actuators, "holding"));
    let (name, watchdog) = (&config.name, line.timing.hold.as_millis());
    let turn = if is_paired { format!("turn = {TURN}\n") } else { String::new() };
    format!(
        "\n[[modbus]]\nname = \"{name}-rack\"\ngateway = \"{name}\"\nsimulate = true\n\
         address = {address}\nport = {port}\nheartbeat = {HEARTBEAT}\n{turn}watchdog_ms = {watchdog}\n\
         reads_at_once = {READS_AT_ONCE}\ninputs = [\n{inputs}]\noutputs = [\n{outputs}]\n"
    )
}

/// Gives tags addresses in order. Neighbours are written as families, as a person would write
/// them: a file that listed each one would add the cost of reading it to every node's memory.
fn channels(tags: &[&str], table: &str) -> String {
    let (mut text, mut address) = (String::new(), 0);
    for family in tags.chunk_by(|tag, next| successor(tag).as_deref() == Some(*next)) {
        let tag = match family {
            [first, .., last] => {
                let ((stem, first), (_, last)) = (split_number(first), split_number(last));
                format!("{stem}{{{first}..{last}}}")
            }
            _ => family.concat(),
        };
        text += &format!(
            "  {{ tag = \"{tag}\", table = \"{table}\", address = {address}, raw = [0, {FULL_SCALE}] }},\n"
        );
        address += family.len();
    }
    text
}

/// The next tag of the same family, whose numbers are all equally wide.
fn successor(tag: &str) -> Option<String> {
    let (stem, digits) = split_number(tag);
    let next = format!("{stem}{:01$}", digits.parse::<u64>().ok()? + 1, digits.len());
    (next.len() == tag.len()).then_some(next)
}

fn split_number(tag: &str) -> (&str, &str) {
    tag.split_at(tag.trim_end_matches(|letter: char| letter.is_ascii_digit()).len())
}
