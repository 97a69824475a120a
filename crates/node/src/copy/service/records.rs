//! Reading the records, and acknowledging the system's alarms.

use std::time::{Duration, Instant};

use baton_api::{Record, RecordKind, RecordQuery, Records};
use baton_model::{Append, PointId};
use baton_points::{Key, Ledger};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::{Refusal, Service, Terms};
use crate::access::{Caller, Role};
use crate::copy::change_log::{Change, Outcome};
use crate::copy::records::{self, Remark, numbered};

/// For a token's earlier searches, and then for the archive. Together they are less than a client waits.
const WAIT_FOR_TURN: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_millis(2_500);
const LOOK_EVERY: Duration = Duration::from_millis(2);
const REPEAT_EVERY: Duration = Duration::from_millis(50);

impl Service {
    /// The newest records that meet a query.
    pub async fn records(&self, caller: &Caller, query: RecordQuery) -> Result<Records, Refusal> {
        self.records_for(Some(caller), query).await
    }

    /// The same, for a caller or for the copy itself.
    pub(super) async fn records_for(
        &self,
        caller: Option<&Caller>,
        query: RecordQuery,
    ) -> Result<Records, Refusal> {
        if !(1..=RecordQuery::MOST).contains(&query.count()) {
            return Err(Refusal::Invalid(format!("ask for 1 to {} records", RecordQuery::MOST)));
        }
        let may_lack = self.look(|thread, now| thread.may_lack_records(now));
        let archived = match self.archived(caller, &query).await {
            // Its last search is stuck on the disk.
            Err(_) if may_lack => None,
            found => found?,
        };
        let incomplete = may_lack || archived.is_none();
        let bulk_from_ms = if query.bulk { self.oldest_bulk_after_loss() } else { None };
        let latest =
            if incomplete { self.look(|thread, _| thread.records_in_log()) } else { Vec::new() };
        let bulk = self.latest_in(Ledger::Bulk, if query.bulk { usize::MAX } else { 0 });
        let [latest, bulk] = [latest, bulk.into_iter().rev().collect()].map(|all| {
            Vec::from_iter(records::order::listed(all).into_iter().filter(|it| query.admits(it)))
        });
        let parts = [(archived.unwrap_or_default(), false), (latest, true), (bulk, false)]
            .map(|(records, incomplete)| Records { records, incomplete, ..Records::default() });
        let merged = query.merge(&parts, records::unix_ms());
        let bulk_from_ms =
            bulk_from_ms.filter(|&from_ms| query.from_ms.unwrap_or(0) <= from_ms as i64);
        Ok(Records { incomplete, bulk_from_ms, ..merged })
    }

    /// The time of the oldest of programs' writes that is kept, if any has been dropped.
    fn oldest_bulk_after_loss(&self) -> Option<u64> {
        let book = self.lock().replica.book(Ledger::Bulk.name()).ok()?;
        let oldest = book.lines().next()?;
        (oldest.number > 1).then_some(oldest.unix_ms)
    }

    /// Asks the copies that it hears for their newest records, and waits for those, but no longer than this.
    pub(super) async fn await_others_records(&self, patience: Duration) {
        let began = Instant::now();
        self.lock().records.archivist.doubt();
        while began.elapsed() < patience && !self.lock().records.archivist.is_level() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// Tokens take turns, and each pays for its own search alone.
    async fn archived(
        &self,
        caller: Option<&Caller>,
        query: &RecordQuery,
    ) -> Result<Option<Vec<Record>>, Refusal> {
        let busy = "this token has too many searches under way; send fewer at once";
        let mut turn = None;
        if let Some(caller) = caller {
            let ours = timeout(WAIT_FOR_TURN, caller.turn_to_search()).await;
            turn = Some(ours.or(Err(Refusal::Busy(busy.into())))?);
        }
        // One more shows whether the answer is cut short.
        let query = RecordQuery { limit: Some(query.count() + 1), ..query.clone() };
        let ((waiter, answer), caller) = (oneshot::channel(), caller.cloned());
        self.look(|thread, _| {
            thread.records.archivist.search(Box::new(move |archive| {
                let (began, found) = (Instant::now(), archive.find(&query));
                if let Some(caller) = caller {
                    caller.settle(0, began.elapsed());
                }
                drop((waiter.send(found.ok()), turn));
            }));
        });
        Ok(timeout(PATIENCE, answer).await.ok().and_then(Result::ok).flatten())
    }

    /// The last so many lines of a ledger, newest first.
    pub(super) fn latest_in(&self, ledger: Ledger, count: usize) -> Vec<Record> {
        self.look(|thread, _| {
            let book = thread.replica.book(ledger.name()).unwrap_or_default();
            let lines = book.lines().rev().take(count);
            lines
                .filter_map(|it| records::record(&thread.line, &thread.replica, ledger, it))
                .collect()
        })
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
            let key = self.key_for(caller, terms, ("acknowledge", names));
            self.append_until_saved(terms, key, || self.latest().acknowledgements(caller, names))
                .await
        };
        let change = Change::Acknowledgement { alarms: names.len() };
        self.on_behalf_of(caller, Role::Operator, change, work, |()| Outcome::Done).await
    }

    /// Offers the log the lines that it is `owed`, until the key has been used, or without a key until there are none.
    pub(super) async fn append_until_saved(
        &self,
        terms: &Terms,
        key: Option<Key>,
        owed: impl Fn() -> Result<Option<Append>, Refusal>,
    ) -> Result<(), Refusal> {
        if !self.is_repeat(key.as_ref())? {
            terms.check_deadline()?;
        }
        let deadline = self.look(|thread, now| terms.last_moment(&thread.clock, now.local));
        while !self.is_repeat(key.as_ref())? {
            let lines = owed()?;
            if lines.is_none() && key.is_none() {
                break;
            }
            if self.lock().clock.now().local >= deadline {
                return Err(self.refusal(baton_points::Error::NoMajority));
            }
            self.change(|thread, now| match (lines, key.clone()) {
                (Some(lines), key) => thread.replica.handle_append_once(now, key, lines, deadline),
                (None, key) => {
                    if let Some(it) = key {
                        thread.replica.handle_key(now, it, deadline);
                    }
                }
            });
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
