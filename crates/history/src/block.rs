//! A few thousand samples of neighbouring series, compressed together without loss.
//!
//! Like goes with like, in columns of small integers, and zlib's Huffman codes do the rest. Its
//! checksums show damage.

use std::io;

use baton_api::Quality;
use miniz_oxide::deflate::compress_to_vec_zlib;
use miniz_oxide::inflate::decompress_to_vec_zlib_with_limit;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::series::{Sample, Second, Series};

/// Noise has few repeats, so a longer search for them finds little.
const ZLIB_LEVEL: u8 = 2;
/// Far more than any column or index holds.
const LARGEST_COLUMN: usize = 64 << 20;
/// The order is part of the format.
const QUALITIES: [Quality; 6] = [
    Quality::Good,
    Quality::Bad,
    Quality::Stale,
    Quality::Unconfirmed,
    Quality::Unsaved,
    Quality::Forced,
];
/// Added to a quality's number for a sample with no value.
const NO_VALUE: u8 = 64;
pub const POWERS_OF_TEN: [f64; 10] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9];

/// What is said once of each series.
#[derive(Serialize, Deserialize)]
pub struct Head {
    /// How many bytes its name shares with the one before, and the rest of it.
    name: (usize, String),
    is_measured: bool,
    scale: Scale,
}

/// How a series' values become integers.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Scale {
    Decimals(u8),
    SingleBits,
    DoubleBits,
}

#[derive(Default)]
struct Columns {
    heads: Vec<Head>,
    counts: Vec<usize>,
    /// The seconds since the sample before. A series' first counts from its segment's start.
    gaps: Vec<Second>,
    qualities: Vec<u8>,
    /// Each series' first value, and then how each of its others differs from the one before.
    firsts: Vec<i64>,
    steps: Vec<i64>,
}

pub fn encode(all: &[Series], start: Second) -> Vec<u8> {
    let (mut columns, mut last_name) = (Columns::default(), "");
    for Series { name, is_measured, samples } in all {
        let shared = name.bytes().zip(last_name.bytes()).take_while(|(a, b)| a == b).count();
        let (shared, scale) = (name.floor_char_boundary(shared), Scale::exact_for(samples));
        let (rest, is_measured) = (name[shared..].into(), *is_measured);
        columns.heads.push(Head { name: (shared, rest), is_measured, scale });
        columns.counts.push(samples.len());
        columns.push(samples, start, scale);
        last_name = name;
    }
    let Columns { heads, counts, gaps, qualities, firsts, steps } = columns;
    let packed =
        [pack(&heads), pack(&counts), pack(&gaps), pack(&qualities), pack(&firsts), pack(&steps)];
    postcard::to_stdvec(&packed).expect("bytes are plain data")
}

/// The series that are wanted, in order.
pub fn decode(
    bytes: &[u8],
    start: Second,
    is_wanted: impl Fn(&str) -> bool,
) -> io::Result<Vec<Series>> {
    let packed: [&[u8]; 6] = postcard::from_bytes(bytes).map_err(|_| damaged())?;
    let columns = Columns {
        heads: unpack(packed[0])?,
        counts: unpack(packed[1])?,
        gaps: unpack(packed[2])?,
        qualities: unpack(packed[3])?,
        firsts: unpack(packed[4])?,
        steps: unpack(packed[5])?,
    };
    columns.series(start, is_wanted).ok_or_else(damaged)
}

impl Columns {
    fn push(&mut self, samples: &[Sample], mut last_at: Second, scale: Scale) {
        let mut last_code = None;
        for &Sample { at, value, quality } in samples {
            let number = QUALITIES.iter().position(|&it| it == quality).expect("all are listed");
            self.qualities.push(number as u8 + if value.is_none() { NO_VALUE } else { 0 });
            self.gaps.push(at - std::mem::replace(&mut last_at, at));
            let Some(code) = value.map(|value| scale.code(value)) else { continue };
            match last_code.replace(code) {
                None => self.firsts.push(code),
                Some(last) => self.steps.push(code.wrapping_sub(last)),
            }
        }
    }

    fn series(self, start: Second, is_wanted: impl Fn(&str) -> bool) -> Option<Vec<Series>> {
        let (mut all, mut name) = (Vec::new(), String::new());
        let mut rows = self.gaps.into_iter().zip(self.qualities);
        let (mut firsts, mut steps) = (self.firsts.into_iter(), self.steps.into_iter());
        for (head, count) in self.heads.into_iter().zip(self.counts) {
            name.truncate(name.get(..head.name.0)?.len());
            name.push_str(&head.name.1);
            let (mut at, mut code, mut samples) = (start, None::<i64>, Vec::new());
            let is_wanted = is_wanted(&name);
            for _ in 0..count {
                let (gap, number) = rows.next()?;
                at = at.checked_add(gap)?;
                if number < NO_VALUE {
                    code = match code {
                        None => firsts.next(),
                        Some(last) => Some(last.wrapping_add(steps.next()?)),
                    };
                }
                if is_wanted {
                    let value =
                        if number < NO_VALUE { Some(head.scale.value(code?)?) } else { None };
                    let quality = *QUALITIES.get(usize::from(number % NO_VALUE))?;
                    samples.push(Sample { at, value, quality });
                }
            }
            if is_wanted {
                all.push(Series {
                    name: name.as_str().into(),
                    is_measured: head.is_measured,
                    samples,
                });
            }
        }
        Some(all)
    }
}

impl Scale {
    /// The coarsest that gives every value back exactly.
    fn exact_for(samples: &[Sample]) -> Self {
        let is_exact = |scale: &Self| {
            let mut values = samples.iter().filter_map(|sample| sample.value);
            values.all(|value| scale.value(scale.code(value)) == Some(value))
        };
        let decimals = (0..POWERS_OF_TEN.len() as u8).map(Self::Decimals);
        decimals.chain([Self::SingleBits]).find(is_exact).unwrap_or(Self::DoubleBits)
    }

    fn code(self, value: f64) -> i64 {
        match self {
            Self::Decimals(decimals) => {
                (value * POWERS_OF_TEN[usize::from(decimals)]).round() as i64
            }
            Self::SingleBits => (value as f32).to_bits().into(),
            Self::DoubleBits => value.to_bits().cast_signed(),
        }
    }

    fn value(self, code: i64) -> Option<f64> {
        Some(match self {
            Self::Decimals(decimals) => code as f64 / POWERS_OF_TEN.get(usize::from(decimals))?,
            Self::SingleBits => f32::from_bits(code as u32).into(),
            Self::DoubleBits => f64::from_bits(code.cast_unsigned()),
        })
    }
}

pub fn pack(value: &impl Serialize) -> Vec<u8> {
    compress_to_vec_zlib(&postcard::to_stdvec(value).expect("it is plain data"), ZLIB_LEVEL)
}

pub fn unpack<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    let plain = decompress_to_vec_zlib_with_limit(bytes, LARGEST_COLUMN).map_err(|_| damaged())?;
    postcard::from_bytes(&plain).map_err(|_| damaged())
}

pub fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a file of history is damaged")
}
