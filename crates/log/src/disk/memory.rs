//! A disk in memory, which fails as real ones do.

use std::io;

use super::{Disk, Provenance};

/// For simulations. The default is a wiped disk, and a clone is an image of the whole disk.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk {
    bytes: Vec<u8>,
    synced: usize,
    /// How far the file goes on in zeros, if beyond its bytes.
    length: usize,
    synced_length: usize,
    failing: bool,
    /// How often its file has been put back.
    copied: u64,
}

impl MemoryDisk {
    /// One on which this file is synced.
    pub fn holding(file: &[u8]) -> Self {
        let mut disk = Self::default();
        disk.replace(file, file.len()).expect("it is not failing");
        disk
    }

    /// Keeps some of what was not synced: a part of its length, perhaps with a hole of zeros.
    pub fn lose_power(&mut self, seed: u64) {
        let mut rng = fastrand::Rng::with_seed(seed);
        self.bytes.truncate(rng.usize(self.synced..=self.bytes.len()));
        if rng.bool() {
            let start = rng.usize(self.synced..=self.bytes.len());
            let end = rng.usize(start..=self.bytes.len());
            self.bytes[start..end].fill(0);
        }
        self.length = rng.usize(self.synced_length..=self.length);
        (self.synced, self.synced_length) = (self.bytes.len(), self.length);
    }

    /// Makes its file a new one with the same contents, as a backup tool would.
    pub fn copy_file(&mut self) {
        self.copied += 1;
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
        let mut file = self.bytes.clone();
        file.resize(self.length.max(file.len()), 0);
        Ok(file)
    }

    fn replace(&mut self, contents: &[u8], length: usize) -> io::Result<()> {
        self.check()?;
        (self.bytes, self.length) = (contents.to_vec(), length);
        self.sync()
    }

    fn lengthen(&mut self, length: usize) -> io::Result<()> {
        self.check()?;
        self.length = length;
        Ok(())
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let written = if self.failing { bytes.len() / 2 } else { bytes.len() };
        self.bytes.extend_from_slice(&bytes[..written]);
        self.check()
    }

    fn sync(&mut self) -> io::Result<()> {
        self.check()?;
        (self.synced, self.synced_length) = (self.bytes.len(), self.length);
        Ok(())
    }

    fn provenance(&mut self) -> Provenance {
        Provenance { born: 1 + self.copied, ..Provenance::default() }
    }

    fn draft(&mut self) -> io::Result<u64> {
        Ok(self.provenance().born)
    }
}
