//! A segment's bytes: one deflate stream of JSON lines, cut into frames that each have a checksum.
//!
//! A frame is written whole and ends with a flush, so any run of frames from the start can be read.

use std::io::{Read, Write};

use flate2::Compression;
use flate2::read::DeflateDecoder;
use flate2::write::DeflateEncoder;

/// A checksum of all the rest, the length of the body, and the times of its first and last records.
const HEADER: usize = 4 + 4 + 8 + 8;
/// No honest segment inflates to more. Its author ends it at a quarter of this.
pub const MOST_TEXT: usize = 16 << 20;
/// At the usual level of 6, looking for matches was a quarter of all the work of a line that took batches as fast as it could.
const LEVEL: u32 = 2;

/// Makes the frames of one segment. Later ones refer to the text of earlier ones.
pub struct Encoder(DeflateEncoder<Vec<u8>>);

pub struct Frame<'a> {
    pub first_ms: u64,
    pub last_ms: u64,
    body: &'a [u8],
}

impl Encoder {
    pub fn new() -> Self {
        Self(DeflateEncoder::new(Vec::new(), Compression::new(LEVEL)))
    }

    pub fn frame(&mut self, text: &[u8], first_ms: u64, last_ms: u64) -> Vec<u8> {
        self.0.write_all(text).and_then(|()| self.0.flush()).expect("memory takes any write");
        let body = std::mem::take(self.0.get_mut());
        let len = (body.len() as u32).to_le_bytes();
        let rest = [&len[..], &first_ms.to_le_bytes(), &last_ms.to_le_bytes(), &body].concat();
        [&crc32fast::hash(&rest).to_le_bytes()[..], &rest].concat()
    }

    /// How much text it has taken.
    pub fn taken(&self) -> usize {
        self.0.total_in() as usize
    }
}

impl Frame<'_> {
    pub fn len(&self) -> usize {
        HEADER + self.body.len()
    }
}

/// The frames up to the first that is damaged or cut short.
pub fn frames(mut bytes: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    std::iter::from_fn(move || {
        let (checksum, checked) = bytes.split_first_chunk()?;
        let (len, rest) = checked.split_first_chunk()?;
        let (first_ms, rest) = rest.split_first_chunk()?;
        let (last_ms, rest) = rest.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
        let checked = &checked[..checked.len() - rest.len()];
        (crc32fast::hash(checked) == u32::from_le_bytes(*checksum)).then(|| {
            bytes = rest;
            let [first_ms, last_ms] = [*first_ms, *last_ms].map(u64::from_le_bytes);
            Frame { first_ms, last_ms, body }
        })
    })
}

/// The text of those frames.
pub fn text(bytes: &[u8]) -> String {
    let stream = frames(bytes).map(|frame| frame.body).collect::<Vec<_>>().concat();
    let mut text = Vec::new();
    // The stream never ends, and the decoder may complain of that once it has given all there is.
    drop(DeflateDecoder::new(&stream[..]).take(MOST_TEXT as u64).read_to_end(&mut text));
    String::from_utf8(text).unwrap_or_default()
}
