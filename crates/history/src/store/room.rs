//! Keeps a store within its share of the disk and the disk itself, by dropping the oldest.

use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use baton_adapter::lock;

use super::Store;
use super::contents::{Sealed, Shortage};
use super::spells::Spell;
use crate::series::Second;

/// The copy may share the disk, so this much is left free, or a twentieth of a small one.
const RESERVE: u64 = 256 << 20;
/// A quota does not show in a disk's free room, so only trying tells that it has been raised.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(60);
const AT_LIMIT: &str = "it is full, and drops the oldest history early; raise `disk_mib`";
const DISK_FULL: &str = "its disk is full, so it drops the oldest history early";

/// Where there is little room, files are kept small, so that dropping one leaves most of the past.
pub fn largest_file(room: u64) -> u64 {
    room / 4
}

pub fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), StorageFull | QuotaExceeded)
}

impl Store {
    /// Drops what was recorded before `start` until `write` can add so many bytes. Gives the room that the whole store has.
    pub(super) fn with_room(
        &self,
        bytes: usize,
        start: (Spell, Second),
        write: impl Fn() -> io::Result<()>,
    ) -> io::Result<u64> {
        // A file that someone is reading is removed only afterwards, so the disk is asked once.
        let room = self.room()?;
        loop {
            let needed = lock(&self.contents).size() + bytes as u64;
            match if needed <= room { write() } else { Err(StorageFull.into()) } {
                Err(error) if is_lack_of_room(&error) => {
                    let words = if needed > self.retention.bytes { AT_LIMIT } else { DISK_FULL };
                    let (at, room) = (Instant::now(), (needed > room).then_some(room));
                    lock(&self.contents).shortage = Some(Shortage { at, words, room });
                    if !self.drop_oldest(start) {
                        return Err(error);
                    }
                }
                result => return result.map(|()| room),
            }
        }
    }

    pub(super) fn room(&self) -> io::Result<u64> {
        fs::create_dir_all(&self.dir)?;
        let disk = rustix::fs::statvfs(&self.dir)?;
        let [free, whole] =
            [disk.f_bavail, disk.f_blocks].map(|it| it.saturating_mul(disk.f_frsize));
        let ours = free.saturating_add(lock(&self.contents).size());
        Ok(ours.saturating_sub(RESERVE.min(whole / 20)).min(self.retention.bytes))
    }

    /// There is no room for what is older than this.
    pub fn crowded_out_until(&self) -> Second {
        let contents = lock(&self.contents);
        contents.shortage.and_then(|_| contents.earliest()).unwrap_or(0)
    }

    /// Once there is more room, what was dropped is wanted back.
    pub(super) fn look_for_room(&self) -> io::Result<()> {
        let room = self.room()?;
        let is_over = |shortage: &mut Shortage| match shortage.room {
            Some(then) => room > then + then / 16,
            None => shortage.at.elapsed() > TRY_AGAIN_AFTER,
        };
        let mut contents = lock(&self.contents);
        contents.losses += u64::from(contents.shortage.take_if(is_over).is_some());
        Ok(())
    }

    /// Drops the oldest segment or closed journal, if it was recorded before `limit`.
    fn drop_oldest(&self, limit: (Spell, Second)) -> bool {
        let mut contents = lock(&self.contents);
        let believed = contents.believed();
        let segment = contents.segments.iter().map(|it| believed.age(it.start())).zip(0..).min();
        let journal = contents.journals.first().filter(|it| !it.is_open);
        let journal = journal.map(|it| believed.age(it.start()));
        let oldest = segment.map(|(age, _)| age).into_iter().chain(journal).min();
        let Some(oldest) = oldest.filter(|&it| it < believed.age(limit)) else { return false };
        if let Some((_, place)) = segment.filter(|&(age, _)| age == oldest) {
            let Sealed { segment, path, .. } = contents.segments.remove(place);
            contents.discarded.push((path, Arc::downgrade(&segment)));
            drop(contents);
            segment.discard();
        } else {
            let path = contents.journals.remove(0).path;
            drop(contents);
            drop(fs::remove_file(path));
        }
        true
    }
}
