//! How far a gateway knows each copy's log to have come, kept for after a blackout.

use std::io;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use baton_model::{CopyId, Foreign, GatewayId, Line, NodeId, Owner};
use baton_os::threads;
use baton_points::{KnownPositions, Landmarks};

use super::checked;

const NAME: &str = "positions";

const RETRY: Duration = Duration::from_millis(250);

/// The file is saved at least this often, to find a failed disk before a fence needs it. With
/// [`STALLED_AFTER`] and a scan to tell the copies, that takes under 2 s.
const PROBE_EVERY: Duration = Duration::from_millis(600);
const STALLED_AFTER: Duration = Duration::from_secs(1);

/// What stands between a copy's name and its position.
const WITNESSED: char = '=';
const HEARSAY: char = '~';

/// What begins the words that hold the landmarks. A line that has had no token has none.
const RESEED: &str = "reseed:";
const COUNTER: &str = "counter:";

/// A thread of its own does the saving, so that a disk that hangs holds up no reading.
pub struct PositionsFile {
    path: PathBuf,
    owner: Owner,
    copies: Vec<String>,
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

impl PositionsFile {
    /// The file in a gateway's data directory.
    pub fn start(data: &Path, line: &Line, us: GatewayId) -> io::Result<Self> {
        let (path, progress) = (data.join(NAME), Arc::<Mutex<Progress>>::default());
        let theirs = (path.clone(), progress.clone());
        let saver = threads::spawn("positions", move || keep_saving(&theirs.0, &theirs.1))?;
        let copies = line.copies.iter().map(|copy| copy.name.clone()).collect();
        let owner = Owner::of(line, us);
        Ok(Self { path, owner, copies, progress, saver: saver.thread().clone() })
    }

    /// Each copy's position, which is zero if the file is missing or damaged, or does not name it.
    pub fn load(&self) -> KnownPositions {
        let text = checked::read(&self.path).unwrap_or_default();
        let position = |copy: &String, sign| {
            let mut entries = text.split(' ').filter_map(|entry| entry.split_once(sign));
            entries.find(|(name, _)| name == copy)?.1.parse().ok()
        };
        let either = |copy| position(copy, WITNESSED).or(position(copy, HEARSAY)).unwrap_or(0);
        let witnessed = self.copies().filter(|(_, name)| position(name, WITNESSED).is_some());
        KnownPositions {
            each: self.copies.iter().map(either).collect(),
            witnessed: witnessed.map(|(copy, _)| copy).collect(),
            landmarks: Landmarks {
                reseed: number_after(RESEED, &text),
                counter: number_after(COUNTER, &text),
            },
        }
    }

    /// Has these positions saved, or later ones, however many tries that takes.
    pub fn save(&self, KnownPositions { each, witnessed, landmarks }: &KnownPositions) {
        // Every position takes the same room, so that the file can be written in place.
        let entries = self.copies().zip(each).map(|((copy, name), at)| {
            format!("{name}{}{at:020}", if witnessed.contains(copy) { WITNESSED } else { HEARSAY })
        });
        let mut text = format!("{} {}", self.owner, entries.collect::<Vec<_>>().join(" "));
        if *landmarks != Landmarks::default() {
            text += &format!(" {RESEED}{} {COUNTER}{}", landmarks.reseed, landmarks.counter);
        }
        lock(&self.progress).text = Some(text);
        self.saver.unpark();
    }

    /// Whether the last save has failed, or the present one seems to hang.
    pub fn is_failing(&self) -> bool {
        let Progress { began, has_failed, .. } = *lock(&self.progress);
        has_failed || began.is_some_and(|began| began.elapsed() > STALLED_AFTER)
    }

    fn copies(&self) -> impl Iterator<Item = (CopyId, &String)> {
        (0..).map(CopyId).zip(&self.copies)
    }
}

fn number_after<T: FromStr + Default>(prefix: &str, text: &str) -> T {
    text.split(' ').find_map(|word| word.strip_prefix(prefix)?.parse().ok()).unwrap_or_default()
}

/// Checks that the file in a data directory, if there is one, is this node's.
pub(super) fn check_owner(data: &Path, line: &Line, us: NodeId) -> Result<(), Foreign> {
    let Some(text) = checked::read(&data.join(NAME)) else { return Ok(()) };
    let writer = match text.split(' ').next().filter(|word| !word.contains([WITNESSED, HEARSAY])) {
        Some(word) => Owner::parse(word)?,
        // Earlier releases began with the positions, and gave their lines no identity.
        None => Owner::named(&line.name, line.name_of(us), None),
    };
    Owner::of(line, us).accept(&writer)
}

fn keep_saving(path: &Path, progress: &Mutex<Progress>) {
    let mut is_in_place = false;
    loop {
        thread::park_timeout(PROBE_EVERY);
        let Some(text) = lock(progress).begin() else { continue };
        let save = if is_in_place { checked::overwrite } else { checked::replace };
        let saved = save(path, &text);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_fails_while_no_position_moves_is_noticed() {
        let (root, line) = (tempfile::tempdir().unwrap(), baton_model::example(3));
        let (data, away) = (root.path().join("data"), root.path().join("away"));
        std::fs::create_dir(&data).unwrap();
        let file = PositionsFile::start(&data, &line, GatewayId(0)).unwrap();
        let wait_until = |holds: &dyn Fn() -> bool| {
            assert!((0..1_000).inspect(|_| thread::sleep(RETRY / 10)).any(|_| holds()));
        };
        file.save(&KnownPositions { each: vec![1; 3], ..Default::default() });
        wait_until(&|| file.load().each == [1; 3] && !file.is_failing());
        std::fs::rename(&data, &away).unwrap();
        wait_until(&|| file.is_failing());
        std::fs::rename(&away, &data).unwrap();
        wait_until(&|| !file.is_failing());
    }

    #[test]
    fn a_save_is_tried_until_it_works_and_is_found_again_by_the_copies_names() {
        let (root, mut line) = (tempfile::tempdir().unwrap(), baton_model::example(4));
        let data = root.path().join("not there yet");
        let file = PositionsFile::start(&data, &line, GatewayId(0)).unwrap();
        let known = |each: &[u64], witnessed: &[u8]| KnownPositions {
            each: each.into(),
            witnessed: witnessed.iter().copied().map(CopyId).collect(),
            landmarks: Landmarks::default(),
        };
        file.save(&known(&[1, 2, 3, u64::MAX], &[0, 2]));
        thread::sleep(RETRY);
        assert_eq!(file.load(), known(&[0; 4], &[]));

        std::fs::create_dir(&data).unwrap();
        line.copies.remove(0);
        let shorter = PositionsFile::start(&data, &line, GatewayId(0)).unwrap();
        let is_saved = |_| {
            thread::sleep(RETRY);
            shorter.load() == known(&[2, 3, u64::MAX], &[1])
        };
        assert!((0..100).any(is_saved));
    }

    #[test]
    fn landmarks_are_found_again() {
        let (data, line) = (tempfile::tempdir().unwrap(), baton_model::example(3));
        let file = PositionsFile::start(data.path(), &line, GatewayId(0)).unwrap();
        let landmarks = Landmarks { reseed: 7, counter: 1 << 60 };
        let known = KnownPositions { each: vec![1, 2, 3], landmarks, ..KnownPositions::default() };
        file.save(&known);
        let is_saved = |_| {
            thread::sleep(RETRY);
            file.load() == known
        };
        assert!((0..100).any(is_saved));
        assert!(check_owner(data.path(), &line, GatewayId(0).into()).is_ok());
    }
}
