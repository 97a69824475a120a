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

/// The file is saved this often, to find a failed disk before something needs it.
const PROBE_EVERY: Duration = Duration::from_millis(950);
const STALLED_AFTER: Duration = Duration::from_secs(1);

/// A hundred gateways may share a disk with the logs, whose saves people wait for. So a round lasts at least so many
/// times as long as a save takes, which slows nothing until that is about 25 ms.
const ROUND_IN_SAVES: u32 = 40;
const LONGEST_REST: Duration = Duration::from_secs(8);

/// One line of text, with a checksum.
pub struct KeptFile {
    progress: Arc<Mutex<Progress>>,
    saver: Thread,
}

#[derive(Default)]
struct Progress {
    /// What the file is to hold.
    text: Option<String>,
    /// Whether it must not wait for a slow disk to rest.
    is_urgent: bool,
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

    /// Has this text saved, or a later one, however many tries that takes. Unless it `is_urgent`, a slow disk first has its rest.
    pub fn save(&self, text: String, is_urgent: bool) {
        let mut progress = lock(&self.progress);
        (progress.text, progress.is_urgent) = (Some(text), progress.is_urgent || is_urgent);
        drop(progress);
        self.saver.unpark();
    }

    /// Whether the last save has failed, or the present one seems to hang.
    pub fn is_failing(&self) -> bool {
        let Progress { began, has_failed, .. } = *lock(&self.progress);
        has_failed || began.is_some_and(|began| began.elapsed() > STALLED_AFTER)
    }
}

fn keep_saving(place: &Place, path: &Path, progress: &Mutex<Progress>) {
    let (mut is_in_place, mut took, mut rest) = (false, Duration::ZERO, Duration::ZERO);
    loop {
        wait_for_next_save(progress, rest);
        let began = Instant::now();
        let Some(text) = lock(progress).begin() else { continue };
        let save = if is_in_place { checked::overwrite } else { checked::replace };
        let saved = place.check().and_then(|()| save(path, &text));
        is_in_place = saved.is_ok();
        let before = std::mem::replace(&mut took, began.elapsed());
        rest = if is_in_place { rest_after([before, took]) } else { Duration::ZERO };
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

/// One slow save may be an accident, so it takes two.
fn rest_after(saves: [Duration; 2]) -> Duration {
    (saves[0].min(saves[1]) * ROUND_IN_SAVES).saturating_sub(PROBE_EVERY).min(LONGEST_REST)
}

fn wait_for_next_save(progress: &Mutex<Progress>, rest: Duration) {
    let began = Instant::now();
    thread::park_timeout(PROBE_EVERY);
    while began.elapsed() < rest && !lock(progress).is_urgent {
        thread::park_timeout(rest.saturating_sub(began.elapsed()));
    }
}

impl Progress {
    fn begin(&mut self) -> Option<String> {
        self.is_urgent = false;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_disk_that_is_slow_twice_running_gets_a_rest_and_that_has_an_end() {
        let rest = |saves: [u64; 2]| rest_after(saves.map(Duration::from_millis));
        assert_eq!([[1, 1], [20, 20], [5_000, 1], [1, 5_000]].map(rest), [Duration::ZERO; 4]);
        assert!(PROBE_EVERY < rest([50, 60]) && rest([50, 60]) < rest([100, 100]));
        assert_eq!(rest([5_000, 5_000]), LONGEST_REST);
    }

    #[test]
    fn an_urgent_text_ends_a_rest() {
        let progress = Mutex::new(Progress { is_urgent: true, ..Progress::default() });
        thread::current().unpark();
        wait_for_next_save(&progress, Duration::MAX);
        lock(&progress).begin();
        assert!(!lock(&progress).is_urgent);
    }
}
