//! The counts of the system's own alarms, which clients read like points. The alarms themselves come and go by name.

use strum::VariantArray;

use crate::Priority;

/// What one of them counts. None but the last counts a shelved alarm.
#[derive(Clone, Copy, Debug)]
pub enum AlarmTally {
    /// Those of this kind that stand.
    OfKind(SystemAlarmKind),
    /// Those of this priority that stand.
    OfPriority(Priority),
    /// Those that await an operator, though they may be over.
    Unacknowledged,
    /// Those that are set aside.
    Shelved,
}

/// What follows `SYS-` in an alarm's tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "SCREAMING-KEBAB-CASE")]
#[allow(missing_docs, reason = "docs/console.md has their table")]
pub enum SystemAlarmKind {
    Stopped,
    Survivor,
    Gateway,
    Device,
    Fault,
    Sensor,
    Trip,
    Force,
    Approximate,
    Provisional,
    Copy,
    Files,
    Actions,
    OutOfSync,
    Redundancy,
    Spare,
    Drained,
    Away,
    Network,
    Adapter,
    LateCycle,
    Override,
    Move,
    Overlap,
    Batches,
}

impl SystemAlarmKind {
    /// That of the alarm with this tag.
    pub fn of(tag: &str) -> Option<Self> {
        let rest = tag.strip_prefix("SYS-")?;
        Self::VARIANTS.iter().copied().find(|it| rest.starts_with(<&str>::from(it)))
    }
}

impl AlarmTally {
    /// In the order of their ids.
    pub fn all() -> impl Iterator<Item = Self> {
        let priorities = [Priority::High, Priority::Medium, Priority::Low].map(Self::OfPriority);
        let kinds = SystemAlarmKind::VARIANTS.iter().copied().map(Self::OfKind);
        kinds.chain(priorities).chain([Self::Unacknowledged, Self::Shelved])
    }

    /// Its tag. Those of a unit have a dash before any dot.
    pub fn name(self) -> String {
        match self {
            Self::OfKind(kind) => format!("SYS.{}", <&str>::from(kind)),
            Self::OfPriority(priority) => format!("SYS.{priority:?}").to_uppercase(),
            other => format!("SYS.{other:?}").to_uppercase(),
        }
    }

    /// What it counts, in words.
    pub fn description(self) -> String {
        match self {
            Self::OfKind(kind) => format!("Standing alarms SYS-{}", <&str>::from(kind)),
            Self::OfPriority(priority) => format!("{priority:?}-priority system alarms"),
            other => format!("{other:?} system alarms"),
        }
    }
}
