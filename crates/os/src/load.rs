//! What Linux counts of the competition for cores and disks. A count that it does not keep, or hides, stays zero.

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::Duration;

const SECTOR: u64 = 512;

/// The open files that hold the counts. Reading them waits for no disk.
#[derive(Default)]
pub struct Gauges {
    thread: Option<File>,
    disk: Option<File>,
}

/// Counts that only rise.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// How often the thread has been given a core.
    pub turns: u64,
    /// For how long it has waited for one.
    pub queued: Duration,
    /// The bytes that anybody has written to the disk.
    pub written: u64,
}

impl Gauges {
    /// For the calling thread, and the disk that holds `path`.
    pub fn open(path: &Path) -> Self {
        let open_disk = |device| {
            let (major, minor) = (libc::major(device), libc::minor(device));
            File::open(format!("/sys/dev/block/{major}:{minor}/stat")).ok()
        };
        Self {
            thread: File::open("/proc/thread-self/schedstat").ok(),
            disk: path.metadata().ok().and_then(|it| open_disk(it.dev())),
        }
    }

    /// Their present values.
    pub fn read(&self) -> Load {
        let [_, queued, turns] = numbers_in(&self.thread);
        let [_, _, _, _, _, _, sectors] = numbers_in(&self.disk);
        Load { turns, queued: Duration::from_nanos(queued), written: sectors * SECTOR }
    }
}

fn numbers_in<const N: usize>(file: &Option<File>) -> [u64; N] {
    let mut bytes = [0; 256];
    let length = file.as_ref().and_then(|it| it.read_at(&mut bytes, 0).ok()).unwrap_or(0);
    let mut words = str::from_utf8(&bytes[..length]).unwrap_or_default().split_whitespace();
    std::array::from_fn(|_| words.next().and_then(|it| it.parse().ok()).unwrap_or(0))
}
