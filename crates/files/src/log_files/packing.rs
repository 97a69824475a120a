//! Packs a log's text into about a quarter of its gzip, and gives it back byte for byte.
//!
//! Each line is nearly the last one again, with other numbers. So the numbers are taken out, into
//! one column for each place in a line, and only what is surprising about each is kept.

use std::io::{self, ErrorKind, Read, Write};

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};

/// What a packed file begins with. The digit is the version of the rest.
const MAGIC: &[u8] = b"baton packed log 1\n";
/// In the outline, where an actuator's value stood. JSON has no such byte.
const VALUE: u8 = 1;
const BEFORE_VALUES: &[u8] = b"\"values\":[";
/// The most digits that always fit in an `i64`.
const DIGITS: usize = 18;

#[derive(Serialize, Deserialize)]
struct Packed {
    /// The text, with a zero for each digit and a mark for each value.
    outline: Vec<u8>,
    /// By their place in a line: the runs of digits, and the bits of the values.
    columns: [Vec<Column>; 2],
}

/// The numbers at one place, each as its difference from a [`Trend`].
#[derive(Default, Serialize, Deserialize)]
struct Column {
    /// How many bits each difference has. These repeat, and deflate makes little of them.
    widths: Vec<u8>,
    /// The bits below each one's highest. These are noise.
    bits: Vec<u8>,
    #[serde(skip)]
    trend: Trend,
    /// How many numbers, and how many bits, have been written or read.
    #[serde(skip)]
    passed: (usize, usize),
}

/// Expects the middle one of the last three steps, so that one jump does not spoil the next guess.
#[derive(Default)]
struct Trend {
    last: i64,
    steps: [i64; 3],
}

impl Trend {
    fn guess(&self) -> i64 {
        let [a, b, c] = self.steps;
        self.last.wrapping_add(a.clamp(b.min(c), b.max(c)))
    }

    fn note(&mut self, number: i64) {
        self.steps = [self.steps[1], self.steps[2], number.wrapping_sub(self.last)];
        self.last = number;
    }
}

impl Column {
    fn push(&mut self, number: i64) {
        let error = number.wrapping_sub(self.trend.guess());
        self.trend.note(number);
        let folded = ((error << 1) ^ (error >> 63)) as u64;
        let width = u64::BITS - folded.leading_zeros();
        self.widths.push(width as u8);
        for bit in (0..width.saturating_sub(1)).rev() {
            let at = self.passed.1;
            self.bits.resize(at / 8 + 1, 0);
            self.bits[at / 8] |= ((folded >> bit & 1) as u8) << (at % 8);
            self.passed.1 += 1;
        }
    }

    fn next(&mut self) -> Option<i64> {
        let width = *self.widths.get(self.passed.0)?;
        let mut folded = u64::from(width > 0);
        for _ in 1..width {
            let at = self.passed.1;
            folded = folded << 1 | u64::from(self.bits.get(at / 8)? >> (at % 8) & 1);
            self.passed.1 += 1;
        }
        self.passed.0 += 1;
        let number = self.trend.guess().wrapping_add((folded >> 1) as i64 ^ -(folded as i64 & 1));
        self.trend.note(number);
        Some(number)
    }
}

/// Gives `None` unless it has seen the very same text come back.
pub fn pack(text: &[u8]) -> Option<Vec<u8>> {
    let mut packed = Packed { outline: Vec::new(), columns: Default::default() };
    text.split_inclusive(|&byte| byte == b'\n').for_each(|line| packed.add(line));
    let mut file = GzEncoder::new(MAGIC.to_vec(), Compression::default());
    file.write_all(&postcard::to_stdvec(&packed).ok()?).ok()?;
    file.finish().ok().filter(|file| unpack(file).is_ok_and(|again| again == text))
}

/// The text of a packed file. A checksum finds damage.
pub fn unpack(file: &[u8]) -> io::Result<Vec<u8>> {
    let damaged = || io::Error::new(ErrorKind::InvalidData, "not a packed log, or a damaged one");
    let mut bytes = Vec::new();
    GzDecoder::new(file.strip_prefix(MAGIC).ok_or_else(damaged)?).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).ok().and_then(Packed::into_text).ok_or_else(damaged)
}

impl Packed {
    fn add(&mut self, mut line: &[u8]) {
        let (mut places, mut has_values_begun) = ([0; 2], false);
        while let Some(&first) = line.first() {
            has_values_begun |= self.outline.ends_with(BEFORE_VALUES);
            let digits = digits_at(line);
            let (length, number) = match has_values_begun.then(|| value_at(line)).flatten() {
                Some((length, value)) => {
                    self.outline.push(VALUE);
                    (length, Some((1, i64::from(value.to_bits()))))
                }
                None if digits > 0 => {
                    self.outline.extend(&[b'0'; DIGITS][..digits]);
                    let number = line[..digits].iter().fold(0, |n, d| n * 10 + i64::from(d - b'0'));
                    (digits, Some((0, number)))
                }
                None => {
                    self.outline.push(first);
                    (1, None)
                }
            };
            if let Some((kind, number)) = number {
                let columns = &mut self.columns[kind];
                columns.resize_with(columns.len().max(places[kind] + 1), Column::default);
                columns[places[kind]].push(number);
                places[kind] += 1;
            }
            line = &line[length..];
        }
    }

    fn into_text(mut self) -> Option<Vec<u8>> {
        let mut text = Vec::new();
        for mut line in self.outline.split_inclusive(|&byte| byte == b'\n') {
            let [mut runs, mut values] = self.columns.each_mut().map(|it| it.iter_mut());
            while let Some(&first) = line.first() {
                let digits = digits_at(line);
                if first == VALUE {
                    let value = f32::from_bits(values.next()?.next()? as u32);
                    serde_json::to_writer(&mut text, &value).ok()?;
                } else if digits > 0 {
                    write!(text, "{:0digits$}", runs.next()?.next()?).ok()?;
                } else {
                    text.push(first);
                }
                line = &line[digits.max(1)..];
            }
        }
        Some(text)
    }
}

fn digits_at(text: &[u8]) -> usize {
    text.iter().take(DIGITS).take_while(|byte| byte.is_ascii_digit()).count()
}

/// The value that begins `text`, with its length, if it is spelled as we would spell it.
fn value_at(text: &[u8]) -> Option<(usize, f32)> {
    let spelled = text.split(|byte| b",]".contains(byte)).next()?;
    let value: f32 = str::from_utf8(spelled).ok()?.parse().ok()?;
    (serde_json::to_vec(&value).ok()? == spelled).then_some((spelled.len(), value))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Outputs that drift, and now and then jump, as loops' do.
    fn log(seed: u64) -> Vec<u8> {
        let (mut random, mut values, mut text) =
            (fastrand::Rng::with_seed(seed), [50f32; 40], vec![]);
        for cycle in 0..500 {
            for value in &mut values {
                *value += 1e-4 + if random.u8(..3) == 0 { random.f32() / 50.0 - 0.01 } else { 0.0 };
            }
            let t = cycle * 100_000_000 + random.u64(..1_000_000);
            let values = serde_json::to_string(&values[..]).unwrap();
            writeln!(text, r#"{{"t":{t},"kind":"cycle","cycle":{cycle},"values":{values}}}"#)
                .unwrap();
        }
        text
    }

    #[test]
    fn a_log_comes_back_from_an_eighth_of_its_size() {
        let text = log(1);
        let packed = pack(&text).unwrap();
        assert_eq!(unpack(&packed).unwrap(), text);
        assert!(packed.len() < text.len() / 8, "{} of {}", packed.len(), text.len());
    }

    #[test]
    fn so_does_one_that_is_torn_or_oddly_spelled() {
        let odd = b"007 99999999999999999999999 \"values\":[1.50,-0.0,null,1e-7,3.0]\n\0\0\xff\n";
        for length in (0..2_000).step_by(7) {
            let text = [&log(2)[..length], odd, &log(3)[..length]].concat();
            assert_eq!(unpack(&pack(&text).unwrap()).unwrap(), text);
        }
    }

    #[test]
    fn text_that_would_not_come_back_is_not_packed_and_damage_is_found() {
        assert_eq!(pack(&[VALUE]), None);
        let packed = pack(&log(4)).unwrap();
        for at in (MAGIC.len() + 10..packed.len()).step_by(997) {
            let mut damaged = packed.clone();
            damaged[at] ^= 4;
            assert!(unpack(&damaged).is_err() && unpack(&packed[..at]).is_err(), "at {at}");
        }
    }
}
