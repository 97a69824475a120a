//! What Linux counts of the competition for cores. A count that it does not keep, or hides, stays zero.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// The open file that holds the counts. Reading it waits for no disk.
#[derive(Default)]
pub struct Gauges(Option<File>);

/// Counts that only rise.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// How often the thread has been given a core.
    pub turns: u64,
    /// For how long it has waited for one.
    pub queued: Duration,
}

impl Gauges {
    /// For the calling thread.
    pub fn open() -> Self {
        Self(File::open("/proc/thread-self/schedstat").ok())
    }

    /// Their present values.
    pub fn read(&self) -> Load {
        let [_, queued, turns] = numbers_in(&self.0);
        Load { turns, queued: Duration::from_nanos(queued) }
    }
}

fn numbers_in<const N: usize>(file: &Option<File>) -> [u64; N] {
    let mut bytes = [0; 256];
    let length = file.as_ref().and_then(|it| it.read_at(&mut bytes, 0).ok()).unwrap_or(0);
    let mut words = str::from_utf8(&bytes[..length]).unwrap_or_default().split_whitespace();
    std::array::from_fn(|_| words.next().and_then(|it| it.parse().ok()).unwrap_or(0))
}
