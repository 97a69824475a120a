//! What forces may excuse, and what they never do. The reference runs control's own code, and would share a fault in that.

use std::time::Duration;

use baton_audit::Time;
use baton_model::{Force, GatewayId};

use super::Judge;

impl Judge {
    pub fn force_asked(&mut self, t: Time, force: &Force) {
        if force.span_ms > 0 {
            self.forces.push((t, force.clone()));
            self.watch_force(force);
        }
    }

    /// Whether somebody asked for this force, no longer ago than `within` says of its time.
    pub(super) fn was_forced(
        &self,
        t: Time,
        subject: &str,
        value: f32,
        within: impl Fn(Duration) -> Duration,
    ) -> bool {
        let mut asked =
            self.forces.iter().filter(|(_, it)| it.subject == subject && it.value == value);
        asked.any(|(at, it)| {
            t - *at <= within(Duration::from_millis(it.span_ms.into()))
                || !self.clocks_have_kept_the_margin(t, t - *at)
        })
    }

    /// The last step within a force's time has yet to arrive.
    pub(super) fn may_be_forced(&self, t: Time, subject: &str, value: f32) -> bool {
        let timing = self.line.timing;
        self.was_forced(t, subject, value, |span| {
            timing.on_another_clock(span + timing.max_input_age * 2)
        })
    }

    /// A motor that is on is not tripped or locked out, and is told to run or is forced to. Returns whether it is forced.
    pub(super) fn check_running(
        &mut self,
        t: Time,
        gateway: GatewayId,
        [command, trip]: [f64; 2],
    ) -> bool {
        let name = self.line.motors[gateway.index()].name.clone();
        if trip != 0.0 {
            self.accuse(t, format!("force: {name} is on, though it is tripped or locked out"));
        } else if command == 0.0 && !self.may_be_forced(t, &name, 100.0) {
            self.accuse(
                t,
                format!(
                    "force: {name} is on, though it is told to stop and no force is in its time"
                ),
            );
        }
        command == 0.0
    }
}
