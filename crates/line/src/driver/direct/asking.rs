//! The side of the copy whose clients wait. It asks the others for a stamp, and answers each with a round of stops.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_model::{CopyId, KeyId, LocalTime, PointId, RevisionId, Stamp};
use baton_points::{DirectWrite, Request};

use super::has_only_stops;
use crate::{Direct, Stop, Stopped};

/// The time from one round to the next.
const PACE: Duration = Duration::from_millis(50);

/// A round has no more datagrams, which hold some 1,000 motors' stops. The next goes on where it has ended.
const DATAGRAMS_PER_ROUND: usize = 32;

/// A datagram has room for so many values, if each stop's key and time count as one more.
const VALUES_PER_DATAGRAM: usize = 72;

#[derive(Debug, Default)]
pub(in crate::driver) struct Asking {
    /// Oldest first.
    pub(super) open: Vec<DirectWrite>,
    /// Those of their values that a holder has carried out.
    stopped: BTreeSet<(RevisionId, KeyId, PointId)>,
    /// When each copy had its last round, and the datagram with which its next begins. For a while, two may think that they hold the line.
    rounds: BTreeMap<CopyId, (LocalTime, usize)>,
    due: LocalTime,
}

impl Asking {
    /// These are now all whose clients wait.
    pub fn replace(&mut self, writes: Vec<DirectWrite>) {
        let open = BTreeSet::from_iter(writes.iter().map(|it| (it.revision, it.key)));
        self.stopped.retain(|&(revision, key, _)| open.contains(&(revision, key)));
        self.open = writes;
    }

    /// Whether to ask the others for a stamp now. Only the holder answers.
    pub(super) fn poll(&mut self, now: LocalTime) -> bool {
        if now < self.due || self.open.is_empty() {
            return false;
        }
        self.due = now + PACE;
        self.open.iter().any(has_only_stops)
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        (!self.open.is_empty()).then_some(self.due)
    }

    /// What to send to a holder whose stamp has just come.
    pub(super) fn round(
        &mut self,
        now: LocalTime,
        holder: CopyId,
        echo: Stamp,
        revision: RevisionId,
    ) -> Vec<Direct> {
        // Stamps that the network has held up come all at once.
        let first = match self.rounds.get(&holder) {
            Some(&(last, _)) if now - last < PACE / 2 => return Vec::new(),
            Some(&(_, first)) => first,
            None => 0,
        };
        let mut datagrams = self.datagrams(now, revision);
        let first = if first < datagrams.len() { first } else { 0 };
        datagrams.rotate_left(first);
        datagrams.truncate(DATAGRAMS_PER_ROUND);
        self.rounds.insert(holder, (now, first + datagrams.len()));
        datagrams.into_iter().map(|stops| Direct::Stops { echo, revision, stops }).collect()
    }

    /// All that no holder is known to have carried out.
    fn datagrams(&self, now: LocalTime, revision: RevisionId) -> Vec<Vec<Stop>> {
        let (mut datagrams, mut room) = (Vec::<Vec<Stop>>::new(), 0);
        for write in &self.open {
            if write.revision != revision || !has_only_stops(write) {
                continue;
            }
            let owed = write.values.iter().filter(|it| !self.is_stopped(write, it.point));
            let owed = Vec::from_iter(owed.map(|it| (it.point, it.value)));
            for values in owed.chunks(VALUES_PER_DATAGRAM - 1) {
                if room <= values.len() {
                    datagrams.push(Vec::new());
                    room = VALUES_PER_DATAGRAM;
                }
                room -= values.len() + 1;
                let stop =
                    Stop { key: write.key, left: write.deadline - now, values: values.into() };
                datagrams.last_mut().expect("one has been begun").push(stop);
            }
        }
        datagrams
    }

    fn is_stopped(&self, write: &DirectWrite, point: PointId) -> bool {
        self.stopped.contains(&(write.revision, write.key, point))
    }

    /// Returns the news of the writes that this completes.
    pub(super) fn note_stopped(&mut self, revision: RevisionId, all: &[Stopped]) -> Vec<Request> {
        let mut last = BTreeMap::new();
        for Stopped { key, points, id, base } in all {
            self.stopped.extend(points.iter().map(|&point| (revision, *key, point)));
            last.insert(*key, (*id, *base));
        }
        let (mut open, mut taken) = (std::mem::take(&mut self.open), Vec::new());
        open.retain(|write| match last.get(&write.key) {
            Some(&(id, base)) if write.values.iter().all(|it| self.is_stopped(write, it.point)) => {
                taken.push(Request::Taken { asked: write.asked, id, base });
                false
            }
            _ => true,
        });
        self.open = open;
        taken
    }
}
