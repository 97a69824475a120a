//! All that a section remembers, as a row of words, and the difference between two such rows.

use std::borrow::Cow;
use std::marker::PhantomData;

use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use serde::{Deserialize, Serialize};

/// A section's memory. Its first words are its outputs. All zeros is the state before any step.
#[derive(Clone, Debug, Eq)]
pub struct State {
    /// Its first words. The rest are zero.
    stored: Vec<u64>,
    words: usize,
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        self.words == other.words && self.significant() == other.significant()
    }
}

/// What turns one [`State`] into another: runs of words, each with how far the word has moved.
///
/// From one cycle to the next, an output or an integrator moves by two or three bytes' worth. A long patch
/// is deflated: whatever befalls many blocks at once moves the same words of each by nearly the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch(Vec<u8>);

/// One word of a state, and what it holds.
#[derive(Debug)]
pub(crate) struct Cell<T>(pub(crate) u32, pub(crate) PhantomData<T>);

impl<T> Clone for Cell<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Cell<T> {}

impl<T> Cell<T> {
    /// Stands for a word that a block has no use for. It reads as zero, and keeps nothing.
    pub const ABSENT: Self = Self(u32::MAX, PhantomData);

    pub fn exists(self) -> bool {
        self.0 != Self::ABSENT.0
    }
}

/// What a word can hold. Every word stands for some value.
pub(crate) trait Word {
    fn of_word(word: u64) -> Self;
    fn to_word(self) -> u64;
}

/// A number that moves a little in every cycle, held to a fixed precision so that its moves are short.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fixed(pub f64);

impl Fixed {
    /// In percent of output, this is a hundredth of the least that an actuator can be told.
    const STEP: f64 = 1.0 / (1 << 24) as f64;
    pub const LARGEST: f64 = 1e9;
}

macro_rules! words {
    ($($type:ty: $of:expr, $to:expr;)*) => {$(
        impl Word for $type {
            fn of_word(word: u64) -> Self {
                $of(word)
            }
            fn to_word(self) -> u64 {
                $to(self)
            }
        }
    )*};
}

const NO_VALUE: u32 = f32::NAN.to_bits();

words! {
    u64: |word| word, |number| number;
    bool: |word| word != 0, u64::from;
    f32: |word| f32::from_bits(word as u32), |number: f32| number.to_bits().into();
    f64: f64::from_bits, f64::to_bits;
    Fixed: |word| Fixed(word as i64 as f64 * Fixed::STEP),
        |Fixed(number)| (number / Fixed::STEP).round() as i64 as u64;
    Option<f32>: |word| Some(number_in(word) as f32).filter(|v| v.is_finite()),
        |value: Option<f32>| value.map_or(0, |value| (value.to_bits() ^ NO_VALUE).into());
    Option<f64>: |word| Some(number_in(word)).filter(|v| v.is_finite()),
        |value: Option<f64>| match value {
            Some(value) if value.is_normal() && f64::from(value as f32) != value => value.to_bits(),
            _ => value.map(|value| value as f32).filter(|v| v.is_finite()).to_word(),
        };
}

/// A point's value fills the low half of its word if 32 bits hold it, so that its moves are short.
fn number_in(word: u64) -> f64 {
    match u32::try_from(word) {
        Ok(low) => f32::from_bits(low ^ NO_VALUE).into(),
        Err(_) => f64::from_bits(word),
    }
}

impl Cell<Option<f32>> {
    /// The same word, for a value that must not be rounded, such as a `DWORD` of flags.
    pub fn exact(self) -> Cell<Option<f64>> {
        Cell(self.0, PhantomData)
    }
}

/// Fewer unchanged words than this are cheaper to carry than to skip.
const SHORTEST_GAP: usize = 3;
/// In bytes.
const LONGEST_NUMBER: usize = 10;
/// A patch of more bytes than this is deflated. The noise of a line's loops, which would gain little, has fewer.
const LONGEST_PLAIN: usize = 3_000;
/// What a deflated patch begins with: a run of no words, which no other has.
const DEFLATED: [u8; 2] = [0, 0];
/// Of 10. More would take a drive thread much longer, and save little.
const DEFLATE_LEVEL: u8 = 3;

impl State {
    /// The state before any step, of so many words.
    pub fn blank(words: usize) -> Self {
        Self { stored: Vec::new(), words }
    }

    /// A blank one of the same section.
    #[must_use]
    pub fn blanked(&self) -> Self {
        Self::blank(self.words)
    }

    pub(crate) fn words(&self) -> usize {
        self.words
    }

    /// The outputs of the first so many actuators, in percent of span.
    pub fn outputs(&self, actuators: usize) -> Vec<f32> {
        (0..actuators.min(self.words)).map(|at| f32::of_word(self.word(at))).collect()
    }

    pub(crate) fn get<T: Word>(&self, cell: Cell<T>) -> T {
        T::of_word(self.word(cell.0 as usize))
    }

    /// Returns whether that has changed the word.
    pub(crate) fn set<T: Word>(&mut self, cell: Cell<T>, value: T) -> bool {
        let (at, word) = (cell.0 as usize, value.to_word());
        if word == self.word(at) || !cell.exists() {
            return false;
        }
        self.store_up_to(at + 1);
        self.stored[at] = word;
        true
    }

    fn word(&self, at: usize) -> u64 {
        self.stored.get(at).copied().unwrap_or(0)
    }

    fn store_up_to(&mut self, end: usize) {
        if end > self.stored.len() {
            assert!(end <= self.words, "a word of another section's");
            self.stored.resize(end, 0);
        }
    }

    /// Its words up to the last that is not zero.
    fn significant(&self) -> &[u64] {
        &self.stored[..self.stored.iter().rposition(|&word| word != 0).map_or(0, |at| at + 1)]
    }

    /// Tells two states apart. It catches mistakes, not forgeries.
    pub fn digest(&self) -> u64 {
        baton_model::fingerprint_of_bytes(&Vec::from_iter(
            self.significant().iter().flat_map(|it| it.to_le_bytes()),
        ))
    }

    /// No patch to a state of this size has more bytes.
    pub fn largest_patch(&self) -> usize {
        (self.words + 1) * LONGEST_NUMBER
    }

    /// What turns `base`, another state of the same section, into this one.
    pub fn since(&self, base: &Self) -> Patch {
        assert_eq!(self.words, base.words, "compared the states of two sections");
        let differs = |&at: &usize| self.word(at) != base.word(at);
        let (mut bytes, mut done, len) = (Vec::new(), 0, self.stored.len().max(base.stored.len()));
        while let Some(start) = (done..len).find(differs) {
            let mut end = start + 1;
            while let Some(next) = (end..len.min(end + SHORTEST_GAP)).find(differs) {
                end = next + 1;
            }
            let moves = (start..end).map(|at| fold_sign(self.word(at).wrapping_sub(base.word(at))));
            let header = [start - done, end - start].map(|count| count as u64);
            for number in header.into_iter().chain(moves) {
                write_number(&mut bytes, number);
            }
            done = end;
        }
        Patch::of_runs(bytes)
    }

    /// This state with a patch applied, unless the patch is not for a state of this size.
    pub fn patched(&self, patch: &Patch) -> Option<Self> {
        let (mut patched, runs) = (self.clone(), patch.runs(self.largest_patch())?);
        let (mut done, mut bytes) = (0_usize, runs.iter());
        while bytes.len() > 0 {
            let start = done.checked_add(read_number(&mut bytes)?.try_into().ok()?)?;
            done = start.checked_add(read_number(&mut bytes)?.try_into().ok()?)?;
            if done > self.words {
                return None;
            }
            patched.store_up_to(done);
            for word in &mut patched.stored[start..done] {
                *word = word.wrapping_add(unfold_sign(read_number(&mut bytes)?));
            }
        }
        Some(patched)
    }

    /// A state of the same size with any words at all, for tests of what a step can be given.
    pub fn scrambled(&self, scramble: impl FnMut(u64) -> u64) -> Self {
        let stored = (0..self.words).map(|at| self.word(at)).map(scramble).collect();
        Self { stored, words: self.words }
    }
}

impl Patch {
    /// Its size on the wire.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    fn of_runs(runs: Vec<u8>) -> Self {
        let deflated = (runs.len() > LONGEST_PLAIN)
            .then(|| [&DEFLATED[..], &compress_to_vec(&runs, DEFLATE_LEVEL)].concat());
        Self(deflated.filter(|deflated| deflated.len() < runs.len()).unwrap_or(runs))
    }

    /// Its runs, unless they would inflate to more than `most` bytes.
    fn runs(&self, most: usize) -> Option<Cow<'_, [u8]>> {
        match self.0.strip_prefix(&DEFLATED) {
            Some(deflated) => decompress_to_vec_with_limit(deflated, most).ok().map(Cow::Owned),
            None => Some(Cow::Borrowed(&self.0)),
        }
    }
}

/// Maps 0, -1, 1, -2… to 0, 1, 2, 3…
fn fold_sign(difference: u64) -> u64 {
    difference << 1 ^ (difference as i64 >> 63) as u64
}

fn unfold_sign(number: u64) -> u64 {
    number >> 1 ^ (number & 1).wrapping_neg()
}

/// Seven bits to a byte, the lowest first. The eighth says that more follow.
fn write_number(bytes: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

fn read_number(bytes: &mut std::slice::Iter<'_, u8>) -> Option<u64> {
    let mut number = 0;
    for (shift, &byte) in (0..u64::BITS).step_by(7).zip(bytes) {
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_patch_turns_any_state_into_any_other() {
        let mut random = fastrand::Rng::with_seed(1);
        for share in 0..=100 {
            let base = State::blank(200).scrambled(|_| random.u64(..) >> random.u32(..64));
            let mut change = |word| if random.u8(..100) < share { random.u64(..) } else { word };
            let next = base.scrambled(&mut change);
            assert_eq!(base.patched(&next.since(&base)), Some(next));
        }
    }

    #[test]
    fn a_surge_in_many_blocks_is_a_short_patch_that_no_smaller_state_takes() {
        let (base, mut words) = (State::blank(20_000), (0..20).cycle());
        let next = base.scrambled(|_| 0x1234_5678 << words.next().unwrap());
        let patch = next.since(&base);
        assert!(patch.bytes() < 1_100, "{} bytes", patch.bytes());
        assert_eq!(base.patched(&patch), Some(next));
        assert_eq!(State::blank(9).patched(&patch), None);
    }

    #[test]
    fn a_patch_that_is_cut_short_or_reaches_past_the_end_is_refused() {
        let long = State::blank(9).scrambled(|_| u64::MAX / 3);
        let Patch(bytes) = long.since(&State::blank(9));
        assert_eq!(State::blank(8).patched(&Patch(bytes.clone())), None);
        assert_eq!(State::blank(9).patched(&Patch(bytes[..bytes.len() - 1].to_vec())), None);
    }
}
