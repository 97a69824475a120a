//! Output that cannot hold a process up or end it, whether it is closed, full or never read.

use std::cell::{Cell, RefCell};
use std::io::{self, Write};
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;
use std::{panic, process, thread};

use crate::threads;

/// They wait while the output is stalled, and beyond this many are lost.
const MOST_WAITING: usize = 256;
/// For what still waits when a process ends. It must leave a node time to stop within two leases.
const FLUSHING: Duration = Duration::from_millis(300);
/// For the reason why a process fails, which is worth more.
const LAST_WORDS: Duration = Duration::from_secs(2);

/// Hands each write, whole, to a thread that makes it.
#[derive(Clone)]
pub struct Spool(SyncSender<Entry>);

/// See [`Spool::finish_on_drop`].
pub struct Finish(Spool);

enum Entry {
    Text(Vec<u8>),
    /// Dropped once all that came before it is written.
    Mark(SyncSender<()>),
}

impl Spool {
    /// Starts the thread, under the name that `ps` shows.
    pub fn new(name: &str, mut output: impl Write + Send + 'static) -> io::Result<Self> {
        let (queue, entries) = mpsc::sync_channel(MOST_WAITING);
        threads::spawn(name, move || {
            for entry in entries {
                match entry {
                    // There is nowhere to say that it failed.
                    Entry::Text(text) => drop(output.write_all(&text)),
                    Entry::Mark(mark) => drop(mark),
                }
            }
        })?;
        Ok(Self(queue))
    }

    /// It never waits.
    pub fn send(&self, text: impl Into<Vec<u8>>) {
        drop(self.0.try_send(Entry::Text(text.into())));
    }

    /// Gives a guard to drop before the process exits, which waits a moment for what has been sent.
    #[must_use]
    pub fn finish_on_drop(&self) -> Finish {
        Finish(self.clone())
    }

    fn wait(&self, patience: Duration) {
        let (mark, passed) = mpsc::sync_channel(0);
        drop(self.0.try_send(Entry::Mark(mark)));
        _ = passed.recv_timeout(patience);
    }
}

impl Drop for Finish {
    fn drop(&mut self) {
        self.0.wait(FLUSHING);
    }
}

impl Write for &Spool {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        self.send(text);
        Ok(text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes the line with which a process ends, unless nobody takes it in time.
pub fn last_words<W: Write + Send + 'static>(output: impl Fn() -> W, line: &str) {
    let line = format!("{line}\n");
    match Spool::new("last words", output()) {
        Ok(spool) => {
            spool.send(line);
            spool.wait(LAST_WORDS);
        }
        // That there are no more threads may be the very thing to say.
        Err(_) => drop(output().write_all(line.as_bytes())),
    }
}

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
    static CONTAINED_REPORT: RefCell<String> = const { RefCell::new(String::new()) };
}

/// Does `work` whose panic is to fail nothing else, and then gives that panic's report. Whatever the work changes
/// and shares must be behind a mutex, so that the next to take that one finds it poisoned.
pub fn contain_panic<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    let was_contained = IS_CONTAINED.replace(true);
    let result = panic::catch_unwind(panic::AssertUnwindSafe(work));
    IS_CONTAINED.set(was_contained);
    result.map_err(|_| CONTAINED_REPORT.take())
}

/// A process that has lost one of its threads must not live on, however it was compiled, and even
/// if the report of the panic is stuck in a stalled output. Only [`contain_panic`] makes an exception.
pub fn abort_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if IS_CONTAINED.get() {
            return CONTAINED_REPORT.set(panic.to_string());
        }
        let backstop = threads::spawn("abort", || {
            thread::sleep(FLUSHING);
            process::abort();
        });
        if backstop.is_ok() {
            report(panic);
        }
        process::abort();
    }));
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn a_spool_that_nobody_reads_holds_nobody_up_and_keeps_what_came_first() {
        let (mut reader, writer) = io::pipe().unwrap();
        let spool = Spool::new("test", writer).unwrap();
        for at in 0..4 * MOST_WAITING {
            spool.send(vec![at as u8; 1024]);
        }
        drop(spool.finish_on_drop());
        drop(spool);
        let mut written = Vec::new();
        reader.read_to_end(&mut written).unwrap();
        assert!((MOST_WAITING..4 * MOST_WAITING).contains(&(written.len() / 1024)));
        let mut first = written.chunks(1024).take(MOST_WAITING).enumerate();
        assert!(first.all(|(at, text)| text == [at as u8; 1024]));
    }
}
