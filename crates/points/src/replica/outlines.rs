//! Fetches each batch once, though it is in the snapshots of several peers.
//!
//! A bulky snapshot or preview comes as an [`Outline`], which only names its batches' values, in *slices*. The
//! asker has some of those already. It asks for each of the rest from one of the peers that have named it, and
//! so shares the work between them. A name is a digest of the contents, so the outline is filled to exactly what
//! its source would have sent. To every other part, it is a message that took its time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_model::{CopyId, LocalTime};
use baton_wire::MAX_CARRIED;

use super::link::Subject;
use crate::Version;
use crate::message::{Bulky, Outline, Part, SliceName, SlicesWanted};
use crate::outbox::size_of_encoded;
use crate::record::Reseeds;
use crate::registers::Batch;
use crate::version::mix;

/// The most values in a slice, or in the answer to one request: five datagrams.
const SLICE: usize = 500;

/// To name and ask for a batch of fewer values would save little.
const LEAST_NAMED: usize = 5;

/// So many names fit in a datagram.
const MOST_WANTED: usize = 72;

/// So many requests keep a peer's window full.
const REQUESTS_PER_PEER: usize = 4;

/// A request is repeated after this long.
const RETRY: Duration = Duration::from_millis(150);

/// After this long without its answer, a peer that has nothing else to send is asked too.
const OVERDUE: Duration = Duration::from_millis(400);

/// A peer that sends nothing for this long has stalled, and then is given up, as in the transport.
const STALLED: Duration = Duration::from_millis(500);
const GIVEN_UP: Duration = Duration::from_secs(3);

/// The slices that we have named to one peer, in an outline of one kind.
#[derive(Clone, Debug)]
struct Offer {
    subject: Subject,
    slices: BTreeMap<SliceName, Batch>,
    used: LocalTime,
}

/// The source's side.
#[derive(Clone, Debug, Default)]
pub(super) struct Offers(BTreeMap<(CopyId, Kind), Offer>);

/// Output may be waiting for a preview, so it comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Preview,
    Snapshot,
}

impl Offers {
    /// What to send: an outline, unless that would save too little to be worth a round trip.
    pub fn outline(&mut self, now: LocalTime, to: CopyId, mut bulky: Bulky) -> Part {
        let is_named = |batch: &Batch| batch.values.len() >= LEAST_NAMED;
        let named = bulky.batches().filter(|batch| is_named(batch));
        if named.map(|batch| batch.values.len()).sum::<usize>() <= SLICE {
            return bulky.into();
        }
        let (mut slices, mut names) = (BTreeMap::new(), Vec::new());
        for (place, batch) in bulky.batches().enumerate().filter(|(_, batch)| is_named(batch)) {
            for (name, slice) in slices_of(batch) {
                names.push((place, name));
                slices.insert(name, slice);
            }
            batch.values.clear();
        }
        let subject = subject_of(&bulky);
        self.0.insert((to, kind_of(subject)), Offer { subject, slices, used: now });
        Part::Outline(Box::new(Outline { bulky, names }))
    }

    /// Those of the wanted slices that we still have.
    pub fn answer(&mut self, now: LocalTime, to: CopyId, wanted: &SlicesWanted) -> Part {
        let mut slices = Vec::new();
        for (_, offer) in self.0.iter_mut().filter(|((peer, _), _)| *peer == to) {
            let names = wanted.names.iter().take(MOST_WANTED);
            let found = Vec::from_iter(names.filter_map(|name| offer.slices.get(name).cloned()));
            if found.len() > slices.len() {
                (slices, offer.used) = (found, now);
            }
        }
        Part::Slices { request: wanted.request, slices }
    }

    pub fn forget(&mut self, peer: CopyId) {
        self.0.retain(|&(to, _), _| to != peer);
    }

    /// An offer outlasts its outline's journey, and the asker's patience after that.
    pub fn expire(&mut self, now: LocalTime, is_sending: impl Fn(CopyId, Subject) -> bool) {
        self.0.retain(|&(to, _), offer| {
            offer.used = if is_sending(to, offer.subject) { now } else { offer.used };
            now - offer.used < GIVEN_UP * 2
        });
    }
}

/// The asker's side.
#[derive(Clone, Debug, Default)]
pub(super) struct Outlines {
    unfilled: BTreeMap<(Kind, CopyId), Unfilled>,
    /// The slices at hand, and when an outline last named each. The next may name it again.
    slices: BTreeMap<SliceName, (Batch, LocalTime)>,
    requests_made: u64,
    reseeds: Reseeds,
}

#[derive(Clone, Debug)]
struct Unfilled {
    outline: Outline,
    missing: BTreeSet<SliceName>,
    requests: Vec<Request>,
    /// Whether it took fewer bytes than it names values, and so a tenth of the whole.
    is_brief: bool,
    /// When its source last sent a piece of anything, or owed us nothing.
    heard: LocalTime,
}

#[derive(Clone, Debug)]
struct Request {
    wanted: SlicesWanted,
    made: LocalTime,
    sent: LocalTime,
}

impl Outlines {
    /// Takes an outline in place of any of its kind from that peer, with `our` batches of its versions.
    pub fn take(&mut self, now: LocalTime, from: CopyId, outline: Outline, ours: &[Batch]) {
        let values: usize = outline.names.iter().map(|(_, name)| usize::from(name.values)).sum();
        if values * size_of::<f64>() > MAX_CARRIED {
            return;
        }
        let names = outline.names.iter().map(|&(_, name)| name);
        let missing = names.filter(|name| !self.slices.contains_key(name)).collect();
        let key = (kind_of(subject_of(&outline.bulky)), from);
        let (requests, is_brief) = (Vec::new(), size_of_encoded(&outline) < values);
        self.unfilled.insert(key, Unfilled { outline, missing, requests, is_brief, heard: now });
        self.keep(now, ours.iter().flat_map(slices_of));
    }

    /// Takes the answer to a request. If that lacks anything, its source has let go of the outline.
    pub fn take_slices(&mut self, now: LocalTime, from: CopyId, request: u64, slices: &[Batch]) {
        self.keep(now, slices.iter().flat_map(slices_of));
        self.unfilled.retain(|&(_, source), unfilled| {
            source != from || unfilled.requests.iter().all(|it| it.wanted.request != request)
        });
    }

    /// Keeps those that are missing, and ends the requests that are then needless.
    fn keep(&mut self, now: LocalTime, slices: impl Iterator<Item = (SliceName, Batch)>) {
        for (name, slice) in slices {
            if self.unfilled.values_mut().fold(false, |any, it| it.missing.remove(&name) | any) {
                self.slices.insert(name, (slice, now));
            }
        }
        for Unfilled { missing, requests, .. } in self.unfilled.values_mut() {
            requests.retain(|request| request.wanted.names.iter().any(|it| missing.contains(it)));
        }
    }

    /// Lets go of every outline if we have heard more of reseeds. Its source's values may have been given up.
    pub fn note_reseeds(&mut self, reseeds: Reseeds) {
        if std::mem::replace(&mut self.reseeds, reseeds) != reseeds {
            self.unfilled.clear();
        }
    }

    /// A snapshot or a preview that is whole again, and its source.
    pub fn poll_filled(&mut self, now: LocalTime) -> Option<(CopyId, Part)> {
        let ((_, from), filled) =
            self.unfilled.extract_if(.., |_, it| it.missing.is_empty()).next()?;
        let Outline { mut bulky, names } = filled.outline;
        let mut batches: Vec<_> = bulky.batches().collect();
        for (place, name) in names {
            if let Some((batch, (slice, named))) =
                batches.get_mut(place).zip(self.slices.get_mut(&name))
            {
                batch.values.extend(&slice.values);
                *named = now;
            }
        }
        Some((from, bulky.into()))
    }

    /// The requests to send now: repeats, and new ones for peers that have room.
    pub fn ask(&mut self, now: LocalTime, grace: Duration) -> Vec<(CopyId, SlicesWanted)> {
        let (mut due, mut asked) = (Vec::new(), BTreeMap::new());
        for (&(_, source), unfilled) in &mut self.unfilled {
            unfilled.heard = if unfilled.requests.is_empty() { now } else { unfilled.heard };
            for request in &mut unfilled.requests {
                if now - request.sent >= RETRY + grace {
                    request.sent = now;
                    due.push((source, request.wanted.clone()));
                }
                for &name in &request.wanted.names {
                    let last = asked.entry(name).or_insert(request.made);
                    *last = request.made.max(*last);
                }
            }
        }
        for under_way in 0..REQUESTS_PER_PEER {
            let may_repeat = |&made: &LocalTime| under_way == 0 && now - made >= OVERDUE + grace;
            let with_room = self.unfilled.iter_mut().filter(|it| it.1.requests.len() == under_way);
            for (&(_, source), Unfilled { missing, requests, .. }) in with_room {
                let unasked = missing.iter().filter(|name| !asked.contains_key(name));
                let overdue = missing.iter().filter(|name| asked.get(name).is_some_and(may_repeat));
                let names = enough_for_a_request(unasked.chain(overdue));
                if !names.is_empty() {
                    asked.extend(names.iter().map(|&name| (name, now)));
                    self.requests_made += 1;
                    let wanted = SlicesWanted { request: self.requests_made, names };
                    requests.push(Request { wanted: wanted.clone(), made: now, sent: now });
                    due.push((source, wanted));
                }
            }
        }
        due
    }

    /// A piece of something large has come from a peer.
    pub fn note_heard(&mut self, now: LocalTime, from: CopyId) {
        let theirs = self.unfilled.iter_mut().filter(|((_, source), _)| *source == from);
        theirs.for_each(|(_, unfilled)| unfilled.heard = now);
    }

    /// Whether we are filling this outline of a peer's, so that to ask for it again is needless.
    pub fn has(&self, from: CopyId, subject: Subject) -> bool {
        let unfilled = self.unfilled.get(&(kind_of(subject), from));
        unfilled.is_some_and(|it| subject_of(&it.outline.bulky) == subject)
    }

    /// Whether some outline of a peer's is being filled, and that peer does not hold it up.
    pub fn is_filling(&self, now: LocalTime, from: CopyId) -> bool {
        self.unfilled.iter().any(|(&(_, source), it)| source == from && now - it.heard < STALLED)
    }

    /// Whether another peer's outline would cost little, and let that peer share the work.
    pub fn want_help(&self) -> bool {
        self.unfilled.values().any(|unfilled| unfilled.is_brief)
    }

    pub fn is_empty(&self) -> bool {
        self.unfilled.is_empty()
    }

    /// Lets go of a peer's outlines that are no longer wanted.
    pub fn cancel(&mut self, from: CopyId, is_unwanted: impl Fn(Subject) -> bool) {
        self.unfilled.retain(|&(_, source), unfilled| {
            source != from || !is_unwanted(subject_of(&unfilled.outline.bulky))
        });
    }

    pub fn expire(&mut self, now: LocalTime) {
        self.unfilled.retain(|_, it| it.requests.is_empty() || now - it.heard < GIVEN_UP);
        for (_, name) in self.unfilled.values().flat_map(|it| &it.outline.names) {
            self.slices.entry(*name).and_modify(|(_, named)| *named = now);
        }
        self.slices.retain(|_, (_, named)| now - *named < GIVEN_UP);
    }
}

/// The versions of the batches that an outline only names.
pub(super) fn named_versions(outline: &mut Outline) -> BTreeSet<Version> {
    let named = outline.bulky.batches().filter(|batch| batch.values.is_empty());
    named.map(|batch| batch.version).collect()
}

fn slices_of(batch: &Batch) -> impl Iterator<Item = (SliceName, Batch)> {
    batch.values.chunks(SLICE).map(|values| {
        let words = values.iter().flat_map(|&(at, value)| [at.0.into(), value.to_bits()]);
        let digest = batch.version.hash_at(mix(words));
        let slice = Batch { version: batch.version, values: values.to_vec() };
        (SliceName { values: values.len() as u16, digest }, slice)
    })
}

fn enough_for_a_request<'a>(names: impl Iterator<Item = &'a SliceName>) -> Vec<SliceName> {
    let mut total = 0;
    let fits = |name: &&SliceName| {
        total += usize::from(name.values).min(SLICE);
        total <= SLICE
    };
    names.take(MOST_WANTED).take_while(fits).copied().collect()
}

pub(super) fn subject_of(bulky: &Bulky) -> Subject {
    match bulky {
        Bulky::Snapshot(snapshot) => Subject::Snapshot(snapshot.source.pull),
        Bulky::Preview(preview) => Subject::Preview(preview.occasion),
    }
}

fn kind_of(subject: Subject) -> Kind {
    if matches!(subject, Subject::Preview(_)) { Kind::Preview } else { Kind::Snapshot }
}
