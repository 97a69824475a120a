//! Which outputs a gateway's devices have ever shown. The address of any other may be a mistake.

use std::collections::BTreeMap;

use baton_devices::{DrivenDevice, Seen};
use baton_model::Actuator;

/// Under one revision, by position.
#[derive(Default)]
pub struct Shown(Vec<Seen>);

impl Shown {
    /// What an `earlier` list says of the addresses that are now `driven`.
    pub fn listed(
        actuators: &[Actuator],
        driven: &[DrivenDevice],
        earlier: &[DrivenDevice],
    ) -> Self {
        let listed = BTreeMap::from_iter(driven.iter().flat_map(|it| it.seen_in(earlier)));
        let seen = actuators.iter().map(|it| listed.get(&*it.name).copied().unwrap_or_default());
        Self(seen.collect())
    }

    pub fn by_name(&self, actuators: &[Actuator]) -> BTreeMap<String, Seen> {
        actuators.iter().map(|it| it.name.clone()).zip(self.0.iter().copied()).collect()
    }

    /// Says whether there is news for the disk.
    pub fn see(&mut self, is_found: impl Fn(usize) -> bool) -> bool {
        let mut is_news = false;
        for (at, seen) in self.0.iter_mut().enumerate() {
            if *seen == Seen::Never && is_found(at) {
                (*seen, is_news) = (Seen::InUse, true);
            }
        }
        is_news
    }
}
