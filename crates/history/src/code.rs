//! Values, qualities and names as small integers, and columns of those as few bytes. All of it is part of the format.
//!
//! Like goes with like, and zlib's Huffman codes do the rest. Its checksums show damage.

use std::io;

use baton_api::Quality;
use miniz_oxide::DataFormat;
use miniz_oxide::deflate::compress_to_vec_zlib;
use miniz_oxide::deflate::core::{
    CompressionStrategy, CompressorOxide, TDEFLFlush, compress_to_output,
};
use miniz_oxide::inflate::decompress_to_vec_zlib_with_limit;
use serde::{Deserialize, Serialize};

/// Every file begins with this. Its last number is the format's.
pub const MAGIC: &[u8; 16] = b"baton history 1\n";
const ZLIB_LEVEL: u8 = 2;
/// Far more than any column or index holds.
const LARGEST_COLUMN: usize = 64 << 20;
const QUALITIES: [Quality; 6] = [
    Quality::Good,
    Quality::Bad,
    Quality::Stale,
    Quality::Unconfirmed,
    Quality::Unsaved,
    Quality::Forced,
];
const POWERS_OF_TEN: [f64; 10] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9];

/// How a value becomes an integer: by so many decimal places, or as the bits of a floating-point number.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scale(pub u8);

/// How many bytes a name shares with the one before, and the rest of it.
#[derive(Serialize, Deserialize)]
pub struct Spelling<'a>(usize, &'a str);

impl Scale {
    const SINGLE: Self = Self(10);
    const DOUBLE: Self = Self(11);

    /// The coarsest that gives every value back exactly.
    pub fn exact_for(values: impl Iterator<Item = f64> + Clone) -> Self {
        let is_exact = |scale: &Self| values.clone().all(|value| scale.is_exact_for(value));
        (0..Self::DOUBLE.0).map(Self).find(is_exact).unwrap_or(Self::DOUBLE)
    }

    /// The coarsest that parts a span into so many steps.
    pub fn parting(span: f64, steps: f64) -> Option<Self> {
        POWERS_OF_TEN.iter().position(|power| span * power >= steps).map(|it| Self(it as u8))
    }

    pub fn is_decimal(self) -> bool {
        self.0 < Self::SINGLE.0
    }

    pub fn is_exact_for(self, value: f64) -> bool {
        self.value(self.code(value)) == Some(value)
    }

    /// The nearest value with this many decimal places.
    pub fn round(self, value: f64) -> f64 {
        let power = POWERS_OF_TEN[usize::from(self.0)];
        (value * power).round() / power
    }

    pub fn code(self, value: f64) -> i64 {
        match self {
            Self::SINGLE => (value as f32).to_bits().into(),
            Self::DOUBLE => value.to_bits().cast_signed(),
            Self(decimals) => (value * POWERS_OF_TEN[usize::from(decimals)]).round() as i64,
        }
    }

    /// Unless there is no such scale.
    pub fn value(self, code: i64) -> Option<f64> {
        Some(match self {
            Self::SINGLE => baton_model::as_shown(f32::from_bits(code as u32)),
            Self::DOUBLE => f64::from_bits(code.cast_unsigned()),
            Self(decimals) => code as f64 / POWERS_OF_TEN.get(usize::from(decimals))?,
        })
    }
}

impl<'a> Spelling<'a> {
    pub fn of(name: &'a str, before: &str) -> Self {
        let shared = name.bytes().zip(before.bytes()).take_while(|(a, b)| a == b).count();
        let shared = name.floor_char_boundary(shared);
        Self(shared, &name[shared..])
    }

    /// Turns the name before into this one.
    pub fn follow(&self, name: &mut String) -> Option<()> {
        name.truncate(name.get(..self.0)?.len());
        name.push_str(self.1);
        Some(())
    }
}

pub fn number_of(quality: Quality) -> u8 {
    QUALITIES.iter().position(|&it| it == quality).expect("all are listed") as u8
}

pub fn quality_numbered(number: u8) -> Option<Quality> {
    QUALITIES.get(usize::from(number)).copied()
}

pub fn pack(value: &impl Serialize) -> Vec<u8> {
    compress_to_vec_zlib(&postcard::to_stdvec(value).expect("it is plain data"), ZLIB_LEVEL)
}

/// The same for numbers, in which only runs repeat. A search for more takes longer, and makes noise larger.
pub fn pack_numbers(value: &impl Serialize) -> Vec<u8> {
    let (plain, mut packed) = (postcard::to_stdvec(value).expect("it is plain data"), Vec::new());
    let mut zlib =
        CompressorOxide::with_params(DataFormat::Zlib, ZLIB_LEVEL, CompressionStrategy::RLE, 15);
    compress_to_output(&mut zlib, &plain, TDEFLFlush::Finish, |bytes| {
        packed.extend_from_slice(bytes);
        true
    });
    packed
}

pub fn unpack(bytes: &[u8]) -> io::Result<Vec<u8>> {
    decompress_to_vec_zlib_with_limit(bytes, LARGEST_COLUMN).map_err(|_| damaged())
}

pub fn parse<'a, T: Deserialize<'a>>(plain: &'a [u8]) -> io::Result<T> {
    parse_first(plain).map(|(value, _)| value)
}

/// The same, with the bytes that follow.
pub fn parse_first<'a, T: Deserialize<'a>>(plain: &'a [u8]) -> io::Result<(T, &'a [u8])> {
    postcard::take_from_bytes(plain).map_err(|_| damaged())
}

/// The items of a list, each parsed only when it is reached.
pub fn items<'a, T: Deserialize<'a>>(list: &'a [u8]) -> impl Iterator<Item = T> {
    let mut rest = postcard::take_from_bytes::<usize>(list).unwrap_or_default().1;
    std::iter::from_fn(move || {
        let item;
        (item, rest) = postcard::take_from_bytes(rest).ok()?;
        Some(item)
    })
}

/// What follows the [`MAGIC`]. A file of a later format is not damaged, and must not be removed as if it were.
pub fn after_magic(bytes: &[u8]) -> io::Result<&[u8]> {
    bytes.strip_prefix(MAGIC).ok_or_else(|| match bytes.strip_prefix(b"baton history ") {
        Some([b'1'..=b'9', b'\n' | b'0'..=b'9', ..]) => io::ErrorKind::Unsupported.into(),
        _ => damaged(),
    })
}

pub fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a file of history is damaged")
}
