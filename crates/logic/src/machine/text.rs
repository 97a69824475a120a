//! Strings. One is a word for its length, and then eight bytes to a word, with zeros after the last.

use super::numerals::{parse, print};
use super::{Address, Cause};
use crate::Scalar;

/// What a string function costs before it has touched a byte, in instructions.
const BASE_COST: usize = 40;
/// Rounding a real with more digits than a word holds can take arithmetic on hundreds of them.
const DIGITS_IN_A_WORD: usize = 19;
const LONG_REAL_COST: usize = 5_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Text {
    pub at: Address,
    pub capacity: u8,
}

#[derive(Clone, Copy, Debug)]
pub enum TextFunction {
    Concat,
    Left,
    Right,
    Mid,
    Insert,
    Delete,
    Replace,
    Print(Scalar),
    /// These give a number.
    Len,
    Find,
    Compare,
    Parse(Scalar),
}

#[derive(Clone, Copy, Debug)]
pub struct TextOp {
    pub function: TextFunction,
    pub to: Text,
    pub texts: [Option<Text>; 2],
    pub numbers: [Address; 2],
}

impl Text {
    pub fn words(capacity: u8) -> u32 {
        1 + u32::from(capacity).div_ceil(8)
    }

    pub fn read(self, memory: &[u64]) -> Vec<u8> {
        let (at, words) = (self.at as usize, Self::words(self.capacity) as usize);
        let bytes = memory[at + 1..at + words].iter().flat_map(|word| word.to_le_bytes());
        bytes.take(memory[at].min(self.capacity.into()) as usize).collect()
    }

    /// What does not fit is cut off.
    pub fn write(self, memory: &mut [u64], bytes: &[u8]) {
        let bytes = &bytes[..bytes.len().min(self.capacity.into())];
        let words = &mut memory[self.at as usize..][..Self::words(self.capacity) as usize];
        words.fill(0);
        words[0] = bytes.len() as u64;
        for (position, &byte) in bytes.iter().enumerate() {
            words[1 + position / 8] |= u64::from(byte) << (position % 8 * 8);
        }
    }
}

impl TextOp {
    /// Gives its cost. A length or a position that reaches outside a string is brought within it.
    pub fn apply(&self, memory: &mut [u64]) -> Result<i64, Cause> {
        use TextFunction::*;
        let [a, b] = self.texts.map(|text| text.map(|it| it.read(memory)).unwrap_or_default());
        let words = self.numbers.map(|at| memory[at as usize]);
        let [length, position] = words.map(|word| (word as i64).clamp(0, 256) as usize);
        let within = |at: usize| at.min(a.len());
        let start = within(position.saturating_sub(1));
        let end = within(start + length);
        let mut text = |parts: &[&[u8]]| self.to.write(memory, &parts.concat());
        let mut cost = BASE_COST + a.len() + b.len();
        match self.function {
            Concat => text(&[&a, &b]),
            Left => text(&[&a[..within(length)]]),
            Right => text(&[&a[a.len() - within(length)..]]),
            Mid => text(&[&a[start..end]]),
            Insert => text(&[&a[..within(length)], &b, &a[within(length)..]]),
            Delete | Replace => text(&[&a[..start], &b, &a[end..]]),
            Print(scalar) => {
                cost += BASE_COST;
                text(&[print(scalar, words[0]).as_bytes()]);
            }
            Len => memory[self.to.at as usize] = a.len() as u64,
            Find => {
                cost += a.len();
                let found = a.windows(b.len().max(1)).position(|part| part == b);
                memory[self.to.at as usize] = found.map_or(0, |at| at as u64 + 1);
            }
            Compare => memory[self.to.at as usize] = a.cmp(&b) as i64 as u64,
            Parse(scalar) => {
                let digits = a.iter().filter(|it| it.is_ascii_digit()).count();
                cost +=
                    if scalar.is_real() && digits > DIGITS_IN_A_WORD { LONG_REAL_COST } else { 0 };
                memory[self.to.at as usize] = parse(scalar, &a)?;
            }
        }
        Ok(cost as i64)
    }
}
