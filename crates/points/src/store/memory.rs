//! A disk in memory, which fails as real ones do.

use std::io;

use super::Disk;

/// For simulations. The default is a wiped disk, and a clone is a backup.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk {
    bytes: Vec<u8>,
    synced: usize,
    failing: bool,
}

impl MemoryDisk {
    /// Keeps some of what was not synced: a part of its length, perhaps with a hole of zeros.
    pub fn lose_power(&mut self, seed: u64) {
        let mut rng = fastrand::Rng::with_seed(seed);
        self.bytes.truncate(rng.usize(self.synced..=self.bytes.len()));
        if rng.bool() {
            let start = rng.usize(self.synced..=self.bytes.len());
            let end = rng.usize(start..=self.bytes.len());
            self.bytes[start..end].fill(0);
        }
        self.synced = self.bytes.len();
    }

    /// Changes one byte, if there is one.
    pub fn flip_byte(&mut self, seed: u64) {
        let mut rng = fastrand::Rng::with_seed(seed);
        if let Some(byte) = rng.choice(&mut self.bytes) {
            *byte ^= rng.u8(1..);
        }
    }

    /// While it is failing, an append is cut short and nothing is synced or replaced.
    pub fn set_failing(&mut self, failing: bool) {
        self.failing = failing;
    }

    fn check(&self) -> io::Result<()> {
        if self.failing { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

impl Disk for MemoryDisk {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        Ok(self.bytes.clone())
    }

    fn replace(&mut self, contents: &[u8]) -> io::Result<()> {
        self.check()?;
        self.bytes = contents.to_vec();
        self.sync()
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let written = if self.failing { bytes.len() / 2 } else { bytes.len() };
        self.bytes.extend_from_slice(&bytes[..written]);
        self.check()
    }

    fn sync(&mut self) -> io::Result<()> {
        self.check()?;
        self.synced = self.bytes.len();
        Ok(())
    }
}
