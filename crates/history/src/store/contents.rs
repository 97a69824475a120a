//! The list of what a store has. Nothing here touches the disk.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::journal::Journal;
use crate::segment::Segment;
use crate::series::{PERIOD, Second, Source, extent};

/// So many journals wait in memory for a disk that fails or has stalled. Older ones are mended later.
const MOST_JOURNALS: usize = 8;
/// Longer than a period, so that a disk which stays full is reported without a break.
const FULL_IS_TOLD_FOR: Duration = Duration::from_secs(2 * PERIOD as u64);

#[derive(Default)]
pub struct Contents {
    /// By their first seconds.
    pub segments: Vec<Arc<Segment>>,
    /// Only the last can be open.
    pub journals: Vec<Unsealed>,
    /// The files of journals that memory had no room for.
    pub abandoned: Vec<PathBuf>,
    pub dropped_until: Second,
    /// When lack of room last cost something that should have been kept, and the words for that.
    pub was_full: Option<(Instant, &'static str)>,
    /// The words for a file that is left alone.
    pub unread: Option<String>,
}

/// A journal, and how much of it its file has.
#[derive(Clone)]
pub struct Unsealed {
    pub journal: Arc<Journal>,
    pub path: PathBuf,
    pub saved_frames: usize,
    pub size: u64,
    /// Whether it takes more seconds.
    pub is_open: bool,
}

impl Unsealed {
    pub fn is_saved(&self) -> bool {
        self.saved_frames == self.journal.frames()
    }
}

impl Contents {
    pub fn sources(&self) -> Vec<Arc<dyn Source>> {
        let sound = self.segments.iter().filter(|segment| !segment.is_damaged());
        let journals = self.journals.iter().map(|it| it.journal.clone() as _);
        sound.map(|segment| segment.clone() as _).chain(journals).collect()
    }

    pub fn size(&self) -> u64 {
        let journals = self.journals.iter().map(|journal| journal.size);
        self.segments.iter().map(|segment| segment.size()).chain(journals).sum()
    }

    pub fn lack_of_room(&self) -> Option<&'static str> {
        self.was_full.filter(|(at, _)| at.elapsed() < FULL_IS_TOLD_FOR).map(|(_, words)| words)
    }

    pub fn begin(&mut self, journal: Unsealed) {
        self.journals.iter_mut().for_each(|earlier| earlier.is_open = false);
        if self.journals.len() >= MOST_JOURNALS {
            self.abandoned.push(self.journals.remove(0).path);
        }
        self.journals.push(journal);
    }

    pub fn list(&mut self, segment: Segment) {
        let start = extent(segment.runs()).start;
        let place = self.segments.partition_point(|other| extent(other.runs()).start <= start);
        self.segments.insert(place, Arc::new(segment));
    }
}
