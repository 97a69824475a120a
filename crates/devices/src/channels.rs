//! From values to words and back.

use baton_model::devices::{Channel, Format, WordOrder};

/// A reading this far outside its span, as a share of it, is a broken wire or a fault code.
const OVERRANGE: f64 = 0.1;

/// A sensor's reading, or NaN if it cannot be true.
pub fn reading(channel: &Channel, words: &[u16]) -> f32 {
    let ([low, high], value) = (channel.span, decode(channel, words));
    let slack = (high - low) * OVERRANGE;
    if (low - slack..=high + slack).contains(&value.into()) { value } else { f32::NAN }
}

/// Where an actuator stands. Nonsense in an output is a reason to write it, not to leave it alone.
pub fn output(channel: &Channel, words: &[u16]) -> f32 {
    let value = decode(channel, words);
    if value.is_nan() { 0.0 } else { value.clamp(0.0, 100.0) }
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

/// The words that stand for a value.
pub fn encode(channel: &Channel, value: f32) -> impl Iterator<Item = u16> + use<> {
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
    use baton_model::devices::Table;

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
}
