//! All that one history has: files that never change, and the last few seconds in memory.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use baton_adapter::lock;

use crate::frame::Frame;
use crate::merge::Merge;
use crate::segment::{self, Segment};
use crate::series::{PERIOD, Second, Source, aligned, extent, seconds_in};

/// Each file repeats every name and first value, so short ones are merged by the minute, and those by the period.
const COMPACTED_SPANS: [Second; 2] = [PERIOD, MINUTE];
const MINUTE: Second = 60;
/// A span's last seconds have been saved, or mended, this long after its end.
const SETTLED_AFTER: Second = 8;
/// So many seconds wait in memory for a disk that has stalled. Older ones are mended later.
const MOST_FRAMES: usize = 30;
/// The copy may share the disk, so this much is left free, or a twentieth of a small one.
const RESERVE: u64 = 256 << 20;
/// Longer than a period, so that a disk which stays full is reported without a break.
const FULL_IS_TOLD_FOR: Duration = Duration::from_secs(2 * PERIOD as u64);
const EXTENSION: &str = "history";
const UNFINISHED: &str = "unfinished";

#[derive(Clone, Copy)]
pub struct Limits {
    /// Counted as recorded and not by the calendar, so that a wrong clock deletes nothing.
    pub seconds: u64,
    pub bytes: u64,
}

pub struct Store {
    dir: PathBuf,
    limits: Limits,
    /// Never held while the disk is waited for.
    contents: Mutex<Contents>,
    /// Held by whoever changes the files.
    writing: Mutex<()>,
}

#[derive(Default)]
struct Contents {
    /// By their first seconds.
    segments: Vec<Arc<Segment>>,
    frames: VecDeque<Arc<dyn Source>>,
    dropped_until: Second,
    was_full_at: Option<Instant>,
}

impl Store {
    /// Whatever is damaged or unfinished is removed.
    pub fn open(dir: PathBuf, limits: Limits) -> io::Result<Self> {
        fs::create_dir_all(&dir)?;
        let store = Self { dir, limits, contents: Mutex::default(), writing: Mutex::default() };
        for entry in fs::read_dir(&store.dir)? {
            let path = entry?.path();
            if path.ends_with(UNFINISHED) {
                fs::remove_file(path)?;
            } else if path.extension().is_some_and(|extension| extension == EXTENSION) {
                match Segment::open(path.clone()) {
                    Ok(segment) => store.list(segment),
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                        tracing::warn!("removes {}: {error}", path.display());
                        fs::remove_file(path)?;
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(store)
    }

    pub fn sources(&self) -> Vec<Arc<dyn Source>> {
        let contents = lock(&self.contents);
        let sound = contents.segments.iter().filter(|segment| !segment.is_damaged());
        sound.map(as_source).chain(contents.frames.iter().cloned()).collect()
    }

    /// What is older than this has been dropped, and is not wanted back.
    pub fn dropped_until(&self) -> Second {
        lock(&self.contents).dropped_until
    }

    /// Whether lack of room has lately cost something that should have been kept.
    pub fn is_full(&self) -> bool {
        lock(&self.contents).was_full_at.is_some_and(|at| at.elapsed() < FULL_IS_TOLD_FOR)
    }

    pub fn record(&self, frame: Frame) {
        let frames = &mut lock(&self.contents).frames;
        if frames.len() == MOST_FRAMES {
            frames.pop_front();
        }
        frames.push_back(Arc::new(frame));
    }

    /// Saves the seconds that are in memory.
    pub fn flush(&self) -> io::Result<()> {
        let _writing = lock(&self.writing);
        let frames: Vec<_> = lock(&self.contents).frames.iter().cloned().collect();
        let minute_of = |frame: &Arc<dyn Source>| aligned(extent(frame.runs()).start, MINUTE);
        for frames in frames.chunk_by(|a, b| minute_of(a) == minute_of(b)) {
            self.write(segment::encode(&Merge::new(frames, minute_of(&frames[0])), None)?)?;
            let is_saved = |frame: &_| frames.iter().any(|saved| Arc::ptr_eq(saved, frame));
            lock(&self.contents).frames.retain(|frame| !is_saved(frame));
        }
        self.trim();
        Ok(())
    }

    /// Saves a segment from another history.
    pub fn insert(&self, bytes: Vec<u8>) -> io::Result<()> {
        let _writing = lock(&self.writing);
        self.write(bytes).map(|()| self.trim())
    }

    /// Merges the files of one span that is over, if any has several, and says whether it did.
    pub fn compact(&self, now: Second) -> io::Result<bool> {
        let _writing = lock(&self.writing);
        self.remove(Segment::is_damaged);
        let Some(group) = COMPACTED_SPANS.iter().find_map(|&span| self.several_in(span, now))
        else {
            return Ok(false);
        };
        let sources: Vec<_> = group.iter().map(as_source).collect();
        self.write(segment::encode(&Merge::new(&sources, 0..Second::MAX), None)?)?;
        self.remove(|segment| group.iter().any(|merged| std::ptr::eq(&**merged, segment)));
        Ok(true)
    }

    fn several_in(&self, span: Second, now: Second) -> Option<Vec<Arc<Segment>>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for segment in &lock(&self.contents).segments {
            let seconds = extent(segment.runs());
            let end = aligned(seconds.start, span).end;
            if seconds.end <= end && end.saturating_add(SETTLED_AFTER) <= now {
                groups.entry(end).or_default().push(segment.clone());
            }
        }
        groups.into_values().rfind(|group| group.len() > 1)
    }

    /// A file appears whole, and is on the disk before any that it replaces is removed.
    fn write(&self, bytes: Vec<u8>) -> io::Result<()> {
        let seconds = extent(Segment::in_memory(bytes.clone())?.runs());
        fs::create_dir_all(&self.dir)?;
        while self.spare_room()? < bytes.len() as u64 && self.drop_oldest_for_room() {}
        let unfinished = self.dir.join(UNFINISHED);
        let write = || {
            let mut file = File::create(&unfinished)?;
            file.write_all(&bytes).and_then(|()| file.sync_all())
        };
        while let Err(error) = write() {
            use io::ErrorKind::{QuotaExceeded, StorageFull};
            if !(matches!(error.kind(), StorageFull | QuotaExceeded) && self.drop_oldest_for_room())
            {
                drop(fs::remove_file(&unfinished));
                return Err(error);
            }
        }
        let unique = baton_os::random::number() as u32;
        let name = format!("{}-{}-{unique:08x}.{EXTENSION}", seconds.start, seconds.end);
        let path = self.dir.join(name);
        fs::rename(unfinished, &path)?;
        File::open(&self.dir)?.sync_all()?;
        Segment::open(path).map(|segment| self.list(segment))
    }

    fn spare_room(&self) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(&self.dir)?;
        let [free, whole] =
            [disk.f_bavail, disk.f_blocks].map(|it| it.saturating_mul(disk.f_frsize));
        Ok(free.saturating_sub(RESERVE.min(whole / 20)))
    }

    fn trim(&self) {
        let after_oldest = || -> u64 {
            lock(&self.contents).segments.iter().skip(1).map(|it| seconds_in(it.runs())).sum()
        };
        while after_oldest() >= self.limits.seconds && self.drop_oldest() {}
        // With room for the next file, and for a merged one beside its parts.
        let needed = || {
            let contents = lock(&self.contents);
            let sizes = contents.segments.iter().map(|segment| segment.size());
            sizes.clone().sum::<u64>() + sizes.max().unwrap_or_default()
        };
        while needed() > self.limits.bytes && self.drop_oldest_for_room() {}
    }

    fn drop_oldest_for_room(&self) -> bool {
        lock(&self.contents).was_full_at = Some(Instant::now());
        self.drop_oldest()
    }

    /// Unless it is the only one.
    fn drop_oldest(&self) -> bool {
        let mut contents = lock(&self.contents);
        if contents.segments.len() < 2 {
            return false;
        }
        let oldest = contents.segments.remove(0);
        contents.dropped_until = contents.dropped_until.max(extent(oldest.runs()).end);
        drop(contents);
        oldest.discard();
        true
    }

    fn list(&self, segment: Segment) {
        let (segments, start) = (&mut lock(&self.contents).segments, extent(segment.runs()).start);
        let place = segments.partition_point(|other| extent(other.runs()).start <= start);
        segments.insert(place, Arc::new(segment));
    }

    fn remove(&self, is_unwanted: impl Fn(&Segment) -> bool) {
        let removed: Vec<_> =
            lock(&self.contents).segments.extract_if(.., |it| is_unwanted(it)).collect();
        removed.iter().for_each(|segment| segment.discard());
    }
}

fn as_source(segment: &Arc<Segment>) -> Arc<dyn Source> {
    segment.clone()
}
