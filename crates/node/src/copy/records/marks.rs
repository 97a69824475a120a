//! Tells the log which lines of its ledgers this copy's archive has on disk, so that they [may go](Ledger::mark).

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use baton_api::Record;
use baton_model::{Append, BookLine, LocalTime, Now};
use baton_points::{LONGEST_WAIT, Ledger};

use super::archive::Archive;
use super::render;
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
        for ledger in Ledger::ARCHIVED {
            let lines = self.replica.awaiting_archive(ledger).into_iter();
            let lines = Vec::from_iter(
                lines.map(|(number, it)| (number, render(&self.line, &self.replica, &it).0)),
            );
            if lines.is_empty() {
                continue;
            }
            self.records.marks.ask_at = now.local + ASK_EVERY;
            let answers = self.records.marks.answers.0.clone();
            self.records.archivist.search(Box::new(move |archive| {
                _ = last_synced(archive, &lines).map(|last| answers.send(mark(ledger, last)));
            }));
        }
    }
}

/// A quiet ledger can have lines that the archive has long dropped, so it is given them again.
fn last_synced(archive: &mut Archive, lines: &[(u64, Vec<Record>)]) -> Option<u64> {
    lines.iter().flat_map(|it| &it.1).for_each(|it| archive.add(it));
    let synced = lines.iter().take_while(|line| line.1.iter().all(|it| archive.has_synced(it)));
    Some(synced.last()?.0)
}

fn mark(ledger: Ledger, last_archived: u64) -> Append {
    let line = BookLine { number: last_archived + 1, unix_ms: 0, body: [0].into() };
    Append { book: ledger.mark().into(), lines: vec![line], keep_from: None }
}
