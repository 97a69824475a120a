//! The point thread's part in keeping the records: it renders each as its entry is applied, and carries parcels.

use std::time::Instant;

use baton_api::{Record, RecordKind, State, Wait};
use baton_model::{Copies, CopyId, LocalTime, NodeId, Now};
use baton_points::{Ledger, Recorded};

use super::clock::{self, Clocks};
use super::coverage::Company;
use super::exchange::unpack;
use super::keys::Answers;
use super::marks::Marks;
use super::render::plain;
use super::survivors::Survivors;
use super::{Archivist, Remark, old_journal, record};
use crate::copy::point_thread::PointThread;
use crate::copy::report::waits;
use crate::transport::Payload;
use crate::transport::records::RecordParcel;

pub struct Feed {
    pub archivist: Archivist,
    pub clocks: Clocks,
    pub survivors: Survivors,
    pub(super) marks: Marks,
    pub(super) answers: Answers,
    /// When our driver last began to say how it has found the alarms.
    pub(super) found_at: LocalTime,
    /// Whether the log may hold records that the archivist has not been given.
    is_in_doubt: bool,
}

impl Feed {
    pub fn to(archivist: Archivist) -> Self {
        let (clocks, survivors, marks, answers, found_at) = Default::default();
        Self { archivist, clocks, survivors, marks, answers, found_at, is_in_doubt: true }
    }
}

impl PointThread {
    pub fn keep_record(&mut self, recorded: &Recorded) {
        match recorded {
            Recorded::Line(ledger, line) => {
                let records = Vec::from_iter(record(&self.line, &self.replica, *ledger, line));
                if !self.records.archivist.keep(records) {
                    self.doubt_records();
                }
            }
            Recorded::Unknown => self.doubt_records(),
        }
    }

    pub fn hear_of_records(&mut self, now: LocalTime, from: CopyId, parcel: RecordParcel) {
        match parcel {
            RecordParcel::News(packed) => self.keep_news(unpack(&packed)),
            RecordParcel::Key(parcel) => self.hear_of_key(now, from, parcel),
            parcel => self.records.archivist.hear(from, parcel),
        }
    }

    /// Those that were made outside the log, here or at another copy.
    pub(super) fn keep_news(&mut self, records: Vec<Record>) {
        if !self.records.archivist.keep_at_once(records) {
            self.doubt_records();
        }
    }

    fn doubt_records(&mut self) {
        self.records.is_in_doubt = true;
        self.records.archivist.doubt();
    }

    /// A record that we have missed is best had from a copy that made it at the time. So the log is asked last.
    pub fn tend_records(&mut self, now: Now) {
        let copies = self.line.roster().copy_ids();
        clock::correct_by(self.records.clocks.correction(now.local, clock::hosts_ms(), copies));
        let heard = self.transport.links().filter_map(|(node, _, heard)| match node {
            NodeId::Copy(copy) if now.local - heard? < self.line.timing.lease => Some(copy),
            _ => None,
        });
        let Feed { archivist, is_in_doubt, .. } = &self.records;
        let heard = Copies::from_iter(heard);
        archivist.set_heard(heard, self.company(heard));
        if *is_in_doubt
            && archivist.is_level()
            && !archivist.is_failing()
            && !self.replica.awaits_revision()
            && self.state(now) != State::CatchingUp
        {
            let mut records = self.records_in_log();
            records.extend(self.gap_in_records());
            self.records.is_in_doubt = !archivist.keep(records);
        }
        self.record_found_alarms(now.local);
        self.begin_marks(now);
        if !self.records.is_in_doubt && !self.records.archivist.is_failing() {
            self.move_marks(now);
        }
    }

    fn company(&self, heard: Copies) -> Company {
        let (roster, present) = (self.line.roster(), heard.iter().chain([self.me]).collect());
        if !roster.voters.is_majority(present) {
            Company::Few
        } else if roster.copy_ids().all(|copy| present.contains(copy)) {
            Company::All
        } else {
            Company::Majority
        }
    }

    pub fn send_parcels_of_records(&mut self, now: LocalTime) {
        for (to, parcel) in self.records.archivist.take_outgoing() {
            if parcel.is_routine() {
                self.transport.post(now, to.into(), Payload::Records(parcel));
            } else {
                self.transport.send(now, to.into(), &Payload::Records(parcel));
            }
        }
    }

    pub fn records_in_log(&self) -> Vec<Record> {
        let (line, replica) = (&*self.line, &self.replica);
        let all = || replica.latest_records();
        let worded = all().filter_map(|(ledger, it)| (ledger == Ledger::Journal).then_some(it));
        let mut records = old_journal::records(line, &replica.dormant_values(), worded);
        records.extend(all().filter_map(|(ledger, entry)| record(line, replica, ledger, entry)));
        records
    }

    /// The record that names the changes which the log has dropped, and no archive has. Every copy makes the same.
    fn gap_in_records(&self) -> Option<Record> {
        let (_, oldest) =
            self.replica.latest_records().find(|&(ledger, _)| ledger == Ledger::Changes)?;
        let archivist = &self.records.archivist;
        let has_all_past = !archivist.has_dropped_any();
        let gap = archivist.recent().gap_before(oldest.number, has_all_past)?;
        let text = format!(
            "changes {} to {} are in no archive within reach, and alarms of their time may be missing too",
            gap.start,
            gap.end - 1
        );
        let remark = Remark::new(RecordKind::Gap, "records", text);
        Some(plain("a gap", oldest.number, oldest.unix_ms, remark))
    }

    /// Whether the line may have records that the archive lacks.
    pub fn may_lack_records(&self, now: Now) -> bool {
        let (points, lacking) =
            (self.replica.status(now), self.records.archivist.progress().lacking);
        self.records.is_in_doubt
            || self.records.archivist.is_fetching()
            || self.records.archivist.may_owe_a_gap()
            || self.records.archivist.is_failing()
            || self.line.roster().copy_ids().any(|it| lacking.contains(it))
            || points.cut_off
            || points.is_stale
    }

    /// Whether it has yet to fetch the records of every copy that it hears. It may have none from before its start.
    pub fn lacks_most_records(&self) -> bool {
        let archivist = &self.records.archivist;
        let has_none = archivist.progress().known.iter().next().is_none();
        has_none && archivist.is_fetching() && !archivist.is_failing()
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
