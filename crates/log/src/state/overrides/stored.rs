//! Overrides as entries and snapshots hold them. Checksums chain these bytes, so a new variant goes last.

use baton_model::{Override, OverrideId, OverrideKind};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Halt, Past, Reported};
use crate::{Position, Version};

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
    Kept(OverrideId),
}

impl From<Override> for StoredOverride {
    fn from(Override { id, value, base, kind }: Override) -> Self {
        let kind = match kind {
            OverrideKind::Stop => StoredKind::Stop,
            OverrideKind::Setting => StoredKind::Setting,
            OverrideKind::Control { follows } => StoredKind::Control(follows),
            OverrideKind::Kept { follows } => StoredKind::Kept(follows),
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
            StoredKind::Kept(follows) => OverrideKind::Kept { follows },
        };
        Self { id, value, base: base.into(), kind }
    }
}

/// A [`Past`] in a snapshot of release 0.4.0.
#[derive(Serialize, Deserialize)]
pub(in crate::state) struct PastInFormat9 {
    ended: OverrideId,
    replied: OverrideId,
    listed: Option<StoredOverride>,
    saved_from: Option<(StoredOverride, Position)>,
    stop: Option<Halt>,
}

impl From<PastInFormat9> for Past {
    fn from(PastInFormat9 { ended, replied, listed, saved_from, stop }: PastInFormat9) -> Self {
        Self { ended, replied, listed, saved_from, stop, ..Self::default() }
    }
}

/// Values that follow each other and are of one write. A recipe takes a third of the bytes so.
#[derive(Serialize, Deserialize)]
struct Run<Values> {
    id: OverrideId,
    base: Position,
    kind: StoredKind,
    told: Option<Version>,
    values: Values,
}

pub(super) fn serialize<S: Serializer>(all: &[Reported], to: S) -> Result<S::Ok, S::Error> {
    let head = |it: &Reported| (it.stored.id, it.stored.base, it.stored.kind, it.told);
    let mut runs = Vec::new();
    for run in all.chunk_by(|one, next| head(one) == head(next)) {
        let (id, base, kind, told) = head(&run[0]);
        let values = Vec::from_iter(
            run.iter().map(|it| (&it.name, it.stored.value, &it.voids, it.matched_by, it.passed)),
        );
        runs.push(Run { id, base, kind, told, values });
    }
    runs.serialize(to)
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Reported>, D::Error> {
    let mut all = Vec::new();
    for Run { id, base, kind, told, values } in Vec::<Run<Vec<_>>>::deserialize(from)? {
        for (name, value, voids, matched_by, passed) in values {
            let stored = StoredOverride { id, value, base, kind };
            all.push(Reported { name, stored, voids, matched_by, told, passed });
        }
    }
    Ok(all)
}
