//! What a generated line's file says of its racks: one Modbus device behind each gateway, with all
//! of that gateway's sensors and actuators.

use baton_model::{GatewayId, Line};

/// A sensor takes one input register, as on an analogue card, and its span takes all of it.
const FULL_SCALE: u16 = u16::MAX;
/// An actuator takes two holding registers, so that it reads back exactly as it was written.
const OUTPUT_WORDS: usize = 2;
/// Well clear of the outputs, so that more can be added.
const HEARTBEAT: u16 = 60_000;
/// Enough for a poll of the standard line's sensors to leave in one piece.
const REQUESTS_AT_ONCE: u8 = 128;

/// The `[[modbus]]` table of one gateway's rack.
pub fn table(line: &Line, gateway: GatewayId, address: &str, port: u16) -> String {
    let sensors: Vec<_> = line.sensors_of(gateway).map(|id| line.catalog.point(id).name).collect();
    let actuators: Vec<_> = line.actuators_of(gateway).iter().map(|a| a.name.as_str()).collect();
    let inputs = channels(&sensors, 1, &format!("table = \"input\", raw = [0, {FULL_SCALE}]"));
    let outputs = channels(&actuators, OUTPUT_WORDS, "table = \"holding\", format = \"f32\"");
    let name = line.name_of(gateway);
    format!(
        "\n[[modbus]]\nname = \"{name}-rack\"\ngateway = \"{name}\"\naddress = {address}\n\
         port = {port}\nsimulate = true\nheartbeat = {HEARTBEAT}\n\
         requests_at_once = {REQUESTS_AT_ONCE}\ninputs = [\n{inputs}]\noutputs = [\n{outputs}]\n"
    )
}

/// Gives tags addresses in order. Neighbours are written as families, as a person would write
/// them: a file that listed each one would add the cost of reading it to every node's memory.
fn channels(tags: &[&str], width: usize, keys: &str) -> String {
    let (mut text, mut address) = (String::new(), 0);
    for family in tags.chunk_by(|tag, next| successor(tag).as_deref() == Some(*next)) {
        let tag = match family {
            [first, .., last] => {
                let ((stem, first), (_, last)) = (split_number(first), split_number(last));
                format!("{stem}{{{first}..{last}}}")
            }
            _ => family.concat(),
        };
        text += &format!("  {{ tag = \"{tag}\", address = {address}, {keys} }},\n");
        address += width * family.len();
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
