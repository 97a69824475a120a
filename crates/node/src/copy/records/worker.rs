//! What the [archivist](super::archivist)'s thread does in one turn. It is told the time, so a test can run days of it.

use std::time::{Duration, Instant};
use std::{io, mem};

use baton_api::Record;
use baton_model::{Copies, CopyId};

use super::archive::Archive;
use super::coverage::{Company, Inquiry, Verdict, gap_from};
use super::exchange::Exchange;
use crate::transport::records::{Coverage, RecordParcel as Parcel};

/// Records share one sync in this time, which the log's ledgers bridge.
const SYNC_AFTER: Duration = Duration::from_secs(1);
/// A burst could overflow those, so this much is synced at once.
const SYNC_AT_BYTES: usize = 16 << 10;
/// A gap begins up to this long before its blackout.
const NOTE_COVERAGE_EVERY: Duration = Duration::from_secs(5);

/// Something to do with the archive. Each token has one waiting at most.
pub type Search = Box<dyn FnOnce(&mut Archive) + Send>;

/// What a turn is given.
#[derive(Default)]
pub struct Tray {
    pub records: Vec<Record>,
    pub weight: usize,
    pub parcels: Vec<(CopyId, Parcel)>,
    pub has_doubt: bool,
    pub has_overflowed: bool,
    pub is_urgent: bool,
    pub heard: Copies,
    pub company: Company,
    pub is_closing: bool,
}

pub struct Worker {
    pub archive: Archive,
    pub exchange: Exchange,
    pub is_failing: bool,
    inquiry: Inquiry,
    sync_at: Option<Instant>,
    note_at: Instant,
    cannot_write: bool,
    cannot_note: bool,
    is_closed: bool,
}

impl Worker {
    pub fn start(mut archive: Archive, now: Instant) -> Self {
        if let Err(error) = archive.seal() {
            tracing::warn!("cannot add checksums to the older records: {error}");
        }
        // The first turn reports a failure.
        _ = archive.follow_files();
        archive.recover();
        Self {
            archive,
            exchange: Exchange::default(),
            is_failing: false,
            inquiry: Inquiry::default(),
            sync_at: None,
            note_at: now,
            cannot_write: false,
            cannot_note: false,
            is_closed: false,
        }
    }

    /// Returns what is to be sent. The `search` comes after the sync, so it shows nothing urgent that a crash could take.
    pub fn take_turn(
        &mut self,
        now: Instant,
        now_ms: u64,
        mut tray: Tray,
        search: Option<Search>,
    ) -> Vec<(CopyId, Parcel)> {
        let edition = self.archive.edition();
        let looked = self.archive.follow_files();
        if tray.has_overflowed {
            self.archive.lose_coverage();
        }
        for record in &tray.records {
            self.archive.add(record);
        }
        let (mut outgoing, bytes) = (Vec::new(), self.archive.unwritten_bytes());
        for (from, parcel) in mem::take(&mut tray.parcels) {
            let answer = self.exchange.handle(now, from, parcel, &mut self.archive);
            outgoing.extend(answer.map(|answer| (from, answer)));
        }
        // What we had to fetch may be on one other disk only.
        tray.is_urgent |= self.archive.unwritten_bytes() != bytes;
        self.is_closed |= tray.is_closing;

        let synced = self.sync_if_due(now, &tray);
        if let Some(search) = search
            && looked.is_ok()
        {
            search(&mut self.archive);
        }
        let has_lost_some = edition != self.archive.edition();
        if tray.has_doubt || has_lost_some {
            self.exchange.doubt(now, has_lost_some);
        }
        let result = looked.and(synced).and_then(|()| self.inquire(now, now_ms, &tray));
        let result = result.and(self.note_if_due(now, now_ms, &tray));
        let is_failing = result.is_err() || self.cannot_write || self.cannot_note;
        let was_failing = mem::replace(&mut self.is_failing, is_failing);
        if let Err(error) = result
            && !was_failing
        {
            tracing::error!("cannot keep the records: {error}");
        }
        outgoing.extend(self.exchange.poll(now, self.asked(tray.heard)));
        outgoing
    }

    pub fn has_sync_due(&self) -> bool {
        self.sync_at.is_some()
    }

    /// When the next turn is due.
    pub fn deadline(&self, now: Instant, heard: Copies) -> Instant {
        let retry = self.is_failing.then(|| now + SYNC_AFTER);
        let others = [self.sync_at, self.exchange.deadline(self.asked(heard)), retry];
        others.into_iter().flatten().fold(self.note_at, Instant::min)
    }

    fn asked(&self, heard: Copies) -> Copies {
        if self.is_failing { Copies::default() } else { heard }
    }

    fn sync_if_due(&mut self, now: Instant, tray: &Tray) -> io::Result<()> {
        let bytes = self.archive.unwritten_bytes();
        if bytes == 0 {
            return Ok(());
        }
        let is_urgent = tray.is_urgent || bytes >= SYNC_AT_BYTES || now >= self.note_at;
        let is_due = self.is_closed || *self.sync_at.get_or_insert(now + SYNC_AFTER) <= now;
        if is_due || is_urgent && !self.cannot_write {
            return self.sync();
        }
        if is_urgent { self.archive.write_to_reserve() } else { Ok(()) }
    }

    fn sync(&mut self) -> io::Result<()> {
        let result = self.archive.write();
        (self.sync_at, self.cannot_write) = (None, self.archive.unwritten_bytes() > 0);
        result
    }

    /// Finds out from the other copies whether records have been lost, and if they may have, records that.
    fn inquire(&mut self, now: Instant, now_ms: u64, tray: &Tray) -> io::Result<()> {
        let ours = self.archive.coverage();
        if ours == Coverage::Whole || self.cannot_write {
            return Ok(());
        }
        let Some(mut all) = self.exchange.coverages(tray.heard) else { return Ok(()) };
        all.push(ours);
        match self.inquiry.judge(now, now_ms, tray.company, &all) {
            Verdict::Wait => return Ok(()),
            Verdict::NoneLost => {}
            Verdict::MayBeLost(from_ms) => self.archive.add(&gap_from(from_ms)),
        }
        self.sync()?;
        self.archive.regain_coverage();
        self.note_at = now;
        Ok(())
    }

    fn note_if_due(&mut self, now: Instant, now_ms: u64, tray: &Tray) -> io::Result<()> {
        if now < self.note_at && !tray.is_closing {
            return Ok(());
        }
        // The others may make records of which a copy that is cut off knows nothing.
        let sure_ms = (tray.company >= Company::Majority).then_some(now_ms);
        let result = self.archive.note_coverage(sure_ms, self.is_closed);
        self.cannot_note = result.is_err();
        self.note_at = now + if self.cannot_note { SYNC_AFTER } else { NOTE_COVERAGE_EVERY };
        result
    }
}
