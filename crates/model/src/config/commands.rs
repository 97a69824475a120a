//! Whether each gateway's commands can be sent.

use super::error::{Checked, require};
use super::scope::Unit;
use crate::{Calculation, GatewayId, Line};

/// The most by which a reading, an output or an integral moves in a command.
const WORD_BYTES: usize = 5;
/// The most words of one loop that change in every cycle, apart from its actuators'.
const WORDS_OF_A_LOOP: usize = 6;
/// Its value, and when it was read.
const WORDS_OF_A_REMOTE_READING: usize = 2;

pub fn check_fit(units: &[Unit<'_>], line: &Line) -> Checked<()> {
    let remote = line.remote_readings();
    for gateway in line.roster().gateway_ids() {
        let Some(unit) = units.iter().rfind(|unit| unit.gateway == gateway) else { continue };
        let (name, loops) = (line.name_of(gateway), loops_behind(line, gateway));
        let actuators = line.gateways[gateway.index()].actuators.len();
        let calculations = line.calculations.iter().filter(|it| it.gateway == gateway);
        let words = actuators
            + loops * WORDS_OF_A_LOOP
            + remote.iter().filter(|it| it.0 == gateway).count() * WORDS_OF_A_REMOTE_READING
            + calculations.map(Calculation::busy_words).sum::<usize>();
        let bytes = words * WORD_BYTES + line.program_bytes(gateway);
        let most = Line::MOST_CYCLE_BYTES;
        require!(
            bytes <= most,
            &unit.table.name,
            "the {loops} loops and {actuators} actuators behind {name} can change {bytes} bytes in a cycle, with its other blocks, which do not fit in one command",
            "keep them to {most}, by spreading the units over more `gateways`"
        );
    }
    Ok(())
}

fn loops_behind(line: &Line, gateway: GatewayId) -> usize {
    line.loops.iter().filter(|it| it.gateway == gateway).count()
}
