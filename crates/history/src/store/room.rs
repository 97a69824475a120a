//! Keeps a store within its retention, its share of the disk and the disk itself, by dropping the oldest.

use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::time::Instant;
use std::{fs, io};

use baton_adapter::lock;

use super::Store;
use crate::series::{Second, Source, extent, seconds_in};

/// The copy may share the disk, so this much is left free, or a twentieth of a small one.
const RESERVE: u64 = 256 << 20;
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
    /// Drops what began before `start` until `write` can add so many bytes. Gives the room that the whole store has.
    pub(super) fn with_room(
        &self,
        bytes: usize,
        start: Second,
        write: impl Fn() -> io::Result<()>,
    ) -> io::Result<u64> {
        // A file that someone is reading is removed only afterwards, so the disk is asked once.
        let room = self.room()?;
        loop {
            let needed = lock(&self.contents).size() + bytes as u64;
            match if needed <= room { write() } else { Err(StorageFull.into()) } {
                Err(error) if is_lack_of_room(&error) => {
                    let words = if needed > self.retention.bytes { AT_LIMIT } else { DISK_FULL };
                    lock(&self.contents).was_full = Some((Instant::now(), words));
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

    pub(super) fn drop_expired(&self) {
        let after_oldest = || -> u64 {
            lock(&self.contents).segments.iter().skip(1).map(|it| seconds_in(it.runs())).sum()
        };
        while after_oldest() >= self.retention.seconds && self.drop_oldest(Second::MAX) {}
    }

    /// Drops the oldest segment or closed journal, if it began before `limit`.
    fn drop_oldest(&self, limit: Second) -> bool {
        let mut contents = lock(&self.contents);
        let segment = contents.segments.first().map(|it| extent(it.runs()));
        let journal = contents.journals.first().filter(|it| !it.is_open);
        let journal = journal.map(|it| extent(it.journal.runs()));
        let oldest = segment.iter().chain(&journal).min_by_key(|seconds| seconds.start);
        let Some(oldest) = oldest.filter(|seconds| seconds.start < limit) else { return false };
        contents.dropped_until = contents.dropped_until.max(oldest.end);
        if Some(oldest) == segment.as_ref() {
            let segment = contents.segments.remove(0);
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
