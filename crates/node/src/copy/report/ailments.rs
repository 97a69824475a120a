//! The alarms that a copy alone can raise, about its disk, its values and its adapters. It tells the others, so that
//! every copy lists the same.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_api::{Ailment, SystemAlarm, Wait};
use baton_model::{LocalTime, NodeId, Priority};

use super::adapters::troubles;
use super::system_alarms::alarm;
use crate::copy::point_thread::PointThread;

/// They are told twice a second. A copy that is unheard for this long has the alarm of a silent one in their place.
const BELIEVED_FOR: Duration = Duration::from_secs(3);

/// What each other copy last said, and when.
pub type Ailments = BTreeMap<NodeId, (LocalTime, Vec<Ailment>)>;

impl PointThread {
    pub fn own_ailments(&self, now: LocalTime) -> Vec<Ailment> {
        let (copy, adapters) = (self.line.name_of(self.me), self.adapters.statuses(now));
        let ailment = |name, priority, reason: &str, remedy: &str| Ailment {
            name,
            priority,
            text: format!("Copy {copy}: {reason}"),
            remedy: remedy.into(),
        };
        let of_records = self.trouble_with_records();
        let impaired =
            self.impairment.lasting().or(of_records.as_ref()).map(|Wait { reason, remedy }| {
                ailment(format!("COPY-{copy}"), Priority::Medium, reason, remedy)
            });
        let of_adapters = troubles(&adapters).map(|(kind, trouble, remedy)| {
            ailment(format!("ADAPTER-{}", kind.name_at(copy)), Priority::Low, &trouble, remedy)
        });
        let of_batches = self.records.archivist.lost_batches().map(|Wait { reason, remedy }| {
            ailment(format!("BATCHES-{copy}"), Priority::Low, &reason, &remedy)
        });
        impaired.into_iter().chain(of_adapters).chain(of_batches).collect()
    }

    /// Those of every copy, in the order of the line's file.
    pub fn ailments(&self, now: LocalTime) -> impl Iterator<Item = SystemAlarm> {
        let of_each = self.line.roster().copy_ids().flat_map(move |copy| {
            match self.ailments.get(&copy.into()) {
                _ if copy == self.me => self.own_ailments(now),
                Some((at, told)) if now - *at < BELIEVED_FOR => told.clone(),
                _ => Vec::new(),
            }
        });
        of_each.map(|it| alarm(&it.name, it.priority, it.text, &it.remedy))
    }
}
