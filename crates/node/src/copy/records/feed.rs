//! The point thread's part in keeping the records: it renders each as its entry is applied, and carries parcels.

use std::collections::BTreeSet;
use std::time::Instant;

use baton_api::{State, Wait};
use baton_model::{LocalTime, NodeId, Now};
use baton_points::Recorded;

use super::marks::Marks;
use super::{Archivist, render};
use crate::copy::point_thread::PointThread;
use crate::copy::report::waits;
use crate::transport::Payload;

pub struct Feed {
    pub archivist: Archivist,
    pub(super) marks: Marks,
    /// Whether the log may hold records that the archivist has not been given.
    is_in_doubt: bool,
}

impl Feed {
    pub fn to(archivist: Archivist) -> Self {
        Self { archivist, marks: Marks::default(), is_in_doubt: true }
    }
}

impl PointThread {
    pub fn keep_record(&mut self, recorded: &Recorded) {
        let (records, is_all) = render(&self.line, &self.replica, recorded);
        if !(self.records.archivist.keep(records) && is_all) {
            self.records.is_in_doubt = true;
            self.records.archivist.doubt();
        }
    }

    /// A record that we have missed is best had from a copy that made it at the time. So the log is asked last.
    pub fn tend_records(&mut self, now: Now) {
        let heard = self.transport.links().filter_map(|(node, _, heard)| match node {
            NodeId::Copy(copy) if now.local - heard? < self.line.timing.lease => Some(copy),
            _ => None,
        });
        let Feed { archivist, is_in_doubt, .. } = &self.records;
        archivist.set_heard(heard.collect());
        if *is_in_doubt
            && archivist.is_level()
            && !archivist.is_failing()
            && !self.replica.awaits_revision()
            && self.state(now) != State::CatchingUp
        {
            self.records.is_in_doubt = !archivist.keep(self.records_in_log());
        }
        self.begin_marks(now);
        if !self.records.is_in_doubt && !self.records.archivist.is_failing() {
            self.move_marks(now);
        }
    }

    pub fn send_parcels_of_records(&mut self, now: LocalTime) {
        for (to, parcel) in self.records.archivist.take_outgoing() {
            self.transport.send(now, to.into(), &Payload::Records(parcel));
        }
    }

    pub fn records_in_log(&self) -> Vec<baton_api::Record> {
        let latest = self.replica.latest_records();
        let all = latest.iter().flat_map(|it| render(&self.line, &self.replica, it).0);
        // The ring comes last, and repeats the entries that have lines.
        let mut seen = BTreeSet::new();
        all.filter(|it| seen.insert((it.unix_ms, it.number, it.series.clone()))).collect()
    }

    /// Whether the line may have records that the archive lacks.
    pub fn may_lack_records(&self, now: Now) -> bool {
        let (points, lacking) =
            (self.replica.status(now), self.records.archivist.progress().lacking);
        self.records.is_in_doubt
            || self.records.archivist.is_fetching()
            || self.records.archivist.is_failing()
            || self.line.roster().copy_ids().any(|it| lacking.contains(it))
            || points.cut_off
            || points.is_stale
    }

    /// See [`Status::has_records_of`](baton_api::Status::has_records_of).
    pub fn has_records_of(&self) -> Option<Vec<String>> {
        let (archivist, line) = (&self.records.archivist, &self.line);
        let progress = archivist.progress();
        let whole = progress.level.within(progress.known);
        let copies = line.roster().copy_ids().filter(|&it| whole.contains(it));
        (!archivist.is_failing()).then(|| copies.map(|it| line.name_of(it).to_owned()).collect())
    }

    /// If the records, or the file of requests, cannot be kept.
    pub fn trouble_with_records(&self) -> Option<Wait> {
        let is_failing =
            self.record_health.is_failing(Instant::now()) || self.records.archivist.is_failing();
        is_failing.then(waits::for_record_of_changes)
    }

    /// That, or that another copy may have the last of some.
    pub fn wait_for_records(&self, state: State) -> Option<Wait> {
        let is_fetching = state != State::CatchingUp && self.records.archivist.is_fetching();
        self.trouble_with_records().or_else(|| {
            is_fetching.then(|| Wait {
                reason: "it is fetching the records that the other copies have".into(),
                remedy: "wait, and replace no other copy meanwhile".into(),
            })
        })
    }
}
