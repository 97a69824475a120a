//! The logic that has stopped, and will not go on by itself.

use baton_api::Wait;
use baton_model::{HoldCause, Now, PointId, Stop};

use crate::copy::point_thread::PointThread;

impl PointThread {
    /// Each program that has stopped other than by hand, and each batch that a fault of its phase has held.
    pub(super) fn stopped_logic(&self, now: Now) -> Vec<Wait> {
        let value = |point: PointId| self.replica.read(now, &[point]).ok()?.first()?.latest();
        let mut stopped = Vec::new();
        for program in &self.line.programs {
            let Some(code) = value(program.fault) else { continue };
            let remedy = match Stop::of(code) {
                None | Some(Stop::ByHand) => continue,
                Some(Stop::Fault(_)) => "mend the program or `baton rollback`, and then reset it",
                Some(Stop::BadInput(_)) => "see to that input, and reset the program if it latches",
                Some(Stop::SafeState | Stop::MemoryLost) => "see that it may go on, and reset it",
            };
            let code_tag = self.line.catalog.name(program.fault);
            let remedy = format!("{remedy}, with `baton set {code_tag}=0`");
            stopped.extend(program.explain(code).map(|reason| Wait { reason, remedy }));
        }
        for unit in &self.line.batch_units {
            if value(unit.points.cause) == Some((HoldCause::Fault as u8).into()) {
                stopped.push(Wait {
                    reason: format!("A phase has faulted, and has held the batch in {}", unit.name),
                    remedy: "see `baton batch status`, and mend the phase or `baton rollback`"
                        .into(),
                });
            }
        }
        stopped
    }
}
