//! What has become of the outputs that have left a gateway's map. No change counts until the gateway has said that.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use baton_api::Leftovers;
use baton_model::{DeviceFault, GatewayId, Line, LocalTime};

const TELL_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Retirements {
    /// Each device's name, and in the end whether it has taken its safe values.
    all: Vec<(String, Arc<OnceLock<bool>>)>,
    told: Leftovers,
    tell_at: LocalTime,
}

impl Retirements {
    /// Gives the place for its outcome.
    pub fn begin(&mut self, device: &str) -> Arc<OnceLock<bool>> {
        let outcome = Arc::new(OnceLock::new());
        self.all.push((device.into(), outcome.clone()));
        outcome
    }

    /// The next revision is made only once a person has seen to those that were given up.
    pub fn forget_the_ended(&mut self) {
        self.all.retain(|(_, outcome)| outcome.get().is_none());
    }

    /// Those that are owed or given up, as faults of devices, which is all that the copies understand until the line's upgrade is finished.
    pub fn as_faults(&self) -> impl Iterator<Item = (String, DeviceFault)> {
        self.all.iter().filter_map(|(name, outcome)| match outcome.get() {
            None => Some((name.clone(), DeviceFault::RefusesWrites)),
            Some(false) => Some((name.clone(), DeviceFault::Silent)),
            Some(true) => None,
        })
    }

    /// What the copies are to be told, if it is news or due again. Those that are `waiting` have yet to begin.
    pub fn report<'a>(
        &'a mut self,
        (line, me): (&Line, GatewayId),
        now: LocalTime,
        waiting: impl Iterator<Item = &'a str>,
    ) -> Option<Leftovers> {
        let those = |outcome| {
            self.all.iter().filter(move |it| it.1.get().copied() == outcome).map(|it| it.0.clone())
        };
        let leftovers = Leftovers {
            revision: line.revision.number,
            owed: those(None)
                .chain(waiting.map(String::from))
                .take(Leftovers::MOST_NAMED)
                .collect(),
            abandoned: those(Some(false)).take(Leftovers::MOST_NAMED).collect(),
            dismissed: line.membership.dismissed.contains(&me.into()),
        };
        // Last words cannot be repeated later.
        let is_due = leftovers != self.told || now >= self.tell_at || leftovers.dismissed;
        (is_due && line.protocol >= Leftovers::SINCE_PROTOCOL).then(|| {
            (self.told, self.tell_at) = (leftovers.clone(), now + TELL_EVERY);
            leftovers
        })
    }
}
