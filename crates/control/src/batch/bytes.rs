//! Bytes in a state. Its words hold them and then zeros, which cost a snapshot nothing.

use std::marker::PhantomData;

use crate::State;
use crate::layout::Layout;
use crate::scan::Scan;
use crate::state::Cell;

const WORD_BYTES: usize = size_of::<u64>();

#[derive(Clone, Copy, Debug)]
pub struct Bytes {
    length: Cell<u64>,
    first_word: u32,
    capacity: usize,
}

impl Bytes {
    pub fn new(layout: &mut Layout<'_>, capacity: usize) -> Self {
        let length = layout.cell();
        let first_word = layout.words;
        for _ in 0..capacity.div_ceil(WORD_BYTES) {
            layout.cell::<u64>();
        }
        Self { length, first_word, capacity }
    }

    pub fn length(self, state: &State) -> u64 {
        state.get(self.length)
    }

    pub fn load(self, state: &State) -> Vec<u8> {
        let length = self.length(state);
        let bytes = self.words(length).flat_map(|word| state.get(word).to_le_bytes());
        bytes.take(length as usize).collect()
    }

    pub fn store(self, scan: &mut Scan<'_>, bytes: &[u8]) {
        let mut chunks = bytes.chunks(WORD_BYTES);
        for cell in self.words(scan.get(self.length).max(bytes.len() as u64)) {
            let (chunk, mut word) = (chunks.next().unwrap_or_default(), [0; WORD_BYTES]);
            word[..chunk.len()].copy_from_slice(chunk);
            scan.set(cell, u64::from_le_bytes(word));
        }
        scan.set(self.length, bytes.len() as u64);
    }

    fn words(self, bytes: u64) -> impl Iterator<Item = Cell<u64>> {
        let count = (bytes as usize).min(self.capacity).div_ceil(WORD_BYTES);
        (self.first_word..).take(count).map(|at| Cell(at, PhantomData))
    }
}
