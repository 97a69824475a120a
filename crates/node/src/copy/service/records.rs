//! Reading the records, and acknowledging the system's alarms.

use std::time::Duration;

use baton_api::{Record, RecordKind, RecordQuery, Records};
use baton_model::{Append, PointId};
use baton_points::Ledger;

use super::{Refusal, Service, Terms};
use crate::access::{Caller, Role};
use crate::copy::change_log::{Change, Outcome};
use crate::copy::records::{self, Remark, alarm_text, numbered};

/// The series of the process alarms' journal.
const JOURNAL: &str = "journal";
/// Those that are kept on disk.
pub(super) const KEPT: &[Ledger] =
    &[Ledger::Changes, Ledger::Alarms, Ledger::Takeovers, Ledger::Revisions];

/// For the archive's disk.
const PATIENCE: Duration = Duration::from_secs(1);
const REPEAT_EVERY: Duration = Duration::from_millis(50);

impl Service {
    /// The newest records that meet a query.
    pub async fn records(&self, query: RecordQuery) -> Result<Records, Refusal> {
        if !(1..=RecordQuery::MOST).contains(&query.count()) {
            return Err(Refusal::Invalid(format!("ask for 1 to {} records", RecordQuery::MOST)));
        }
        let ledgers = [KEPT, if query.bulk { &[Ledger::Bulk] } else { &[] }].concat();
        let mut found = self.latest().latest_records(&ledgers, |_, _, _| true)?;
        found.retain(|record| query.admits(record));
        let older =
            tokio::time::timeout(PATIENCE, self.archived(query.clone())).await.ok().flatten();
        let incomplete = older.is_none();
        found.extend(older.into_iter().flatten());
        Ok(Records { records: query.newest(found), incomplete })
    }

    /// One search at a time, so that a disk which hangs holds up one thread and no more.
    async fn archived(&self, query: RecordQuery) -> Option<Vec<Record>> {
        let archive = self.0.recording.searched.clone().lock_owned().await;
        tokio::task::spawn_blocking(move || archive.find(&query)).await.ok()?.ok()
    }

    /// What the log has of these ledgers and of the alarm journal. `is_wanted` takes a series, a number and a time.
    pub(super) fn latest_records(
        &self,
        ledgers: &[Ledger],
        is_wanted: impl Fn(&str, u64, u64) -> bool,
    ) -> Result<Vec<Record>, Refusal> {
        let mut found = self.ledgers_records(ledgers, &is_wanted)?;
        let rows = self
            .at_panel(|panel, _| panel.journal())?
            .into_iter()
            .map(|it| (it.unix_ms.unwrap_or(0), it));
        found.extend(rows.filter(|(unix_ms, it)| is_wanted(JOURNAL, it.sequence, *unix_ms)).map(
            |(unix_ms, it)| {
                let remark =
                    Remark::new(RecordKind::Alarm, it.name, alarm_text(it.state, &it.text));
                records::plain(
                    JOURNAL,
                    it.sequence,
                    unix_ms,
                    Remark { priority: Some(it.priority), ..remark },
                )
            },
        ));
        Ok(found)
    }

    /// The same, without the journal.
    pub(super) fn ledgers_records(
        &self,
        ledgers: &[Ledger],
        is_wanted: impl Fn(&str, u64, u64) -> bool,
    ) -> Result<Vec<Record>, Refusal> {
        let mut found = Vec::new();
        for &ledger in ledgers {
            let book = self.lock().replica.book(ledger.name());
            let (book, thread) = (book.map_err(|error| self.refusal(error))?, self.lock());
            let wanted = book.lines().filter(|it| is_wanted(ledger.name(), it.number, it.unix_ms));
            found.extend(
                wanted.filter_map(|it| records::record(&thread.line, &thread.replica, ledger, it)),
            );
        }
        Ok(found)
    }

    /// Whose write gave a point its present value, if the log still has that.
    pub(super) fn last_writer(&self, point: PointId) -> Option<String> {
        let replica = &self.lock().replica;
        let version = replica.saved_version(point);
        [Ledger::Changes, Ledger::Bulk].into_iter().find_map(|ledger| {
            let book = replica.book(ledger.name()).ok()?;
            let remarks = book.lines().rev().filter_map(Remark::of);
            let mut writes = remarks.filter_map(|(remark, write)| Some((remark, write?.version)));
            writes.find(|it| it.1 <= version).filter(|it| it.1 == version)?.0.who
        })
    }

    /// Acknowledges those of these system alarms that await it, for everyone.
    pub async fn acknowledge(
        &self,
        caller: &Caller,
        names: &[String],
        terms: &Terms,
    ) -> Result<(), Refusal> {
        let work = async {
            terms.check_deadline()?;
            self.enter_in_alarms(terms, || self.latest().acknowledgements(caller, names)).await
        };
        let change = Change::Acknowledgement { alarms: names.len() };
        self.on_behalf_of(caller, Role::Operator, change, work, |()| Outcome::Done).await
    }

    /// Offers the log the lines that it is `owed`, until there are none.
    pub(super) async fn enter_in_alarms(
        &self,
        terms: &Terms,
        owed: impl Fn() -> Result<Option<Append>, Refusal>,
    ) -> Result<(), Refusal> {
        let deadline = self.look(|thread, now| terms.last_moment(&thread.clock, now.local));
        while let Some(lines) = owed()? {
            if self.lock().clock.now().local >= deadline {
                return Err(self.refusal(baton_points::Error::NoMajority));
            }
            self.change(|thread, now| thread.replica.handle_append(now, lines, deadline));
            tokio::time::sleep(REPEAT_EVERY).await;
        }
        Ok(())
    }

    fn acknowledgements(
        &self,
        caller: &Caller,
        names: &[String],
    ) -> Result<Option<Append>, Refusal> {
        let seen = self.set_aside(self.overview_of_system());
        let book = self.lock().replica.book(Ledger::Alarms.name());
        let (book, recorder) = (book.map_err(|error| self.refusal(error))?, self.recorder());
        let standing = seen.system_alarms.iter().map(|it| (it, recorder.alarms.raising(it)));
        let all = standing.chain(seen.returned_alarms.iter().map(|it| (it, None)));
        let awaiting = all.filter(|(it, _)| !it.acknowledged && names.contains(&it.name));
        let remarks = awaiting.flat_map(|(it, raising)| {
            let remark = Remark::new(RecordKind::Acknowledgement, &it.name, "acknowledged");
            raising.into_iter().chain([remark.by(caller)])
        });
        let notes = remarks.map(|it| it.note(Ledger::Alarms));
        Ok(Some(numbered(Ledger::Alarms, (book.last() + 1..).zip(notes)))
            .filter(|it| !it.lines.is_empty()))
    }
}
