//! Makes segments: of a closed journal, of the several files that a period has been left in, or of what was mended.

use std::fs::{self, File};
use std::io::{self, Write};
use std::sync::Arc;

use baton_adapter::lock;

use super::room::{is_lack_of_room, largest_file};
use super::{SEGMENT, Store, UNFINISHED};
use crate::merge::Merge;
use crate::segment::{self, Segment};
use crate::series::{PERIOD, Second, Source, aligned, extent};

impl Store {
    /// Seals one journal or merges one period, if any is due, and says whether it did.
    pub fn tidy(&self, now: Second) -> io::Result<bool> {
        let _sealing = lock(&self.sealing);
        self.remove(Segment::is_damaged);
        let abandoned = std::mem::take(&mut lock(&self.contents).abandoned);
        abandoned.into_iter().for_each(|path| drop(fs::remove_file(path)));
        let has_worked = self.seal_a_journal()? || self.merge_a_period(now)?;
        if !has_worked {
            self.drop_expired();
        }
        Ok(has_worked)
    }

    /// Saves a segment from another history.
    pub fn insert(&self, bytes: Vec<u8>) -> io::Result<()> {
        let _sealing = lock(&self.sealing);
        self.write(&bytes).map(|()| self.drop_expired())
    }

    fn seal_a_journal(&self) -> io::Result<bool> {
        let closed = lock(&self.contents).journals.first().filter(|it| !it.is_open).cloned();
        let Some(closed) = closed else { return Ok(false) };
        self.write(&segment::encode(&*closed.journal, None)?)?;
        lock(&self.contents).journals.retain(|it| it.path != closed.path);
        // One that stays is found at the next start, and sealed again.
        drop(fs::remove_file(closed.path));
        Ok(true)
    }

    fn merge_a_period(&self, now: Second) -> io::Result<bool> {
        let segments = lock(&self.contents).segments.clone();
        let most = largest_file(self.room()?);
        let period = |segment: &Segment| aligned(extent(segment.runs()).start, PERIOD);
        let is_due = |group: &&[Arc<Segment>]| {
            let size: u64 = group.iter().map(|segment| segment.size()).sum();
            group.len() > 1 && period(&group[0]).end <= now && size <= most
        };
        let group = segments.chunk_by(|a, b| period(a) == period(b)).rfind(is_due);
        let Some(group) = group.map(Vec::from) else { return Ok(false) };
        // Or those that are dropped for room would stay on the disk.
        drop(segments);
        let sources = Vec::from_iter(group.iter().map(|segment| segment.clone() as _));
        self.write(&segment::encode(&Merge::new(&sources, 0..Second::MAX), None)?)?;
        self.remove(|segment| group.iter().any(|merged| std::ptr::eq(&**merged, segment)));
        Ok(true)
    }

    /// A file appears whole, and is on the disk before any that it replaces is removed. If only newer ones could
    /// make room for it, it is the one that is dropped.
    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        let seconds = extent(Segment::in_memory(bytes.into())?.runs());
        let path = self.new_path(seconds.start, SEGMENT);
        let unfinished = path.with_extension(UNFINISHED);
        let write = || {
            let mut file = File::create(&unfinished)?;
            file.write_all(bytes).and_then(|()| file.sync_all())?;
            fs::rename(&unfinished, &path)
        };
        if let Err(error) = self.with_room(bytes.len(), seconds.start, write) {
            drop(fs::remove_file(&unfinished));
            if !is_lack_of_room(&error) {
                return Err(error);
            }
            let dropped_until = &mut lock(&self.contents).dropped_until;
            *dropped_until = seconds.end.max(*dropped_until);
            return Ok(());
        }
        let segment = Segment::open(path)?;
        lock(&self.contents).list(segment);
        File::open(&self.dir)?.sync_all()
    }

    fn remove(&self, is_unwanted: impl Fn(&Segment) -> bool) {
        let removed: Vec<_> =
            lock(&self.contents).segments.extract_if(.., |it| is_unwanted(it)).collect();
        removed.iter().for_each(|segment| segment.discard());
    }
}
