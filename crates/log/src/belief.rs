//! What a copy believes of a message. Whoever has stolen a key can say anything, and none of it may make a copy
//! panic, or leave it no higher view, index, time or epoch to go on to.

use baton_model::{Epoch, LocalTime, Roster, SanityLimit};

use crate::entry::{Content, Entry};
use crate::message::{Ack, Body, Membership};
use crate::{Mark, Message, Operation, Request, View};

/// Views, indexes and times have 62 bits, and epochs 53. So a reseed's number falls where a generation's does.
const SHIFT: u32 = 9;

#[derive(Clone, Debug)]
pub(crate) struct Belief(SanityLimit);

impl Belief {
    /// That of a copy whose disk has this promise, last entry and time.
    pub fn new(now: LocalTime, promised: View, tip: Mark, time: u64) -> Self {
        Self(SanityLimit::new(Epoch(promised.0.max(height(tip)).max(time) >> SHIFT), now))
    }

    pub fn admits(&mut self, now: LocalTime, roster: Roster, message: &Message) -> bool {
        let news = height(message.news.committed).max(message.news.open.0);
        highest(roster, &message.body)
            .is_some_and(|it| self.0.admits(now, Epoch(it.max(news) >> SHIFT)))
    }
}

/// The highest number that we might go on from, unless the body makes no sense on this line.
fn highest(roster: Roster, body: &Body) -> Option<u64> {
    Some(match body {
        Body::Support { promised: view, .. }
        | Body::Elect { view, .. }
        | Body::Ack(Ack { membership: Membership::Barred { promised: view, .. }, .. }) => view.0,
        Body::Append(it) => it.view.0.max(highest_of(roster, &it.entries, |it| it.as_deref())?),
        Body::Forward { proposals, .. } => {
            proposals.iter().map(|it| ceiling_in(it.request.as_deref())).max().unwrap_or(0)
        }
        Body::Large(_, request) => ceiling_in(request.as_deref()),
        Body::Entries(it) => {
            let state = match &it.snapshot {
                Some((_, state)) if !state.fits(roster) => return None,
                Some((_, state)) => {
                    height(state.mark()).max(state.time()).max(scaled(state.ceiling()))
                }
                None => 0,
            };
            state.max(highest_of(roster, &it.entries, |it| it.as_deref())?)
        }
        _ => 0,
    })
}

fn highest_of<R>(
    roster: Roster,
    entries: &[Entry<R>],
    request_of: fn(&R) -> Option<&Request>,
) -> Option<u64> {
    entries.iter().try_fold(0, |highest: u64, entry| {
        let ceiling = match &entry.content {
            Content::InSync(in_sync) => in_sync.fits(roster).then_some(0)?,
            Content::Request { request, .. } => ceiling_in(request_of(request)),
        };
        Some(highest.max(entry.view.0).max(entry.time).max(ceiling))
    })
}

fn ceiling_in(request: Option<&Request>) -> u64 {
    match request.map(|it| &it.operation) {
        Some(&Operation::RaiseCeiling(to)) => scaled(to),
        _ => 0,
    }
}

fn scaled(Epoch(epoch): Epoch) -> u64 {
    epoch.saturating_mul(1 << SHIFT)
}

fn height(mark: Mark) -> u64 {
    mark.position.view.0.max(mark.index())
}
