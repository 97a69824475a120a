//! A small file that a thread of its own saves again and again, and so tries the disk.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use baton_os::threads;

use super::checked;
use super::place::Place;

pub(super) const RETRY: Duration = Duration::from_millis(250);

/// The file is saved at least this often, to find a failed disk before something needs it. With
/// [`STALLED_AFTER`] and a scan to tell the copies, that takes under 2 s.
const PROBE_EVERY: Duration = Duration::from_millis(600);
const STALLED_AFTER: Duration = Duration::from_secs(1);

/// One line of text, with a checksum.
pub struct KeptFile {
    progress: Arc<Mutex<Progress>>,
    saver: Thread,
}

#[derive(Default)]
struct Progress {
    /// What the file is to hold.
    text: Option<String>,
    /// When the save in flight began.
    began: Option<Instant>,
    has_failed: bool,
}

impl KeptFile {
    /// Starts a thread of that name, which saves nothing until it is given a text.
    pub fn start(thread: &'static str, path: PathBuf) -> io::Result<Self> {
        Self::start_in(Place::default(), thread, path)
    }

    /// The same for a file that fails to be saved once its directory is another.
    pub(super) fn start_in(place: Place, thread: &'static str, path: PathBuf) -> io::Result<Self> {
        let progress = Arc::<Mutex<Progress>>::default();
        let theirs = progress.clone();
        let saver = threads::spawn(thread, move || keep_saving(&place, &path, &theirs))?;
        Ok(Self { progress, saver: saver.thread().clone() })
    }

    /// Has this text saved, or a later one, however many tries that takes.
    pub fn save(&self, text: String) {
        lock(&self.progress).text = Some(text);
        self.saver.unpark();
    }

    /// Whether the last save has failed, or the present one seems to hang.
    pub fn is_failing(&self) -> bool {
        let Progress { began, has_failed, .. } = *lock(&self.progress);
        has_failed || began.is_some_and(|began| began.elapsed() > STALLED_AFTER)
    }
}

fn keep_saving(place: &Place, path: &Path, progress: &Mutex<Progress>) {
    let mut is_in_place = false;
    loop {
        thread::park_timeout(PROBE_EVERY);
        let Some(text) = lock(progress).begin() else { continue };
        let save = if is_in_place { checked::overwrite } else { checked::replace };
        let saved = place.check().and_then(|()| save(path, &text));
        is_in_place = saved.is_ok();
        let was_failing = lock(progress).finish(saved.is_err());
        if let Err(error) = saved {
            if !was_failing {
                tracing::error!("cannot save {}: {error}", path.display());
            }
            thread::sleep(RETRY);
            thread::current().unpark();
        }
    }
}

impl Progress {
    fn begin(&mut self) -> Option<String> {
        self.began = self.text.is_some().then(Instant::now);
        self.text.clone()
    }

    /// Returns whether the save before had failed.
    fn finish(&mut self, has_failed: bool) -> bool {
        self.began = None;
        std::mem::replace(&mut self.has_failed, has_failed)
    }
}

fn lock(progress: &Mutex<Progress>) -> MutexGuard<'_, Progress> {
    progress.lock().expect("nobody panics")
}
