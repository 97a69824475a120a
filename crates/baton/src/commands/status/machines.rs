//! The table of machines, which says what one more failure would stop.

use std::collections::BTreeMap;

use baton_admin::client::MachineLoss;
use baton_admin::machines::MachineSurvey;

use crate::print::{self, BAD, DOUBTFUL, GOOD, styled};

/// Nothing if no two nodes share a machine, since the table of nodes then says it all.
pub fn table(machines: &BTreeMap<String, MachineSurvey>) -> String {
    if machines.values().all(|machine| machine.nodes == 1) {
        return String::new();
    }
    let rows = machines.iter().map(
        |(name, it @ MachineSurvey { nodes, holders, leaders, writers, .. })| {
            format!("{name}\t{}\t{nodes}\t{holders}\t{leaders}\t{writers}\t{}", state(it), loss(it))
        },
    );
    let heading = "MACHINE\tSTATE\tNODES\tHOLDERS\tLEADERS\tWRITERS\tITS LOSS WOULD";
    format!("\n\n{}", print::table(heading, rows))
}

fn state(machine: &MachineSurvey) -> String {
    match machine.silent {
        all if all == machine.nodes => styled(BAD, "silent"),
        _ if machine.drained > 0 => styled(DOUBTFUL, "drained"),
        0 => styled(GOOD, "up"),
        some => styled(DOUBTFUL, format!("{some} silent")),
    }
}

fn loss(machine: &MachineSurvey) -> String {
    let each = machine.loss.iter().rev().map(|(loss, lines)| {
        let (style, verb) = match loss {
            MachineLoss::StopsLine => (BAD, "stop"),
            MachineLoss::StopsActuators => (DOUBTFUL, "stop actuators of"),
            MachineLoss::Pause | MachineLoss::Nothing => (DOUBTFUL, "pause"),
        };
        styled(style, format!("{verb} {}", print::some_of(lines)))
    });
    each.reduce(|all, next| format!("{all}; {next}")).unwrap_or_else(|| "stop nothing".into())
}
