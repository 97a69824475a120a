//! What a copy does for its history: it gives snapshots, and knows where to pass requests on.

use baton_api::{AdapterKind, AdapterListener, Snapshot, SnapshotPoint, SnapshotRequest};
use baton_model::{Catalog, PointId};

use super::{Refusal, Service};
use crate::access::Caller;

/// So many points are read at a time. That takes about half a millisecond, and then writes have their turn.
const PIECE: usize = 5_000;

impl Service {
    /// Every point, within a few milliseconds.
    pub async fn snapshot(&self, request: SnapshotRequest) -> Result<Snapshot, Refusal> {
        let line = self.line();
        let ids: Vec<_> = line.catalog.ids().collect();
        let mut readings = Vec::with_capacity(ids.len());
        for piece in ids.chunks(PIECE) {
            readings.extend(self.sample(piece).await?.1.into_iter().map(shown));
            tokio::task::yield_now().await;
        }
        let (catalog, revision) = (self.edition_of(&line), line.revision.id().number.into());
        let points = ids.iter().map(|&id| described(&line.catalog, id));
        let points = (request.known != Some(catalog)).then(|| points.collect());
        Ok(Snapshot { catalog, epoch: self.status().epoch, revision, points, readings })
    }

    /// Where this copy's history takes requests.
    pub fn history_listener(&self) -> Result<AdapterListener, Refusal> {
        if self.line().history.is_none() {
            let words = "this line keeps no history; add [history] to its file";
            return Err(Refusal::Conflict(words.into()));
        }
        let mut thread = self.lock();
        let now = thread.clock.now().local;
        let listener = thread.adapters.listener_of(now, AdapterKind::History);
        listener.ok_or_else(|| {
            Refusal::Unavailable("this copy's history is down; ask another copy".into())
        })
    }

    /// Refuses any token but that of some copy's history.
    pub fn require_a_history(&self, caller: &Caller) -> Result<(), Refusal> {
        let line = self.line();
        let mut names = line.copies.iter().map(|it| AdapterKind::History.token_name_at(&it.name));
        match names.any(|name| name == caller.name()) {
            true => Ok(()),
            false => {
                Err(Refusal::Forbidden("only the line's histories may ask; use /v1/history".into()))
            }
        }
    }
}

fn shown(reading: baton_points::Reading) -> (Option<f64>, baton_api::Quality) {
    (reading.latest(), reading.quality.into())
}

fn described(catalog: &Catalog, id: PointId) -> SnapshotPoint {
    let point = catalog.point(id);
    SnapshotPoint { name: point.name.into(), kind: point.kind.into(), span: point.max - point.min }
}
