//! The plane's promises, checked after every step from what it shows to the outside.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::*;
use baton_points::*;

/// Reading every point after every step is affordable only on a small line.
const MOST_POINTS_READ: usize = 200;

type Versions = BTreeMap<PointId, Version>;

pub struct Promises {
    ids: Vec<PointId>,
    /// The latest saved version of each point.
    saved: Versions,
    /// By value, since no two writes share one.
    writes: BTreeMap<u64, Write>,
    open: BTreeMap<(CopyId, Ticket), u64>,
    values: BTreeMap<(PointId, Version), Option<f64>>,
    actions: BTreeMap<ActionId, Action>,
    copies: Vec<Seen>,
    /// Reseeding, or an old disk that nobody notices, may lose what was saved.
    pub may_lose_writes: bool,
}

struct Write {
    begun: LocalTime,
    points: Vec<PointId>,
    /// The latest version of anything saved before it began.
    after: Option<Version>,
    version: Option<Version>,
}

#[derive(Clone, Default)]
struct Seen {
    /// What it has shown, in any life.
    read: Versions,
    saved_at_start: Versions,
    saved_at_refresh: Versions,
    settings: BTreeMap<PointId, f64>,
}

impl Promises {
    pub fn new(line: &Line) -> Self {
        let is_small = line.catalog.len() <= MOST_POINTS_READ;
        Self {
            ids: line.catalog.ids().filter(|_| is_small).collect(),
            saved: Versions::new(),
            writes: BTreeMap::new(),
            open: BTreeMap::new(),
            values: BTreeMap::new(),
            actions: BTreeMap::new(),
            copies: vec![Seen::default(); line.copies.len()],
            may_lose_writes: false,
        }
    }

    pub fn started(&mut self, copy: CopyId) {
        let read = std::mem::take(&mut self.copies[copy.index()].read);
        self.copies[copy.index()] =
            Seen { read, saved_at_start: self.saved.clone(), ..Seen::default() };
    }

    pub fn write_begun(
        &mut self,
        now: Now,
        copy: CopyId,
        ticket: Ticket,
        points: &[PointId],
        value: f64,
    ) {
        let after = self.saved.values().max().copied();
        let write = Write { begun: now.local, points: points.to_vec(), after, version: None };
        assert!(self.writes.insert(value.to_bits(), write).is_none(), "the story reuses {value}");
        self.open.insert((copy, ticket), value.to_bits());
    }

    pub fn requested(&mut self, copy: CopyId, request: &Request) {
        let seen = &mut self.copies[copy.index()];
        match request {
            Request::Refresh(_) => seen.saved_at_refresh = self.saved.clone(),
            Request::Survive { reseed, .. } => self.may_lose_writes |= reseed,
            _ => {}
        }
    }

    pub fn observe(&mut self, now: Now, copy: CopyId, effect: &Effect) {
        match effect {
            Effect::Written(ticket, answer) => self.check_write(now, copy, *ticket, *answer),
            Effect::Notice(Notice::Settings(values)) => {
                for &(point, value) in values {
                    let before = self.copies[copy.index()].settings.insert(point, value);
                    let versions =
                        before.and_then(|v| self.version_of(v)).zip(self.version_of(value));
                    assert!(versions.is_none_or(|(a, b)| a < b), "a setting went backward");
                }
            }
            Effect::Notice(Notice::Refreshed { epoch, .. }) if !epoch.is_token() => {
                let seen = &self.copies[copy.index()];
                for (point, &saved) in &seen.saved_at_refresh {
                    let setting = *seen.settings.get(point).expect("a refresh missed a point");
                    assert!(
                        self.version_of(setting).is_none_or(|v| v >= saved),
                        "a refresh missed a write"
                    );
                }
            }
            Effect::Notice(Notice::Action(action)) => {
                let first = self.actions.entry(action.id.clone()).or_insert_with(|| action.clone());
                assert_eq!(first, action, "two records of one id were saved");
            }
            Effect::Event(Event::Misfit(from)) => {
                panic!("{copy:?} could not use a message from {from:?}")
            }
            _ => {}
        }
    }

    fn version_of(&self, value: f64) -> Option<Version> {
        self.writes.get(&value.to_bits())?.version
    }

    fn check_write(
        &mut self,
        now: Now,
        copy: CopyId,
        ticket: Ticket,
        answer: Result<Written, Error>,
    ) {
        let write = self.writes.get_mut(&self.open.remove(&(copy, ticket)).unwrap()).unwrap();
        assert!(now.local - write.begun < Duration::from_secs(2), "a write was answered late");
        let Ok(Written { version, saved }) = answer else { return };
        write.version = Some(version);
        if saved {
            assert!(
                write.after < Some(version) || self.may_lose_writes,
                "a later write came earlier in the order"
            );
            for &point in &write.points {
                self.saved.entry(point).and_modify(|v| *v = version.max(*v)).or_insert(version);
            }
        }
    }

    pub fn check_reads(&mut self, now: Now, copy: CopyId, replica: &Replica) {
        let Ok(readings) = replica.read(now, &self.ids) else { return };
        let seen = &mut self.copies[copy.index()];
        for (&point, reading) in self.ids.iter().zip(&readings) {
            let Some(version) = reading.version else { continue };
            let first = *self.values.entry((point, version)).or_insert(reading.value);
            assert_eq!(first, reading.value, "one version of {point:?} has two values");
            if !self.may_lose_writes {
                let saved = seen.saved_at_start.get(&point).copied();
                assert!(saved <= Some(version), "{copy:?} lacks a saved write of {point:?}");
                assert!(
                    seen.read.get(&point) <= Some(&version),
                    "{copy:?} went back on {point:?} from {:?} to {reading:?}",
                    seen.read[&point]
                );
                seen.read.insert(point, version);
            }
            let write = reading.value.and_then(|value| self.writes.get_mut(&value.to_bits()));
            if let Some(write) =
                write.filter(|w| w.points.contains(&point) && version > Version::INITIAL)
            {
                write.version = Some(version);
                let is_whole =
                    write.points.iter().all(|p| readings[p.index()].version >= Some(version));
                assert!(is_whole, "{copy:?} shows a part of a batch");
            }
        }
    }
}
