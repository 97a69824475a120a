//! Frames and seals: how a torn write is told from corruption.
//!
//! A bad last frame may be a write that power interrupted, which nobody was promised, or a synced
//! one that rotted. A checksum cannot say which. So once a frame *has been synced*, a seal is
//! appended: a bad frame with a seal anywhere after it was once good. The seal needs no sync of
//! its own, since it reaches the disk with the next frame or the kernel's next flush.
//!
//! A file that is cut short loses its seals too. So a frame is written only over zeros that are
//! synced already, and that go on past it: a torn frame ends in zeros, and never with the file.
//!
//! See `journal/decisions/storing-points.md`.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A length and a checksum.
const HEADER: usize = 8;

const SEAL_TAG: [u8; 4] = *b"SEAL";

/// The length of a seal.
pub const SEAL: usize = SEAL_TAG.len() + 8;

/// A frame to be written at `offset`. It is valid nowhere else.
pub fn frame(offset: usize, contents: &impl Serialize) -> Vec<u8> {
    let mut frame = postcard::to_extend(contents, vec![0; HEADER]).expect("our types encode");
    let (header, payload) = frame.split_at_mut(HEADER);
    let length = u32::try_from(payload.len()).expect("a copy's state is bounded");
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..].copy_from_slice(&checksum(offset, payload));
    frame
}

/// What a payload holds, if that is all of it.
pub fn decode<T: DeserializeOwned>(payload: &[u8]) -> Option<T> {
    let (contents, rest) = postcard::take_from_bytes(payload).ok()?;
    rest.is_empty().then_some(contents)
}

/// A seal to be written at `offset`: everything before it has been synced.
pub fn seal(offset: usize) -> [u8; SEAL] {
    let mut seal = [0; SEAL];
    seal[..SEAL_TAG.len()].copy_from_slice(&SEAL_TAG);
    seal[SEAL_TAG.len()..].copy_from_slice(&(offset as u64).to_le_bytes());
    seal
}

/// The least length of a file with a frame that ends at `offset`. The next header must fit, since
/// its zeros are what says that there is no next frame.
pub(super) fn least_length(offset: usize) -> usize {
    offset + SEAL + HEADER
}

fn checksum(offset: usize, payload: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&(offset as u64).to_le_bytes());
    hasher.update(payload);
    hasher.finalize().to_le_bytes()
}

/// Reads a file's frames in order.
pub struct Reader<'a> {
    file: &'a [u8],
    offset: usize,
}

impl<'a> Reader<'a> {
    /// Begins at the first.
    pub fn new(file: &'a [u8]) -> Self {
        Self { file, offset: 0 }
    }

    /// The next frame's payload, if there is a good one.
    pub fn frame(&mut self) -> Option<&'a [u8]> {
        let (length, rest) = self.file.get(self.offset..)?.split_first_chunk()?;
        let (sum, rest) = rest.split_first_chunk()?;
        let payload = rest.get(..u32::from_le_bytes(*length) as usize)?;
        if payload.is_empty() || *sum != checksum(self.offset, payload) {
            return None;
        }
        self.offset += HEADER + payload.len();
        Some(payload)
    }

    /// A seal after a good frame holds nothing that we need, so damage to it is harmless.
    pub fn skip_seal(&mut self) {
        self.offset += SEAL;
    }

    /// How much has been read.
    pub fn offset(&self) -> usize {
        self.offset
    }

    /// Whether what could not be read runs off the end of the file. So does the length of a torn
    /// frame that reads as rubbish, but then the zeros are still there.
    pub fn is_cut_short(&self) -> bool {
        let header = self.file.get(self.offset..).and_then(<[u8]>::split_first_chunk::<HEADER>);
        header.is_none_or(|(&[a, b, c, d, ..], rest)| {
            u32::from_le_bytes([a, b, c, d]) as usize > rest.len()
                && !rest.ends_with(&[0; SEAL + HEADER])
        })
    }

    /// Whether what could not be read had been synced.
    pub fn is_sealed_ahead(&self) -> bool {
        (self.offset..self.file.len()).any(|at| self.file[at..].starts_with(&seal(at)))
    }
}
