//! Requests and their answers, without their frames.

use std::net::IpAddr;
use std::ops::Range;
use std::time::{Duration, Instant};

use baton_model::modbus::Table;

pub const ILLEGAL_FUNCTION: u8 = 1;
pub const ILLEGAL_ADDRESS: u8 = 2;
pub const ILLEGAL_VALUE: u8 = 3;
const EXCEPTION: u8 = 0x80;
/// The most bytes of values in one answer.
const MOST_DATA: usize = 250;

/// A request that makes sense.
#[derive(Clone, Debug)]
pub struct Request {
    /// Its function code.
    pub function: u8,
    /// What it reads or writes.
    pub table: Table,
    /// The first address.
    pub first: u16,
    /// How many addresses.
    pub count: u16,
    /// For a write, a word for each address.
    pub written: Vec<u16>,
    /// How it came.
    pub origin: Origin,
}

/// What the frame and the connection say of a request.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    /// The sender's address.
    pub from: IpAddr,
    /// The unit that it is for.
    pub unit: u8,
    /// How many answers the connection has had.
    pub answers: usize,
    /// How long ago the connection was opened or last had an answer.
    pub idle: Duration,
    /// When it was opened.
    pub opened_at: Instant,
}

impl Request {
    /// A request that makes no sense gives the code of its exception.
    pub(crate) fn parse(body: &[u8], origin: Origin) -> Result<Self, u8> {
        let (&function, rest) = body.split_first().ok_or(ILLEGAL_FUNCTION)?;
        let table = match function {
            1 | 5 | 15 => Table::Coil,
            2 => Table::Discrete,
            3 | 6 | 16 => Table::Holding,
            4 => Table::Input,
            _ => return Err(ILLEGAL_FUNCTION),
        };
        let (numbers, rest) = rest.split_first_chunk::<4>().ok_or(ILLEGAL_VALUE)?;
        let [first, second] = [0, 2].map(|at| u16::from_be_bytes([numbers[at], numbers[at + 1]]));
        let (count, written) = match (function, rest) {
            (..=4, []) => (second, Vec::new()),
            (5, []) => (1, vec![second.min(1)]),
            (6, []) => (1, vec![second]),
            (15.., [_, data @ ..]) if data.len() == data_length(table, second) => {
                (second, unpack(table, second, data))
            }
            _ => return Err(ILLEGAL_VALUE),
        };
        if !(1..=MOST_DATA).contains(&data_length(table, count)) {
            return Err(ILLEGAL_VALUE);
        }
        first.checked_add(count - 1).ok_or(ILLEGAL_ADDRESS)?;
        Ok(Self { function, table, first, count, written, origin })
    }

    /// Whether it is a read that begins there.
    pub fn reads(&self, table: Table, first: u16) -> bool {
        self.written.is_empty() && (self.table, self.first) == (table, first)
    }

    /// What it writes to a holding register, if anything.
    pub fn writes(&self, register: u16) -> Option<u16> {
        if self.table != Table::Holding {
            return None;
        }
        let at = register.checked_sub(self.first)?;
        self.written.get(usize::from(at)).copied()
    }

    pub(crate) fn addresses(&self) -> Range<usize> {
        self.first.into()..usize::from(self.first) + usize::from(self.count)
    }

    /// The answer of a device that has carried it out, and has these words at its addresses.
    pub(crate) fn answer(&self, words: &[u16]) -> Vec<u8> {
        let mut answer = Vec::with_capacity(2 + MOST_DATA);
        answer.push(self.function);
        let echo = match self.function {
            ..=4 => None,
            5 => Some(self.written[0] * 0xff00),
            6 => Some(self.written[0]),
            _ => Some(self.count),
        };
        if let Some(echo) = echo {
            answer.extend([self.first, echo].map(u16::to_be_bytes).as_flattened());
            return answer;
        }
        answer.push(data_length(self.table, self.count) as u8);
        let byte = |bits: &[u16]| bits.iter().rfold(0, |byte, &bit| byte << 1 | bit as u8);
        match self.table.has_bits() {
            true => answer.extend(words.chunks(8).map(byte)),
            false => answer.extend(words.iter().flat_map(|word| word.to_be_bytes())),
        }
        answer
    }
}

pub fn refusal(function: u8, code: u8) -> Vec<u8> {
    vec![function | EXCEPTION, code]
}

fn data_length(table: Table, count: u16) -> usize {
    if table.has_bits() { usize::from(count).div_ceil(8) } else { 2 * usize::from(count) }
}

fn unpack(table: Table, count: u16, data: &[u8]) -> Vec<u16> {
    let word = |at: usize| match table.has_bits() {
        true => (data[at / 8] >> (at % 8) & 1).into(),
        false => u16::from_be_bytes([data[2 * at], data[2 * at + 1]]),
    };
    (0..count.into()).map(word).collect()
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn from(address: [u8; 4]) -> Origin {
        Origin {
            from: address.into(),
            unit: 1,
            answers: 0,
            idle: Duration::ZERO,
            opened_at: Instant::now(),
        }
    }

    #[test]
    fn a_request_that_makes_no_sense_gets_the_standards_exception() {
        for (body, code) in [
            (&[][..], ILLEGAL_FUNCTION),
            (&[43, 14, 1, 0], ILLEGAL_FUNCTION),
            (&[3, 0, 0], ILLEGAL_VALUE),
            (&[3, 0, 0, 0, 0], ILLEGAL_VALUE),
            (&[3, 0, 0, 0, 126], ILLEGAL_VALUE),
            (&[3, 255, 255, 0, 2], ILLEGAL_ADDRESS),
            (&[16, 0, 0, 0, 2, 4, 0, 1], ILLEGAL_VALUE),
        ] {
            assert_eq!(Request::parse(body, from([127, 0, 0, 1])).err(), Some(code), "{body:?}");
        }
    }
}
