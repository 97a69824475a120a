//! What a copy does for its history: it tells it what has changed, and knows where to pass requests on.

use baton_api::{AdapterKind, AdapterListener, Feed, FeedPoint, FeedRequest, Kind, Quality};
use baton_control::codes;
use baton_model::{Line, PointId, RevisionId};
use baton_os::random;
use baton_points::{Bookmark, Reading};

use super::points::open_state;
use super::{Refusal, Service};
use crate::access::Caller;

/// What the history has been told.
pub(super) struct Fed {
    /// Of the last feed.
    number: u64,
    revision: RevisionId,
    bookmark: Bookmark,
    /// The points that then showed a force, or a misnumbered trip.
    marked: Vec<PointId>,
}

impl Service {
    /// What has changed since the feed that the request names, or everything if that was not our last.
    pub async fn feed(&self, caller: &Caller, request: FeedRequest) -> Result<Feed, Refusal> {
        if !self.is_adapter(caller, AdapterKind::History) {
            return Err(only_for_histories());
        }
        self.await_last_look().await;
        let mut last = self.0.fed.lock().expect("a panic ends the process");
        let feed = self.look(|thread, now| {
            let misnumbered = Vec::from_iter(thread.trips.in_doubt(&thread.line));
            let (catalog, revision) = (&thread.line.catalog, thread.line.revision);
            open_state(thread, now)?;
            let fed = last.take().filter(|it| Some(it.number) == request.after);
            let fed = fed.filter(|it| it.revision == revision).map(|it| (it.bookmark, it.marked));
            let points = fed.is_none().then(|| described(&thread.line));
            let (mut bookmark, were_marked) = fed.unwrap_or_default();
            let marked = thread.marks().into_iter().map(|(id, _)| id);
            // A forced actuator is marked too, and is no point.
            let mut marked = Vec::from_iter(marked.filter(|id| id.index() < catalog.len()));
            marked.extend(&misnumbered);
            let mut ids = thread.replica.changed_since(now, &mut bookmark)?;
            ids.extend(were_marked.iter().chain(&marked));
            let change = |(id, reading): (&PointId, Reading)| {
                if misnumbered.contains(id) && reading.quality == baton_points::Quality::Stale {
                    return (id.0, None, Quality::Bad);
                }
                change(*id, reading, || thread.replica.hears(now, *id))
            };
            let changes = ids.iter().zip(thread.read(now, &ids)?).map(change).collect();
            let (number, epoch) = (random::number(), thread.status(now).epoch);
            *last = Some(Fed { number, revision, bookmark, marked });
            let clocks_ms = thread.records.clocks.lately_heard(now.local);
            Ok(Feed { number, epoch, revision: revision.number, points, changes, clocks_ms })
        });
        feed.map_err(|error| self.refusal(error))
    }

    /// Where this copy's history takes requests.
    pub fn history_listener(&self) -> Result<AdapterListener, Refusal> {
        let mut thread = self.lock();
        if thread.line.history.is_none() {
            let words = "this line keeps no history; add [history] to its file, and apply that";
            return Err(Refusal::Conflict(words.into()));
        }
        let now = thread.clock.now().local;
        thread.adapters.listener_of(now, AdapterKind::History).ok_or_else(|| {
            Refusal::Unavailable("this copy's history is down; ask another copy".into())
        })
    }

    /// Refuses any token but that of some copy's history.
    pub fn require_a_history(&self, caller: &Caller) -> Result<(), Refusal> {
        let is_its = |copy: &str| AdapterKind::History.token_name_at(copy) == caller.name();
        let is_one = self.latest().line().each_copy().any(|copy| is_its(&copy.name));
        if is_one { Ok(()) } else { Err(only_for_histories()) }
    }
}

fn only_for_histories() -> Refusal {
    Refusal::Forbidden("this call is for the line's histories; use /v1/history".into())
}

/// To a history, a point is stale if another copy may know better. So is one of which we have never heard. One that
/// `is_heard` is not, though we are cut off from the other copies.
fn change(
    id: PointId,
    reading: Reading,
    is_heard: impl Fn() -> bool,
) -> (u32, Option<f64>, Quality) {
    let quality = match reading.age.map_or(Quality::Stale, |_| reading.quality.into()) {
        Quality::Stale if is_heard() => reading.forced.map_or(Quality::Good, |_| Quality::Forced),
        quality => quality,
    };
    (id.0, reading.forced.or(reading.latest()), quality)
}

fn described(line: &Line) -> Vec<FeedPoint> {
    let catalog = &line.catalog;
    let point = |id| {
        let (min, max) = catalog.span(id);
        let (kind, unit) = (Kind::from(catalog.kind(id)), catalog.unit(id));
        let states = (kind != Kind::Measured && unit.is_empty()).then(|| codes::names(line, id));
        let states = states.filter(|it| !it.is_empty());
        let unit = Some(states.map_or_else(|| unit.into(), |it| FeedPoint::unit_for(&it)));
        FeedPoint { name: catalog.name(id), kind, span: max - min, unit }
    };
    catalog.ids().map(point).collect()
}
