//! A note of a point log's last save, kept off its volume and never synced.
//!
//! It names the time at which the file system saw it written. Nobody can set a file's time of change, so
//! one that has come back from a backup, by whatever means, names the wrong time and is void.

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use super::Extent;
use super::file::file_time;

/// How much later than it says a receipt may have been written. No copy saves again and is stopped so soon.
const LEEWAY_NANOS: i128 = 5_000_000;

/// The first write guesses the time. If the thread is held up, the next names that of the last.
const MOST_WRITES: usize = 5;

/// One copy's receipt, which is good for one boot of its machine.
#[derive(Debug)]
pub(super) struct Receipt {
    file: File,
    boot: String,
}

impl Receipt {
    pub fn open(path: &Path, boot: String) -> Option<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
        Some(Self { file: file.ok()?, boot })
    }

    pub fn read(&self) -> Option<Extent> {
        let mut text = [0; 256];
        let length = self.file.read_at(&mut text, 0).ok()?;
        let line = str::from_utf8(&text[..length]).ok()?.split_once('\n')?.0;
        let mut words = line.strip_prefix(&self.boot)?.strip_prefix(' ')?.split(' ');
        let written_at: i128 = words.next()?.parse().ok()?;
        let delay = self.changed_at()?.checked_sub(written_at)?;
        (0..=LEEWAY_NANOS).contains(&delay).then_some(())?;
        Some(Extent { born: words.next()?.parse().ok()?, length: words.next()?.parse().ok()? })
    }

    /// Leaves it empty if there is no save to note, or that cannot be done.
    pub fn write(&self, save: Option<Extent>) {
        if save.and_then(|save| self.try_write(save)).is_none() {
            _ = self.file.set_len(0);
        }
    }

    fn try_write(&self, Extent { born, length }: Extent) -> Option<()> {
        let mut changed_at = file_time().as_nanos() as i128;
        for _ in 0..MOST_WRITES {
            // In place and at one length, so that it needs no room.
            let text = format!("{} {changed_at:020} {born:020} {length:020}\n", self.boot);
            self.file.write_all_at(text.as_bytes(), 0).ok()?;
            let named = std::mem::replace(&mut changed_at, self.changed_at()?);
            if (0..=LEEWAY_NANOS).contains(&(changed_at - named)) {
                return Some(());
            }
        }
        None
    }

    fn changed_at(&self) -> Option<i128> {
        let times = self.file.metadata().ok()?;
        Some(i128::from(times.ctime()) * 1_000_000_000 + i128::from(times.ctime_nsec()))
    }
}
