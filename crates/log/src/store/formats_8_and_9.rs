//! Reads a file of format 8 or 9, for the migration. Their saves are among today's, so only the heading sets them apart.

use baton_model::{Owner, Roster};
use serde::Serialize;

use super::{FORMAT, Loss, OpenError, Recovered, Store, decode, read, read_save, replay};
use crate::disk::{Disk, MemoryDisk, frames};
use crate::history::History;
use crate::{Mark, State, View};

/// A file's format and owner, and the birth that it names.
type Heading = (u32, Owner, u64);

/// The file's format, if it is one of these.
pub fn earlier_format(file: &[u8]) -> Option<u32> {
    heading(file).map(|(format, _, _)| format).filter(|format| (8..FORMAT).contains(format))
}

/// Whether the file has today's format, and a copy has written it. The migration names no birth.
pub fn has_been_opened(file: &[u8]) -> bool {
    heading(file).is_some_and(|(format, _, born)| format == FORMAT && born > 0)
}

/// What a copy of the release that had this format would find on the disk.
pub fn read_earlier(
    mut disk: impl Disk,
    format: u32,
    owner: &Owner,
    roster: Roster,
) -> Result<Recovered, OpenError> {
    read(&mut disk, format, owner, roster)
}

/// The same log in today's format. If it `is_old`, it is marked so.
///
/// Each copy has taken its last snapshot at another entry, and today's rules may make more of an entry than its own
/// release did. So that copies agree on what their entries add up to, it takes the furthest of the line's committed
/// `states` that it passes through. A log that ends before that one is sent it as a snapshot.
pub fn convert_earlier(
    mut log: Recovered,
    states: &[State],
    owner: &Owner,
    is_old: bool,
) -> Result<Vec<u8>, OpenError> {
    if is_old {
        log.label.loss.get_or_insert(Loss::Old);
    }
    let committed = log.history.committed().index();
    let passed = states.iter().filter(|it| it.mark().index() >= committed);
    let passed = passed.filter(|it| log.history.contains(it.mark()));
    if let Some(state) = passed.max_by_key(|it| it.mark().index()) {
        let mut history = History::new(state.clone().into());
        for later in log.history.after(state.mark().index()) {
            history.append(later.entry.clone());
        }
        log.history = history;
    }
    let mut disk = MemoryDisk::default();
    Store::install(&mut disk, owner, log)?;
    Ok(disk.read()?)
}

/// What has been saved in a file of one of these formats or of today's, whoever owns it.
#[derive(Debug, PartialEq)]
pub struct Progress {
    /// Its [extent](Recovered::extent).
    pub extent: (View, Mark),
    /// See [`Recovered::has_unsaved`].
    pub has_unsaved: bool,
    /// What it is marked with, or shows by its contents.
    pub loss: Option<Loss>,
}

impl Progress {
    /// Nothing, if the file is empty or has another format.
    pub fn of(file: &[u8]) -> Option<Self> {
        let (format, _, _) = heading(file)?;
        if !(8..=FORMAT).contains(&format) {
            return None;
        }
        let mut reader = frames::Reader::new(file);
        reader.frame()?;
        // The first save replaces this state.
        let mut log = Recovered::of(State::first(Roster::of(1, 0), []).into());
        let damage = replay(&mut reader, &mut log, read_save).ok()?;
        let loss = damage.or(log.loss());
        Some(Self { extent: log.extent(), has_unsaved: log.has_unsaved(), loss })
    }
}

/// The very saves of a sound file, under a heading that names no birth. So a new file of them does not count as a backup.
pub fn without_birth(file: &[u8]) -> Option<Vec<u8>> {
    let (format, owner, _) = heading(file)?;
    let mut reader = frames::Reader::new(file);
    reader.frame()?;
    let mut moved = frames::frame(0, &(format, owner, 0_u64));
    while let Some(payload) = reader.frame() {
        moved.extend(frames::frame(moved.len(), &Verbatim(payload)));
        moved.extend(frames::seal(moved.len()));
        reader.skip_seal();
    }
    // Zeros show that nothing has been cut off.
    moved.resize(moved.len() + 2 * frames::SEAL, 0);
    Some(moved)
}

/// Bytes that are encoded already.
struct Verbatim<'a>(&'a [u8]);

impl Serialize for Verbatim<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        use serde::ser::SerializeTuple;
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        for byte in self.0 {
            tuple.serialize_element(byte)?;
        }
        tuple.end()
    }
}

fn heading(file: &[u8]) -> Option<Heading> {
    decode(frames::Reader::new(file).frame()?).ok()
}
