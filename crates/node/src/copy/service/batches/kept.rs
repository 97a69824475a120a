//! Each copy takes the batches that end out of the log's books, which are small, and into its own archive.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::{self as api, BatchRecord, KeptBatch, KeptBatches};
use baton_files::batch_archive::{BatchArchive, BatchId, Edition, pack};
use baton_model::BatchUnit;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::timeout;

use super::marks::Mark;
use super::{Refusal, Service, record};
use crate::access::Caller;

/// By then every copy has the line's records of a batch's last moments.
const SETTLED_AFTER: Duration = Duration::from_secs(2);
/// For the disk. It is less than a client waits.
const PATIENCE: Duration = Duration::from_secs(2);
/// The most files that one request reads.
pub(super) const MOST_READ: usize = 500;
const PAGE_BYTES: usize = 512 << 10;

pub struct Keeper {
    progress: Arc<Mutex<Progress>>,
    /// A disk that hangs takes no more threads than this.
    turns: Arc<Semaphore>,
}

#[derive(Default)]
struct Progress {
    /// By unit: every batch that had ended by this line of its book is kept.
    kept_through: BTreeMap<String, u64>,
    /// By unit: its first batch that is not.
    marks: BTreeMap<String, Mark>,
    /// When each of the others was first seen as it is.
    seen_at: BTreeMap<(BatchId, u64), Instant>,
    /// The archive's, when those books were last read from their beginnings.
    losses: u64,
}

impl Progress {
    /// The log may still have a batch whose file no other copy could replace.
    fn go_back_after_losses(&mut self, archive: &BatchArchive) {
        let losses = archive.losses();
        if losses != self.losses && !archive.is_in_doubt() {
            self.losses = losses;
            self.kept_through.clear();
            self.marks.clear();
        }
    }
}

impl Default for Keeper {
    fn default() -> Self {
        Self { progress: Arc::default(), turns: Arc::new(Semaphore::new(2)) }
    }
}

impl Service {
    /// Call this once a second. It costs little unless a unit's book has new lines.
    pub(in super::super) fn keep_batches_if_due(&self) {
        let Ok(mut progress) = self.0.keeper.progress.clone().try_lock_owned() else { return };
        progress.go_back_after_losses(&self.archive());
        for (unit, &mark) in &progress.marks {
            // The next look tries again.
            _ = self.give_up_kept_batches(unit, mark);
        }
        if !self.units_with_news(&progress).is_empty() {
            let service = self.clone();
            // The next look tries again.
            tokio::spawn(async move { _ = service.keep_batches(&mut progress, false).await });
        }
    }

    /// A batch's record: from the archive, unless the log has more of it.
    pub async fn best_record(
        &self,
        caller: &Caller,
        unit: &str,
        number: u32,
    ) -> Result<Option<BatchRecord>, Refusal> {
        let (archive, mut in_log) = (self.archive(), self.batch_record(unit, number)?);
        let kept = archive.list(None, 1, |id| id.number == number && id.unit == unit).pop();
        let is_whole = in_log.as_ref().is_some_and(|record| record.batch.began_ms.is_some());
        let is_as_good = |(id, edition): &(BatchId, Edition)| match &in_log {
            Some(record) if is_whole => {
                *id == BatchId::of(record) && *edition >= final_edition(record)
            }
            Some(record) => record.batch.has_ended(),
            None => true,
        };
        if let Some((id, _)) = kept.filter(is_as_good) {
            match self.read_kept(vec![id], |_, _, record| record).await {
                Ok(mut found) if !found.is_empty() => return Ok(found.pop()),
                _ if in_log.is_some() => {}
                Ok(_) => return Err(lacking()),
                Err(refusal) => return Err(refusal),
            }
        }
        match &mut in_log {
            Some(record) => _ = self.add_interventions(Some(caller), record).await?,
            None if self.may_lack_batches() && self.has_given(unit, number)? => {
                return Err(lacking());
            }
            None => {}
        }
        Ok(in_log)
    }

    /// Makes up each unit's `last` so many with those that only the archive has. `with_former` adds the units that only it has.
    pub async fn add_kept_batches(
        &self,
        units: &mut Vec<api::BatchUnit>,
        last: usize,
        with_former: bool,
    ) -> Result<(), Refusal> {
        let archive = self.archive();
        if with_former {
            let mut names = BTreeSet::from_iter(units.iter().map(|it| it.unit.clone()));
            let is_new = |id: &BatchId| names.insert(id.unit.clone());
            for (BatchId { unit, .. }, _) in archive.list(None, usize::MAX, is_new) {
                let (recipes, phases, batches, next, starting, live_state) = Default::default();
                let quality = api::Quality::Good;
                units.push(api::BatchUnit {
                    unit,
                    recipes,
                    phases,
                    batches,
                    next,
                    starting,
                    live_state,
                    quality,
                });
            }
        }
        // A unit's first batch is the one that orders name, and must be this line's own.
        if last <= 1 {
            return Ok(());
        }
        for api::BatchUnit { unit, batches, .. } in units {
            let has_several = batches.len() > 1;
            let cut_off = batches.pop_if(|oldest| has_several && oldest.began_ms.is_none());
            let is_missing = |id: &BatchId| {
                id.unit == *unit
                    && batches
                        .iter()
                        .all(|it| (it.number, it.began_ms.unwrap_or(0)) != (id.number, id.began_ms))
            };
            let missing =
                archive.list(None, last.saturating_sub(batches.len()).min(MOST_READ), is_missing);
            let ids = missing.into_iter().map(|(id, _)| id).collect();
            let kept = self.read_kept(ids, |_, _, record| record.batch).await?;
            batches.extend(cut_off.filter(|batch| kept.iter().all(|it| it.number != batch.number)));
            batches.extend(kept);
        }
        Ok(())
    }

    /// A page of the archive's files. The first has every batch that had ended when it was asked for.
    pub async fn kept_batches(&self, before: Option<String>) -> Result<KeptBatches, Refusal> {
        // A copy that has just heard of another has yet to compare its files with that one's.
        let began = Instant::now();
        while self.may_lack_batches() && began.elapsed() < super::PATIENCE {
            tokio::time::sleep(super::LOOK_EVERY).await;
        }
        let before = self.begin_page(before, true).await?;
        let listed = self.archive().list(before.as_ref(), MOST_READ / 2, |_| true);
        let ids = Vec::from_iter(listed.iter().map(|(id, _)| id.clone()));
        let file =
            |name, packed, record: BatchRecord| KeptBatch { name, lot: record.batch.lot, packed };
        let mut batches = self.read_kept(ids, file).await?;
        let incomplete = batches.len() < listed.len() || self.may_lack_batches();
        let mut bytes = 0;
        batches.retain(|batch| {
            let has_room = bytes < PAGE_BYTES;
            bytes += batch.packed.len();
            has_room
        });
        let next = batches.last().map(|batch| batch.name.clone());
        Ok(KeptBatches { batches, next, incomplete, missing: self.archive().missing() })
    }

    /// Where a page of the archive begins. For the first, it keeps the batches that have only just ended.
    pub(super) async fn begin_page(
        &self,
        before: Option<String>,
        must_confirm: bool,
    ) -> Result<Option<BatchId>, Refusal> {
        if let Some(name) = before {
            let wrong =
                || Refusal::Invalid("`before` must be the `next` of an earlier page".into());
            return Ok(Some(BatchId::parse(&name).ok_or_else(wrong)?.0));
        }
        if must_confirm {
            self.confirm(&[]).await?;
        }
        let progress = timeout(PATIENCE, self.0.keeper.progress.lock()).await;
        self.keep_batches(&mut *progress.or(Err(slow_disk()))?, true).await?;
        Ok(None)
    }

    /// What `take` makes of each of these files' name, bytes and record. One that is damaged or gone is left out.
    pub(super) async fn read_kept<T: Send + 'static>(
        &self,
        ids: Vec<BatchId>,
        take: impl Fn(String, Vec<u8>, BatchRecord) -> T + Send + 'static,
    ) -> Result<Vec<T>, Refusal> {
        let count = ids.len();
        if count == 0 {
            return Ok(Vec::new());
        }
        let read = move |archive: &BatchArchive| {
            let mut all = Vec::new();
            for id in &ids {
                match archive.read(id) {
                    Ok((edition, packed, record)) => {
                        all.push(take(id.name(edition), packed, record))
                    }
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    Err(error) => return Err(error),
                }
            }
            Ok(all)
        };
        let all = self.at_the_disk(read).await?;
        if all.len() < count {
            self.lock().records.archivist.doubt_batches();
        }
        Ok(all)
    }

    pub(super) fn archive(&self) -> Arc<BatchArchive> {
        self.lock().records.archivist.batches.clone()
    }

    pub(super) fn may_lack_batches(&self) -> bool {
        let archivist = &self.lock().records.archivist;
        !archivist.batches.is_open()
            || archivist.batches.is_in_doubt()
            || archivist.is_fetching()
            || archivist.is_failing()
    }

    /// Whether a unit's numbers have come so far.
    fn has_given(&self, unit: &str, number: u32) -> Result<bool, Refusal> {
        let newest = record::batches(&*self.book_of(unit)?).next().and_then(|it| it.number());
        Ok(number > 0 && Some(number) < newest)
    }

    /// Each with the number of its book's last line.
    fn units_with_news(&self, progress: &Progress) -> Vec<(String, u64)> {
        let replica = &self.lock().replica;
        let mut all = Vec::new();
        for name in replica.names_of_books() {
            if let Some(unit) = BatchUnit::owner_of(&name)
                && let Ok(book) = replica.book(&name)
                && progress.kept_through.get(unit) != Some(&book.last())
            {
                all.push((unit.into(), book.last()));
            }
        }
        all
    }

    /// If it `is_wanted_now`, a batch that has only just ended is kept as a draft.
    async fn keep_batches(
        &self,
        progress: &mut Progress,
        is_wanted_now: bool,
    ) -> Result<(), Refusal> {
        let archive = self.archive();
        if !archive.is_open() {
            return Err(slow_disk());
        }
        progress.go_back_after_losses(&archive);
        for (unit, last_line) in self.units_with_news(progress) {
            let (book, notes) = (self.book_of(&unit)?, self.notes_of(&unit)?);
            // A reseed can take a book back.
            let through = progress.kept_through.get(&unit).copied().filter(|&it| it < last_line);
            let (mut records, mut mark) = (Vec::new(), None);
            for saved in record::batches(&book) {
                mark.get_or_insert(saved.mark());
                if Some(saved.last_line()) < through {
                    break;
                }
                if !saved.is_cut_off() {
                    records.push((saved.mark(), saved.record(self.line(), &unit, &notes)));
                }
            }
            let mut has_all = true;
            for (its_mark, record) in records.into_iter().filter(|(_, it)| it.batch.has_ended()) {
                let (id, edition) = (BatchId::of(&record), final_edition(&record));
                if !archive.lacks(&id, edition) {
                    continue;
                }
                let seen_at =
                    progress.seen_at.entry((id, edition.last_line)).or_insert_with(Instant::now);
                let is_settled = seen_at.elapsed() >= SETTLED_AFTER;
                if !((is_settled || is_wanted_now) && self.keep_batch(record, is_settled).await?) {
                    (has_all, mark) = (false, Some(its_mark));
                }
            }
            progress.marks.extend(mark.map(|mark| (unit.clone(), mark)));
            if has_all {
                progress.seen_at.retain(|(id, _), _| id.unit != unit);
                progress.kept_through.insert(unit, last_line);
            }
        }
        Ok(())
    }

    /// Returns whether its file is final.
    async fn keep_batch(&self, mut record: BatchRecord, is_settled: bool) -> Result<bool, Refusal> {
        let (id, best) = (BatchId::of(&record), final_edition(&record));
        let draft = Edition { is_final: false, ..best };
        let may_be_final = is_settled && !self.look(|thread, now| thread.may_lack_records(now));
        if !may_be_final && !self.archive().lacks(&id, draft) {
            return Ok(false);
        }
        let is_final = self.add_interventions(None, &mut record).await? && may_be_final;
        let edition = if is_final { best } else { draft };
        let added =
            self.at_the_disk(move |archive| archive.add(&id, edition, &pack(&record))).await;
        added.inspect_err(|_| self.lock().records.archivist.note_refused_batch())?;
        Ok(is_final)
    }

    async fn at_the_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&BatchArchive) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Refusal> {
        let (archive, turns) = (self.archive(), self.0.keeper.turns.clone());
        let done = async {
            let turn = turns.acquire_owned().await;
            let work = move || (work(&archive), turn).0;
            tokio::task::spawn_blocking(work).await.expect("a panic ends the process")
        };
        timeout(PATIENCE, done).await.or(Err(slow_disk()))?.map_err(|error| {
            Refusal::Unavailable(format!(
                "this copy cannot use its ended batches: {error}; ask another"
            ))
        })
    }
}

fn final_edition(record: &BatchRecord) -> Edition {
    Edition { last_line: record.lines.last().map_or(0, |row| row.line), is_final: true }
}

fn slow_disk() -> Refusal {
    Refusal::Unavailable(
        "this copy's disk has not given its ended batches in time; ask again".into(),
    )
}

fn lacking() -> Refusal {
    Refusal::Unavailable("this copy has yet to fetch that batch; ask another".into())
}
