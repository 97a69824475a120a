//! Reads a file of format 8, for the migration. Its saves are among today's, so only its heading sets it apart.

use baton_model::{Owner, Roster};
use serde::Serialize;

use super::{FORMAT, Loss, OpenError, Recovered, Store, decode, read, read_save, replay};
use crate::disk::{Disk, MemoryDisk, frames};
use crate::{Mark, State, View};

/// A file's format and owner, and the birth that it names.
type Heading = (u32, Owner, u64);

/// Whether the file has this format.
pub fn is_format_8(file: &[u8]) -> bool {
    heading(file).is_some_and(|(format, _, _)| format == 8)
}

/// Whether the file has today's format, and a copy has written it. The migration names no birth.
pub fn has_been_opened(file: &[u8]) -> bool {
    heading(file).is_some_and(|(format, _, born)| format == FORMAT && born > 0)
}

/// What a copy of that release would find on the disk.
pub fn read_format_8(
    mut disk: impl Disk,
    owner: &Owner,
    roster: Roster,
) -> Result<Recovered, OpenError> {
    read(&mut disk, 8, owner, roster)
}

/// The same log in today's format. If it `is_old`, it is marked so.
pub fn convert_format_8(
    mut log: Recovered,
    owner: &Owner,
    is_old: bool,
) -> Result<Vec<u8>, OpenError> {
    if is_old {
        log.label.loss.get_or_insert(Loss::Old);
    }
    let mut disk = MemoryDisk::default();
    Store::install(&mut disk, owner, log)?;
    Ok(disk.read()?)
}

/// What has been saved in a file of either format, whoever owns it.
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
        if format != 8 && format != FORMAT {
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
