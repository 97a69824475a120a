//! The thread that keeps a gateway's list of outputs on its disk, for its next life.

use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc;

use baton_devices::{DrivenDevice, Seen};
use baton_files::disk::OutputsFile;
use baton_os::threads;

/// Outputs that have left the map, each with the number by which the list has them.
pub type Left = Vec<(usize, DrivenDevice)>;

pub enum Note {
    /// The digest of a revision, its outputs, and more that have left.
    Mapped(u32, Vec<DrivenDevice>, Left),
    /// An address that has been left safe may be put to another use, and must not be written again.
    Ended(usize),
    /// Nor must one that has been given up. It stays listed until the next edit, which takes a person's word.
    Abandoned(usize),
    /// By actuator.
    Seen(BTreeMap<String, Seen>),
    AreSafe(bool),
}

#[derive(Default)]
struct List {
    digest: u32,
    driven: Vec<DrivenDevice>,
    left: BTreeMap<usize, DrivenDevice>,
    are_safe: bool,
}

pub fn keep(file: OutputsFile) -> io::Result<mpsc::Sender<Note>> {
    let ((notes, noted), mut list) = (mpsc::channel(), List::default());
    threads::spawn("outputs", move || {
        while let Ok(first) = noted.recv() {
            for note in [first].into_iter().chain(noted.try_iter()) {
                list.take(note);
            }
            let listed = Vec::from_iter(list.driven.iter().chain(list.left.values()));
            let saved = file.save(&listed);
            if let Err(error) = saved.and(file.mark_as_safe(list.are_safe && list.left.is_empty()))
            {
                tracing::warn!(
                    "cannot note the outputs, so one may stay on after a crash: {error}"
                );
            }
        }
    })?;
    Ok(notes)
}

impl List {
    fn take(&mut self, note: Note) {
        match note {
            Note::Mapped(digest, driven, more) => {
                (self.digest, self.driven) = (digest, driven);
                self.left.retain(|_, it| it.abandoned_under.is_none_or(|it| it == digest));
                self.left.extend(more);
            }
            Note::Ended(number) => _ = self.left.remove(&number),
            Note::Abandoned(number) => {
                self.left.entry(number).and_modify(|it| it.abandoned_under = Some(self.digest));
            }
            Note::Seen(seen) => {
                for it in self.driven.iter_mut() {
                    it.note(&seen);
                }
            }
            Note::AreSafe(now) => self.are_safe = now,
        }
    }
}
