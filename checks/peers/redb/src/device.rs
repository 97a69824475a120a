//! One file in memory, for either engine, that remembers how the last commit wrote to it.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

const SECTOR: usize = 512;

#[derive(Clone, Debug, Default)]
pub struct Device(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    bytes: Vec<u8>,
    /// Where the log's next append goes.
    end: usize,
    before: Vec<u8>,
    recorded: Vec<Step>,
}

#[derive(Debug)]
enum Step {
    /// At most one sector, which reaches the disk whole or not at all.
    Write(usize, Vec<u8>),
    Sync,
}

fn write_at(bytes: &mut Vec<u8>, offset: usize, data: &[u8]) {
    bytes.resize(bytes.len().max(offset + data.len()), 0);
    bytes[offset..offset + data.len()].copy_from_slice(data);
}

impl Device {
    fn holding(bytes: Vec<u8>) -> Self {
        Self(Arc::new(Mutex::new(State { bytes, ..State::default() })))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    pub fn begin_recording(&self) {
        let mut state = self.state();
        state.before = state.bytes.clone();
        state.recorded.clear();
    }

    fn write(&self, mut offset: usize, mut data: &[u8]) {
        let mut state = self.state();
        write_at(&mut state.bytes, offset, data);
        while !data.is_empty() {
            let (sector, rest) = data.split_at(data.len().min(SECTOR - offset % SECTOR));
            state.recorded.push(Step::Write(offset, sector.to_vec()));
            (offset, data) = (offset + sector.len(), rest);
        }
    }

    /// Zeros are skipped, since most are unused space.
    pub fn flip_any(&self, rng: &mut fastrand::Rng) -> Self {
        self.flip(rng, |_| true)
    }

    pub fn flip_recent(&self, rng: &mut fastrand::Rng) -> Self {
        let (before, after) = {
            let state = self.state();
            (state.before.clone(), state.bytes.clone())
        };
        self.flip(rng, |at| before.get(at) != after.get(at))
    }

    fn flip(&self, rng: &mut fastrand::Rng, filter: impl Fn(usize) -> bool) -> Self {
        let mut bytes = self.state().bytes.clone();
        let places: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at] != 0 && filter(at)).collect();
        bytes[rng.choice(places).unwrap()] ^= rng.u8(1..);
        Self::holding(bytes)
    }

    /// Stops at a random step. Each sector written since the last sync survives by a coin's toss.
    pub fn tear(&self, rng: &mut fastrand::Rng) -> Self {
        let state = self.state();
        let done = &state.recorded[..rng.usize(..=state.recorded.len())];
        let synced = done.iter().rposition(|step| matches!(step, Step::Sync)).unwrap_or(0);
        let mut bytes = state.before.clone();
        for (index, step) in done.iter().enumerate() {
            match step {
                Step::Write(offset, data) if index < synced || rng.bool() => {
                    write_at(&mut bytes, *offset, data)
                }
                _ => {}
            }
        }
        Self::holding(bytes)
    }
}

impl baton_points::Disk for Device {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        Ok(self.state().bytes.clone())
    }

    fn replace(&mut self, contents: &[u8], length: usize) -> io::Result<()> {
        self.state().bytes = contents.to_vec();
        self.state().end = contents.len();
        self.lengthen(length)
    }

    fn lengthen(&mut self, length: usize) -> io::Result<()> {
        let end = self.state().bytes.len();
        self.write(end, &vec![0; length - end]);
        Ok(())
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let end = self.state().end;
        self.write(end, bytes);
        self.state().end += bytes.len();
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.state().recorded.push(Step::Sync);
        Ok(())
    }
}

impl redb::StorageBackend for Device {
    fn len(&self) -> Result<u64, redb::BackendError> {
        Ok(self.state().bytes.len() as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), redb::BackendError> {
        let state = self.state();
        let bytes = state.bytes.get(offset as usize..offset as usize + out.len());
        out.copy_from_slice(bytes.ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?);
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), redb::BackendError> {
        if len > 1 << 30 {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        self.state().bytes.resize(len as usize, 0);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), redb::BackendError> {
        self.state().recorded.push(Step::Sync);
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), redb::BackendError> {
        Device::write(self, offset as usize, data);
        Ok(())
    }
}
