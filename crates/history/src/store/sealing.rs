//! Makes segments: of a closed journal, of the several files that a period has been left in, or of what was mended.

use std::fs::{self, File};
use std::io;
use std::sync::Arc;

use baton_adapter::lock;

use super::contents::Sealed;
use super::folder::write_whole;
use super::room::{is_lack_of_room, largest_file};
use super::spells::Spell;
use super::{SEGMENT, Store, adds_to};
use crate::merge::Merge;
use crate::segment::{self, Segment};
use crate::series::{PERIOD, Second, Source, aligned, extent};

impl Store {
    /// Seals one journal or merges one period, if any is due, and says whether it did.
    pub fn tidy(&self, now: Second) -> io::Result<bool> {
        let _sealing = lock(&self.sealing);
        self.see_to_damage();
        let abandoned = std::mem::take(&mut lock(&self.contents).abandoned);
        for path in abandoned {
            _ = fs::remove_file(path);
        }
        let has_worked = self.seal_a_journal()? || self.merge_a_period(now)?;
        if !has_worked {
            self.drop_expired(now)?;
        }
        Ok(has_worked)
    }

    /// Saves a segment from another history.
    pub fn insert(&self, bytes: &[u8]) -> io::Result<()> {
        let _sealing = lock(&self.sealing);
        let spell = lock(&self.contents).timeline.spell;
        self.write(bytes, spell)
    }

    /// A damaged file stays until all its seconds have been mended, since it may be the last that has them.
    fn see_to_damage(&self) {
        let mut damaged = lock(&self.contents).segments.clone();
        damaged.retain(|it| it.segment.is_damaged());
        for sealed in damaged {
            match adds_to(&self.sources(), &[sealed.segment.clone() as _], sealed.seconds()) {
                true => sealed.segment.try_again(),
                false => self.remove(&[sealed]),
            }
        }
    }

    fn seal_a_journal(&self) -> io::Result<bool> {
        let closed = lock(&self.contents).journals.first().filter(|it| !it.is_open).cloned();
        let Some(closed) = closed else { return Ok(false) };
        self.write(&segment::encode(&*closed.journal, None)?, closed.spell)?;
        lock(&self.contents).journals.retain(|it| it.path != closed.path);
        // One that stays is found at the next start, and sealed again.
        drop(fs::remove_file(closed.path));
        Ok(true)
    }

    fn merge_a_period(&self, now: Second) -> io::Result<bool> {
        let mut segments = Vec::from_iter(lock(&self.contents).own().cloned());
        segments.retain(|it| !it.segment.is_damaged());
        let most = largest_file(self.room()?);
        let period = |sealed: &Sealed| aligned(sealed.seconds().start, PERIOD);
        let is_due = |group: &&[Sealed]| {
            let size: u64 = group.iter().map(|it| it.segment.size()).sum();
            group.len() > 1 && period(&group[0]).end <= now && size <= most
        };
        // Two spells may claim the same seconds, and it may yet turn out that the other is right.
        let mut groups = segments.chunk_by(|a, b| (a.spell, period(a)) == (b.spell, period(b)));
        let Some(group) = groups.rfind(is_due).map(Vec::from) else { return Ok(false) };
        // Or those that are dropped for room would stay on the disk.
        drop(segments);
        let sources = Vec::from_iter(group.iter().map(|it| it.segment.clone() as _));
        let merged = segment::encode(&Merge::new(&sources, 0..Second::MAX), None);
        // One that turns out to be damaged is left out the next time.
        if let Ok(merged) = merged {
            self.write(&merged, group[0].spell)?;
            self.remove(&group);
        }
        Ok(true)
    }

    /// A file is on the disk before any that it replaces is removed. If only newer ones could make room for it, it is the one that is dropped.
    fn write(&self, bytes: &[u8], spell: Spell) -> io::Result<()> {
        let start = extent(Segment::in_memory(bytes.into())?.runs()).start;
        let path = self.new_path(start, spell, SEGMENT);
        let write = || {
            let kept_since = lock(&self.contents).kept_since;
            self.keep_since(kept_since.min(start))?;
            write_whole(&path, bytes)
        };
        if let Err(error) = self.with_room(bytes.len(), (spell, start), write) {
            return if is_lack_of_room(&error) { Ok(()) } else { Err(error) };
        }
        let segment = Segment::open(path.clone())?;
        lock(&self.contents).list(segment, path);
        File::open(&self.dir)?.sync_all()
    }

    pub(super) fn remove(&self, unwanted: &[Sealed]) {
        let is_wanted = |sealed: &Sealed| unwanted.iter().all(|it| it.path != sealed.path);
        let mut contents = lock(&self.contents);
        contents.segments.retain(is_wanted);
        contents
            .discarded
            .extend(unwanted.iter().map(|it| (it.path.clone(), Arc::downgrade(&it.segment))));
        for it in unwanted.iter() {
            it.segment.discard();
        }
    }
}
