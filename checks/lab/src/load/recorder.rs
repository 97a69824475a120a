//! Writes each line's history on other threads, so that no client waits for a disk.
//!
//! A file is a series of gzip members, each of whole records. So several threads can compress one
//! line's history at once, which its peak needs. The audit takes records in any order.

use std::fs::{self, File};
use std::io::{self, Write};
use std::mem;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};

use baton_audit::Record;
use flate2::Compression;
use flate2::write::GzEncoder;

const THREADS: usize = 6;
/// Records are passed on once they take this many bytes.
const BUNDLE_BYTES: usize = 256 << 10;
/// When this many bundles wait, clients do wait: a history with holes would prove nothing.
const BACKLOG: usize = 1024;

/// Where one line's records go.
pub(super) struct History {
    file: Arc<Mutex<File>>,
    unsent: Mutex<Vec<u8>>,
    bundles: SyncSender<Bundle>,
}

struct Bundle {
    file: Arc<Mutex<File>>,
    text: Vec<u8>,
}

/// The threads that write. They end when the last [`History`] is dropped.
pub(super) struct Recorder(Vec<JoinHandle<io::Result<()>>>);

impl History {
    pub fn record(&self, record: Record) {
        let text = text_of(&record);
        let mut unsent = lock(&self.unsent);
        unsent.extend(text);
        if unsent.len() >= BUNDLE_BYTES {
            self.send(mem::take(&mut unsent));
        }
    }

    fn send(&self, text: Vec<u8>) {
        // If the threads have failed, their errors come out when they are joined.
        _ = self.bundles.send(Bundle { file: self.file.clone(), text });
    }
}

impl Drop for History {
    fn drop(&mut self) {
        self.send(mem::take(&mut lock(&self.unsent)));
    }
}

impl Recorder {
    /// Starts a file for each line.
    pub fn start(directory: &Path, lines: &[&str]) -> io::Result<(Self, Vec<History>)> {
        fs::create_dir_all(directory)?;
        let (bundles, inbox) = mpsc::sync_channel(BACKLOG);
        let begin = |&line: &&str| {
            let file = Arc::new(File::create(directory.join(format!("{line}.jsonl.gz")))?.into());
            append(&file, &text_of(&Record::Line(line.into())))?;
            Ok(History { file, unsent: Mutex::default(), bundles: bundles.clone() })
        };
        let histories = lines.iter().map(begin).collect::<io::Result<_>>()?;
        let inboxes = std::iter::repeat_n(Arc::new(Mutex::new(inbox)), THREADS);
        Ok((Self(inboxes.map(|inbox| thread::spawn(move || keep(&inbox))).collect()), histories))
    }

    /// Waits until every history has been dropped, and is written.
    pub fn finish(self) -> io::Result<()> {
        self.0.into_iter().try_for_each(|thread| thread.join().expect("recording does not panic"))
    }
}

fn keep(inbox: &Mutex<Receiver<Bundle>>) -> io::Result<()> {
    std::iter::from_fn(|| lock(inbox).recv().ok())
        .try_for_each(|Bundle { file, text }| append(&file, &text))
}

fn append(file: &Mutex<File>, text: &[u8]) -> io::Result<()> {
    let mut member = GzEncoder::new(Vec::new(), Compression::fast());
    member.write_all(text)?;
    let member = member.finish()?;
    lock(file).write_all(&member)
}

fn text_of(record: &Record) -> Vec<u8> {
    let mut text = serde_json::to_vec(record).expect("a record is plain data");
    text.push(b'\n');
    text
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("recording does not panic")
}
