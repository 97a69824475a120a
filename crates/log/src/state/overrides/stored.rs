//! Overrides as entries and snapshots hold them. Checksums chain these bytes, so a new variant goes last.

use baton_model::{Epoch, Override, OverrideId, OverrideKind};
use serde::{Deserialize, Serialize};

use crate::Position;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredId {
    epoch: Epoch,
    count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredOverride {
    id: StoredId,
    value: f64,
    base: Position,
    kind: StoredKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum StoredKind {
    Stop,
    Setting,
    Control(StoredId),
}

impl From<OverrideId> for StoredId {
    fn from(OverrideId { epoch, count }: OverrideId) -> Self {
        Self { epoch, count }
    }
}

impl From<StoredId> for OverrideId {
    fn from(StoredId { epoch, count }: StoredId) -> Self {
        Self { epoch, count }
    }
}

impl From<Override> for StoredOverride {
    fn from(Override { id, value, base, kind }: Override) -> Self {
        let kind = match kind {
            OverrideKind::Stop => StoredKind::Stop,
            OverrideKind::Setting => StoredKind::Setting,
            OverrideKind::Control { follows } => StoredKind::Control(follows.into()),
        };
        Self { id: id.into(), value, base: base.into(), kind }
    }
}

impl From<StoredOverride> for Override {
    fn from(StoredOverride { id, value, base, kind }: StoredOverride) -> Self {
        let kind = match kind {
            StoredKind::Stop => OverrideKind::Stop,
            StoredKind::Setting => OverrideKind::Setting,
            StoredKind::Control(follows) => OverrideKind::Control { follows: follows.into() },
        };
        Self { id: id.into(), value, base: base.into(), kind }
    }
}
