//! The list of what a store has. Nothing here touches the disk.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use super::spells::{Believed, Spell, Timeline};
use crate::journal::Journal;
use crate::segment::Segment;
use crate::series::{PERIOD, Second, Source, extent};

/// So many journals wait in memory for a disk that fails or has stalled. Older ones are mended later.
const MOST_JOURNALS: usize = 8;
/// Longer than a period, so that a disk which stays full is reported without a break.
const FULL_IS_TOLD_FOR: Duration = Duration::from_secs(2 * PERIOD as u64);

#[derive(Default)]
pub struct Contents {
    /// By their spells, and then by their first seconds.
    pub segments: Vec<Sealed>,
    /// Only the last can be open.
    pub journals: Vec<Unsealed>,
    /// The files of journals that memory had no room for.
    pub abandoned: Vec<PathBuf>,
    pub timeline: Timeline,
    /// All that is older has expired. So a file of that time has been put back, and stays.
    pub kept_since: Second,
    /// See [`Store::compared_until`](super::Store::compared_until).
    pub compared_until: Second,
    /// See [`Store::losses`](super::Store::losses).
    pub losses: u64,
    pub shortage: Option<Shortage>,
    /// The segments that we have given up. Their files stay for as long as they are being read.
    pub discarded: Vec<(PathBuf, Weak<Segment>)>,
    /// The words for a segment that is left alone, and for any other such file.
    pub unread_segment: Option<String>,
    pub unread: Option<String>,
}

/// The last time that lack of room cost something which should have been kept.
#[derive(Clone, Copy)]
pub struct Shortage {
    pub at: Instant,
    pub words: &'static str,
    /// What the store then had, unless the disk refused what it seemed to have room for.
    pub room: Option<u64>,
}

#[derive(Clone)]
pub struct Sealed {
    pub segment: Arc<Segment>,
    pub path: PathBuf,
    pub spell: Spell,
    /// Whether it has been counted as a loss.
    is_missed: bool,
}

impl Sealed {
    pub fn seconds(&self) -> Range<Second> {
        extent(self.segment.runs())
    }

    pub fn start(&self) -> (Spell, Second) {
        (self.spell, self.seconds().start)
    }
}

/// A journal, and how much of it its file has.
#[derive(Clone)]
pub struct Unsealed {
    pub journal: Arc<Journal>,
    pub path: PathBuf,
    pub spell: Spell,
    pub saved_frames: usize,
    pub synced_frames: usize,
    pub size: u64,
    /// Whether it takes more seconds.
    pub is_open: bool,
}

impl Unsealed {
    pub fn is_synced(&self) -> bool {
        self.synced_frames == self.journal.frames()
    }

    pub fn start(&self) -> (Spell, Second) {
        (self.spell, extent(self.journal.runs()).start)
    }
}

impl Contents {
    /// The sound sources, and the damaged ones.
    pub fn sources(&self) -> [Vec<Arc<dyn Source>>; 2] {
        let (believed, mut sources) = (self.believed(), [Vec::new(), Vec::new()]);
        for Sealed { segment, spell, .. } in &self.segments {
            sources[usize::from(segment.is_damaged())]
                .push(believed.credit(*spell, segment.clone()));
        }
        let journals = self.journals.iter();
        sources[0].extend(journals.map(|it| believed.credit(it.spell, it.journal.clone())));
        sources
    }

    pub fn believed(&self) -> Believed {
        Believed::among(&self.timeline, self.files())
    }

    /// The spell and the seconds of each.
    pub fn files(&self) -> Vec<(Spell, Range<Second>)> {
        let journals = self.journals.iter().map(|it| (it.spell, extent(it.journal.runs())));
        self.segments.iter().map(|it| (it.spell, it.seconds())).chain(journals).collect()
    }

    pub fn count_damage(&mut self) {
        for Sealed { segment, is_missed, .. } in &mut self.segments {
            let was_missed = std::mem::replace(is_missed, segment.is_damaged());
            self.losses += u64::from(*is_missed && !was_missed);
        }
    }

    /// The segments that have not been put back.
    pub fn own(&self) -> impl Iterator<Item = &Sealed> {
        self.segments.iter().filter(|it| it.seconds().end > self.kept_since)
    }

    /// The first second that has not been put back.
    pub fn earliest(&self) -> Option<Second> {
        let starts = self.own().map(Sealed::start).chain(self.journals.iter().map(Unsealed::start));
        starts.map(|(_, start)| start).min()
    }

    pub fn size(&self) -> u64 {
        let journals = self.journals.iter().map(|journal| journal.size);
        self.segments.iter().map(|it| it.segment.size()).chain(journals).sum()
    }

    pub fn lack_of_room(&self) -> Option<&'static str> {
        self.shortage.filter(|it| it.at.elapsed() < FULL_IS_TOLD_FOR).map(|it| it.words)
    }

    pub fn begin(&mut self, journal: Unsealed) {
        for earlier in self.journals.iter_mut() {
            earlier.is_open = false;
        }
        if self.journals.len() >= MOST_JOURNALS {
            self.abandoned.push(self.journals.remove(0).path);
        }
        self.journals.push(journal);
    }

    pub fn list(&mut self, segment: Segment, path: PathBuf) {
        let (segment, spell) = (Arc::new(segment), Spell::of_file(&path));
        let sealed = Sealed { segment, path, spell, is_missed: false };
        let place = self.segments.partition_point(|other| other.start() <= sealed.start());
        self.segments.insert(place, sealed);
    }
}
