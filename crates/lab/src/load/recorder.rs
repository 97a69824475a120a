//! Writes each line's history on a thread of its own, so that no client waits for a disk.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use baton_audit::Record;
use flate2::Compression;
use flate2::write::GzEncoder;

/// When this many records wait, clients do wait: a history with holes would prove nothing.
const BACKLOG: usize = 1 << 16;
/// The thread naps and does not listen, because a wake-up costs more than a record.
const NAP: Duration = Duration::from_millis(50);

type HistoryFile = BufWriter<GzEncoder<File>>;

/// Where one line's records go.
#[derive(Clone)]
pub(super) struct History {
    line: usize,
    records: SyncSender<(usize, Record)>,
}

impl History {
    pub fn record(&self, record: Record) {
        // If the thread has failed, its error comes out when it is joined.
        _ = self.records.send((self.line, record));
    }
}

/// Starts a file for each line. The thread ends when the last [`History`] is dropped.
pub(super) fn start(
    directory: &Path,
    lines: &[&str],
) -> io::Result<(Vec<History>, JoinHandle<io::Result<()>>)> {
    fs::create_dir_all(directory)?;
    let create = |line: &&str| {
        let file = File::create(directory.join(format!("{line}.jsonl.gz")))?;
        let mut file = BufWriter::new(GzEncoder::new(file, Compression::fast()));
        append(&mut file, &Record::Line((*line).into())).map(|()| file)
    };
    let files = lines.iter().map(create).collect::<io::Result<_>>()?;
    let (records, inbox) = mpsc::sync_channel(BACKLOG);
    let histories = (0..lines.len()).map(|line| History { line, records: records.clone() });
    Ok((histories.collect(), thread::spawn(move || keep(files, &inbox))))
}

fn keep(mut files: Vec<HistoryFile>, inbox: &Receiver<(usize, Record)>) -> io::Result<()> {
    loop {
        match inbox.try_recv() {
            Ok((line, record)) => append(&mut files[line], &record)?,
            Err(TryRecvError::Empty) => thread::sleep(NAP),
            Err(TryRecvError::Disconnected) => break,
        }
    }
    files.into_iter().try_for_each(|file| file.into_inner()?.finish().map(drop))
}

fn append(file: &mut HistoryFile, record: &Record) -> io::Result<()> {
    serde_json::to_writer(&mut *file, record)?;
    file.write_all(b"\n")
}
