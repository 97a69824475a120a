//! Tells the log which lines of its ledgers this copy's archive has on disk, so that they [may go](Ledger::mark).

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use baton_api::Record;
use baton_model::{Append, BookLine, LocalTime, Now};
use baton_points::{LONGEST_WAIT, Ledger};

use super::archive::Archive;
use super::record;
use crate::copy::point_thread::PointThread;

const ASK_EVERY: Duration = Duration::from_secs(1);

pub struct Marks {
    /// From the archivist.
    answers: (Sender<Append>, Receiver<Append>),
    ask_at: LocalTime,
}

impl Default for Marks {
    fn default() -> Self {
        Self { answers: channel(), ask_at: LocalTime::default() }
    }
}

impl PointThread {
    /// From then on, lines wait for an archive.
    pub(super) fn begin_marks(&mut self, now: Now) {
        if self.records.marks.ask_at <= now.local
            && self.replica.book(Ledger::Changes.mark()).is_ok_and(|it| it.last() == 0)
            && self.replica.status(now).leader == Some(self.me)
        {
            self.records.marks.ask_at = now.local + ASK_EVERY;
            self.replica.handle_append(now, mark(Ledger::Changes, 0), now.local + LONGEST_WAIT);
        }
    }

    pub(super) fn move_marks(&mut self, now: Now) {
        for mark in self.records.marks.answers.1.try_iter() {
            self.replica.handle_append(now, mark, now.local + LONGEST_WAIT);
        }
        if now.local < self.records.marks.ask_at {
            return;
        }
        let mut lines = Vec::new();
        for line in self.replica.awaiting_archive() {
            lines.push((line.number, record(&self.line, &self.replica, Ledger::Changes, line)));
        }
        if lines.is_empty() {
            return;
        }
        self.records.marks.ask_at = now.local + ASK_EVERY;
        let answers = self.records.marks.answers.0.clone();
        self.records.archivist.search(Box::new(move |archive| {
            _ = last_synced(archive, &lines).map(|last| answers.send(mark(Ledger::Changes, last)));
        }));
    }
}

/// A quiet ledger can have lines that the archive has long dropped, so it is given them again.
fn last_synced(archive: &mut Archive, lines: &[(u64, Option<Record>)]) -> Option<u64> {
    for record in lines.iter().filter_map(|(_, record)| record.as_ref()) {
        archive.add(record);
    }
    let is_synced =
        |record: &Option<Record>| record.as_ref().is_none_or(|it| archive.has_synced(it));
    let (last, _) = lines.iter().take_while(|(_, record)| is_synced(record)).last()?;
    Some(*last)
}

fn mark(ledger: Ledger, last_archived: u64) -> Append {
    let line = BookLine { number: last_archived + 1, unix_ms: 0, body: [0].into() };
    Append { book: ledger.mark().into(), lines: vec![line], keep_from: None }
}
