//! Process alarms.

use serde::{Deserialize, Serialize};

use crate::{Condition, GatewayId, PointId};

/// An alarm. Its state is also saved in written points, so it is as durable as a setpoint.
#[derive(Clone, Debug, Serialize)]
pub struct Alarm {
    /// Its tag.
    pub name: String,
    /// What it tells the operator.
    #[serde(skip)]
    pub text: String,
    /// How urgent it is.
    #[serde(skip)]
    pub priority: Priority,
    /// The gateway whose scans run it.
    pub gateway: GatewayId,
    /// What raises it.
    pub when: Condition,
    /// `.LIMIT`, written, if that is a threshold: the number that it compares with.
    pub limit: Option<PointId>,
    /// `.DEADBAND`: how far the point must come back before it clears, in the point's unit.
    pub deadband: Tunable,
    /// `.ONDELAY`: how long the condition must last to raise it.
    pub on_delay_s: Tunable,
    /// `.OFFDELAY`: how long the condition must be gone to clear it.
    pub off_delay_s: Tunable,
    /// While this holds it is suppressed by design.
    pub unless: Option<Condition>,
    /// `.ACTIVE`, written by control: 0 clear, 1 active, 2 suppressed.
    pub active: PointId,
    /// `.ACKED`, written: control writes 0 when it raises the alarm, and an operator writes 1.
    pub acknowledged: PointId,
    /// `.SHELVE`, written: for how many hours it is shelved. Control writes 0 when they are over.
    pub shelve: PointId,
    /// `.SHELVED`, written by control: how many of those hours are spent.
    pub shelved: PointId,
    /// `.TAKEN`, written by control: what the orders that it has carried out come to. That is the
    /// length of a shelf, [`Self::AWAITS_ACKNOWLEDGEMENT`], or 0. A shelved alarm awaits none.
    pub taken: PointId,
}

/// A number that is a written point if the file states it, and otherwise fixed.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Tunable {
    /// The file's, or the default.
    pub value: f64,
    /// The point that takes its place.
    pub point: Option<PointId>,
}

impl Alarm {
    /// The most alarms that a line can have. Each has a position of 16 bits.
    pub const MAX: usize = u16::MAX as usize;
    /// The longest that an alarm can be shelved, in hours.
    pub const LONGEST_SHELF_H: f64 = 24.0;
    /// The value of `.TAKEN` until control has carried out an acknowledgement.
    pub const AWAITS_ACKNOWLEDGEMENT: f64 = -1.0;

    /// The written points by which an engineer tunes it.
    pub fn tuning(&self) -> impl Iterator<Item = PointId> + use<> {
        [self.limit, self.deadband.point, self.on_delay_s.point, self.off_delay_s.point]
            .into_iter()
            .flatten()
    }

    /// Its own points.
    pub fn points(&self) -> [PointId; 5] {
        [self.active, self.acknowledged, self.shelve, self.shelved, self.taken]
    }
}

/// How urgent an alarm is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Priority {
    /// It can wait.
    Low,
    /// It needs a prompt response.
    Medium,
    /// It needs a response now.
    High,
}
