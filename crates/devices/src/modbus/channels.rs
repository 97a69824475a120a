//! From values to words and back, and from channels to as few requests as will cover them.

use std::fmt;

use baton_model::modbus::{Channel, Format, Table, WordOrder};

/// The most that the protocol lets one request write. It can read a few more.
const MOST_REGISTERS: u32 = 123;
const MOST_BITS: u32 = 1968;

/// A reading this far outside its span, as a share of it, is a broken wire or a fault code.
const OVERRANGE: f64 = 0.1;

/// Channels that one request covers. It has no gaps, since a device may refuse an unused address.
pub struct Block<'a, T> {
    pub table: Table,
    pub first: u16,
    pub count: u16,
    pub channels: &'a [(T, Channel)],
}

/// Splits channels that are in the order of their tables and addresses.
pub fn blocks<T>(mut channels: &[(T, Channel)]) -> impl Iterator<Item = Block<'_, T>> {
    std::iter::from_fn(move || {
        let Channel { table, address: first, .. } = channels.first()?.1;
        let most = if table.has_bits() { MOST_BITS } else { MOST_REGISTERS };
        let (mut count, mut taken) = (0, 0);
        for (_, channel) in channels.iter().take_while(|(_, channel)| channel.table == table) {
            let offset = u32::from(channel.address - first);
            let end = offset + u32::from(channel.format.width());
            if offset > count || end > most {
                break;
            }
            (count, taken) = (count.max(end), taken + 1);
        }
        let block = Block { table, first, count: count as u16, channels: &channels[..taken] };
        channels = &channels[taken..];
        Some(block)
    })
}

impl<T: Copy> Block<'_, T> {
    pub fn decode(&self, words: &[u16]) -> impl Iterator<Item = (&Channel, f32)> {
        let words_of = |channel: &Channel| &words[usize::from(channel.address - self.first)..];
        self.channels.iter().map(move |(_, channel)| (channel, decode(channel, words_of(channel))))
    }

    /// Where its outputs stand. One beyond its range is at that end, and nonsense is taken for 0.
    pub fn decode_outputs(&self, words: &[u16]) -> impl Iterator<Item = (T, f32)> {
        let percent = |(_, it): (_, f32)| if it.is_nan() { 0.0 } else { it.clamp(0.0, 100.0) };
        self.channels.iter().map(|&(key, _)| key).zip(self.decode(words).map(percent))
    }

    pub fn encode(&self, value_of: impl Fn(T) -> f32) -> Vec<u16> {
        self.channels.iter().flat_map(|(key, channel)| encode(channel, value_of(*key))).collect()
    }
}

impl<T> fmt::Display for Block<'_, T> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let table = format!("{:?}", self.table).to_lowercase();
        write!(out, "{table} {} to {}", self.first, self.first + (self.count - 1))
    }
}

/// A sensor's reading, or NaN if it cannot be true.
pub fn checked((channel, value): (&Channel, f32)) -> f32 {
    let [low, high] = channel.span;
    let slack = (high - low) * OVERRANGE;
    if (low - slack..=high + slack).contains(&value.into()) { value } else { f32::NAN }
}

/// What an output reads back as, once it has been given `value`.
pub fn rounded(channel: &Channel, value: f32) -> f32 {
    decode(channel, &encode(channel, value).collect::<Vec<_>>())
}

fn decode(channel: &Channel, words: &[u16]) -> f32 {
    let both = || {
        let [high, low] = in_order(channel, [words[0], words[1]]);
        u32::from(high) << 16 | u32::from(low)
    };
    let raw = match channel.format {
        Format::U16 => words[0].into(),
        Format::I16 => words[0].cast_signed().into(),
        Format::U32 => both().into(),
        Format::I32 => both().cast_signed().into(),
        Format::F32 => f32::from_bits(both()).into(),
    };
    rescale(raw, channel.raw, channel.span) as f32
}

fn encode(channel: &Channel, value: f32) -> impl Iterator<Item = u16> + use<> {
    let raw = rescale(value.into(), channel.span, channel.raw);
    let bits = match channel.format {
        Format::F32 => (raw as f32).to_bits(),
        _ => raw.round() as i64 as u32,
    };
    let (width, [high, low]) = (channel.format.width(), [(bits >> 16) as u16, bits as u16]);
    let words = if width == 1 { [low, 0] } else { in_order(channel, [high, low]) };
    words.into_iter().take(width.into())
}

fn in_order(channel: &Channel, [one, other]: [u16; 2]) -> [u16; 2] {
    match channel.word_order {
        WordOrder::HighFirst => [one, other],
        WordOrder::LowFirst => [other, one],
    }
}

fn rescale(value: f64, from: [f64; 2], to: [f64; 2]) -> f64 {
    to[0] + (value - from[0]) * (to[1] - to[0]) / (from[1] - from[0])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn channel(address: u16, format: Format, raw: [f64; 2]) -> Channel {
        let (table, word_order) = (Table::Holding, WordOrder::HighFirst);
        Channel { table, address, format, word_order, raw, span: [0.0, 100.0] }
    }

    #[test]
    fn each_format_has_the_words_that_a_device_expects() {
        let low_first = |channel| Channel { word_order: WordOrder::LowFirst, ..channel };
        for (channel, words) in [
            (channel(0, Format::U16, [0.0, 27648.0]), &[6912][..]),
            (channel(0, Format::U16, [4000.0, 0.0]), &[3000]),
            (channel(0, Format::I16, [-100.0, 100.0]), &[0xffce]),
            (channel(0, Format::U32, [0.0, 400_000.0]), &[1, 0x86a0]),
            (low_first(channel(0, Format::I32, [-8.0, 0.0])), &[0xfffa, 0xffff]),
            (channel(0, Format::F32, [0.0, 100.0]), &[0x41c8, 0]),
            (low_first(channel(0, Format::F32, [0.0, 100.0])), &[0, 0x41c8]),
        ] {
            assert_eq!(encode(&channel, 25.0).collect::<Vec<_>>(), words, "{channel:?}");
            assert_eq!(decode(&channel, words), 25.0, "{channel:?}");
        }
    }

    #[test]
    fn a_block_spans_no_gap_and_splits_no_value() {
        let floats = (0..70).map(|n| channel(2 * n, Format::F32, [0.0, 1.0]));
        let others = [141, 65535].map(|address| channel(address, Format::U16, [0.0, 1.0]));
        let channels: Vec<_> = floats.chain(others).enumerate().collect();
        let blocks: Vec<_> = blocks(&channels).map(|block| (block.first, block.count)).collect();
        assert_eq!(blocks, [(0, 122), (122, 18), (141, 1), (65535, 1)]);
    }
}
