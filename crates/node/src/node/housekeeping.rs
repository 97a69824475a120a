//! The thread that looks at a node's files once a second, so that no plane ever waits for one.
//!
//! It polls, because inotify allows a user 128 instances and a plant has more nodes than that.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::{fs, io, thread};

use anyhow::Result;
use arc_swap::ArcSwap;
use baton_files::RELOAD_EVERY;
use baton_os::threads;

/// What was last read from some files. Looking at it never blocks.
pub type Live<T> = Arc<ArcSwap<T>>;

type Chore = Box<dyn FnMut() + Send>;

pub struct Housekeeping(Sender<Chore>);

impl Housekeeping {
    pub fn start() -> io::Result<Self> {
        let (sender, added) = channel();
        threads::spawn("housekeeping", move || {
            let mut chores: Vec<Chore> = Vec::new();
            loop {
                thread::sleep(RELOAD_EVERY);
                chores.extend(added.try_iter());
                for chore in chores.iter_mut() {
                    chore();
                }
            }
        })?;
        Ok(Self(sender))
    }

    pub fn add(&self, chore: impl FnMut() + Send + 'static) {
        self.0.send(Box::new(chore)).expect("the thread lasts as long as the process");
    }

    /// Loads something now, and again whenever one of `files` changes. If that fails, what was loaded
    /// last stays in force.
    pub fn watch<T: Send + Sync + 'static>(
        &self,
        files: Vec<PathBuf>,
        mut load: impl FnMut() -> Result<T> + Send + 'static,
    ) -> Result<Live<T>> {
        let mut seen = stamps(&files);
        let live = Arc::new(ArcSwap::from_pointee(load()?));
        let ours = live.clone();
        let mut has_failed = false;
        self.add(move || {
            let before = std::mem::replace(&mut seen, stamps(&files));
            let has_changed = before != seen;
            if !has_changed && !has_failed {
                return;
            }
            let loaded = load().map(|loaded| ours.store(Arc::new(loaded)));
            has_failed = loaded.is_err();
            match loaded {
                Ok(()) => tracing::info!(file = %files[0].display(), "took up a changed file"),
                Err(error) if has_changed => tracing::error!("{error:#}; carrying on as before"),
                Err(_) => {}
            }
        });
        Ok(live)
    }
}

fn stamps(files: &[PathBuf]) -> Vec<Option<(u64, u64, i64, i64)>> {
    let stamp = |file: fs::Metadata| (file.ino(), file.len(), file.ctime(), file.ctime_nsec());
    files.iter().map(|file| fs::metadata(file).ok().map(stamp)).collect()
}
