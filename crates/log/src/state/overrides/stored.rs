//! Overrides as entries and snapshots hold them. Checksums chain these bytes, so a new variant goes last.

use baton_model::{Override, OverrideId, OverrideKind};
use serde::{Deserialize, Serialize};

use crate::Position;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct StoredOverride {
    id: OverrideId,
    value: f64,
    base: Position,
    kind: StoredKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum StoredKind {
    Stop,
    Setting,
    Control(OverrideId),
}

impl From<Override> for StoredOverride {
    fn from(Override { id, value, base, kind }: Override) -> Self {
        let kind = match kind {
            OverrideKind::Stop => StoredKind::Stop,
            OverrideKind::Setting => StoredKind::Setting,
            OverrideKind::Control { follows } => StoredKind::Control(follows),
        };
        Self { id, value, base: base.into(), kind }
    }
}

impl From<StoredOverride> for Override {
    fn from(StoredOverride { id, value, base, kind }: StoredOverride) -> Self {
        let kind = match kind {
            StoredKind::Stop => OverrideKind::Stop,
            StoredKind::Setting => OverrideKind::Setting,
            StoredKind::Control(follows) => OverrideKind::Control { follows },
        };
        Self { id, value, base: base.into(), kind }
    }
}
