//! When a saved value may appear under a later version than its write was given.

use std::collections::{HashMap, HashSet};

use super::write_index::{Attempt, PointWrites, WriteIndex};
use crate::conditions::Conditions;
use crate::{Name, Origin, Reading, Records, Time};

/// Each gives a point one new version at most.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Cause {
    /// The survivor of the reseed at this time saves again what it had only from a gateway.
    Reseed(Time),
    /// This one of the point's recorded changes of unit.
    NewUnit(usize),
    /// A change of unit need not be on record unless a run says so.
    Unrecorded,
}

/// By point, version, and the bits of the value.
pub(super) struct NewVersions<'a>(HashMap<(&'a Name, &'a Name, u64), Option<Cause>>);

impl<'a> NewVersions<'a> {
    pub fn of(records: &'a Records, index: &WriteIndex<'_>, conditions: &Conditions<'_>) -> Self {
        let mut reads = Vec::from_iter(&records.reads);
        reads.sort_by_key(|read| read.call.ended);
        let (mut causes, mut spent) = (HashMap::new(), HashSet::new());
        for read in reads {
            for reading in read.points.iter().filter(|it| it.origin == Origin::Written) {
                if let Reading { point, version: Some(version), value: Some(value), .. } = reading
                    && let Some(writes) = index.of_point(point)
                    && writes.with_version(version).is_none()
                {
                    let shown = Shown { point, version, t: read.call.ended, writes, conditions };
                    causes.entry((point, version, value.to_bits())).or_insert_with(|| {
                        let mut causes = shown.causes(*value).into_iter();
                        causes.find(|&it| it == Cause::Unrecorded || spent.insert((point, it)))
                    });
                }
            }
        }
        Self(causes)
    }

    pub fn cause(&self, point: &Name, version: &Name, value: f64) -> Option<Cause> {
        *self.0.get(&(point, version, value.to_bits()))?
    }
}

/// The first showing of a version that no write was given.
struct Shown<'a> {
    point: &'a Name,
    version: &'a Name,
    t: Time,
    writes: &'a PointWrites<'a>,
    conditions: &'a Conditions<'a>,
}

impl Shown<'_> {
    fn causes(&self, value: f64) -> Vec<Cause> {
        let Self { point, version, t, writes, conditions } = *self;
        let is_below = |it: &&Attempt<'_>| it.write.is_saved() && it.version < Some(version);
        let below = || writes.attempts.iter().filter(is_below);
        let is_sent = |it: &&Attempt<'_>| it.write.call.begun <= t;
        let sources = writes.with_value(value).filter(is_below).filter(is_sent);
        let Some(source) = sources.max_by_key(|it| it.version) else { return Vec::new() };

        // A reseed puts nothing over a write that began after it.
        let since = below().map(|it| it.write.call.begun).fold(Time(0), Ord::max);
        let mut causes = Vec::from_iter(conditions.reseeds_within(since, t).map(Cause::Reseed));
        let mut later = below().filter(|it| it.version > source.version);
        if later.all(|it| conditions.may_be_given_up(it.write.call.begun, t)) {
            causes.extend((0..conditions.changes_of_unit(point, Time(0), t)).map(Cause::NewUnit));
            causes.extend((!conditions.are_all_recorded()).then_some(Cause::Unrecorded));
        }
        causes
    }
}
