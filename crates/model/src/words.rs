//! From values to the words that a Modbus device keeps, and back.

use crate::as_shown;
use crate::modbus::{Channel, Format, OVERRANGE, Order};

/// The size of a word.
pub const BITS_IN_A_REGISTER: u32 = 16;

/// What an output reads back as, once it has been given `value`.
pub fn rounded(channel: &Channel, value: f32) -> f32 {
    let number = channel.format.number_of(bits_of(channel, value));
    rescale(number.expect("each format reads what it writes"), channel.raw, channel.span) as f32
}

/// Gives `None` for a fault code, and for any other number that cannot be true.
pub fn decode(channel: &Channel, words: &[u16]) -> Option<f32> {
    let word = |(at, shift)| u64::from(in_byte_order(channel, words[at])) << shift;
    let bits = shifts(channel).enumerate().map(word).sum();
    let number = channel.format.number_of(bits)?;
    // A device's 3.8 is the 3.8 that was typed for `valid` or `raw`.
    let number = if channel.format == Format::F32 { as_shown(number as f32) } else { number };
    let validity = channel.validity.as_deref();
    if validity.is_some_and(|it| !it.range.contains(&number) || it.fault_codes.contains(&bits)) {
        return None;
    }
    let number = channel.bit.map_or(number, |bit| (bits >> bit & 1) as f64);
    if is_extreme(channel, bits) && !channel.raw_range().contains(&number) {
        return None;
    }
    let (value, [low, high]) = (rescale(number, channel.raw, channel.span), channel.span);
    let slack = (high - low) * OVERRANGE;
    (low - slack..=high + slack).contains(&value).then_some(value as f32)
}

/// Cards signal a fault with an end of their format. One that never counts below 0 is often declared unsigned.
fn is_extreme(channel: &Channel, bits: u64) -> bool {
    let (format, all) = (channel.format, channel.format.all_bits());
    let (least, most) = format.limits();
    !format.is_float()
        && [format.bits_of(least), format.bits_of(most), all / 2, all / 2 + 1].contains(&bits)
}

/// The words that stand for `value`, from the lowest address on.
pub fn encode(channel: &Channel, value: f32) -> impl Iterator<Item = u16> {
    let bits = bits_of(channel, value);
    shifts(channel).map(move |shift| in_byte_order(channel, (bits >> shift) as u16))
}

fn bits_of(channel: &Channel, value: f32) -> u64 {
    channel.format.bits_of(rescale(value.into(), channel.span, channel.raw))
}

/// Where in its value each register belongs, from the lowest address on.
fn shifts(channel: &Channel) -> impl Iterator<Item = u32> {
    let width = u32::from(channel.format.width());
    let place = move |at| if channel.word_order == Order::LowFirst { at } else { width - 1 - at };
    (0..width).map(move |at| place(at) * BITS_IN_A_REGISTER)
}

fn in_byte_order(channel: &Channel, word: u16) -> u16 {
    let is_swapped = channel.byte_order == Order::LowFirst && !channel.table.has_bits();
    if is_swapped { word.swap_bytes() } else { word }
}

/// Narrowing to 32 bits hides the rounding of this arithmetic everywhere but at zero.
fn rescale(value: f64, from: [f64; 2], to: [f64; 2]) -> f64 {
    /// Of the terms of a sum, the share that their rounding can leave in place of zero.
    const RESIDUE: f64 = 16.0 * f64::EPSILON;
    if from == to {
        return value;
    }
    let scaled = |part: f64| part * (to[1] - to[0]) / (from[1] - from[0]);
    let result = to[0] + scaled(value - from[0]);
    if result.abs() <= (to[0].abs() + scaled(from[0]).abs()) * RESIDUE { 0.0 } else { result }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::modbus::{Format, Table};

    fn channel(address: u16, format: Format, raw: [f64; 2]) -> Channel {
        Channel::new(Table::Holding, address, format, raw)
    }

    #[test]
    fn each_format_has_the_words_that_a_device_expects() {
        let low_first = |channel| Channel { word_order: Order::LowFirst, ..channel };
        let swapped = |channel| Channel { byte_order: Order::LowFirst, ..channel };
        for (channel, words) in [
            (channel(0, Format::U16, [0.0, 27648.0]), &[6912][..]),
            (channel(0, Format::U16, [4000.0, 0.0]), &[3000]),
            (channel(0, Format::I16, [-100.0, 100.0]), &[0xffce]),
            (channel(0, Format::U32, [0.0, 400_000.0]), &[1, 0x86a0]),
            (low_first(channel(0, Format::I32, [-8.0, 0.0])), &[0xfffa, 0xffff]),
            (channel(0, Format::F32, [0.0, 100.0]), &[0x41c8, 0]),
            (low_first(channel(0, Format::F32, [0.0, 100.0])), &[0, 0x41c8]),
            (swapped(channel(0, Format::F32, [0.0, 100.0])), &[0xc841, 0]),
            (swapped(low_first(channel(0, Format::F32, [0.0, 100.0]))), &[0, 0xc841]),
            (swapped(channel(0, Format::U16, [0.0, 100.0])), &[0x1900]),
            (channel(0, Format::F64, [0.0, 100.0]), &[0x4039, 0, 0, 0]),
            (low_first(channel(0, Format::U64, [0.0, 4e10])), &[0xe400, 0x540b, 2, 0]),
            (channel(0, Format::I64, [-8.0, 0.0]), &[0xffff, 0xffff, 0xffff, 0xfffa]),
            (channel(0, Format::Bcd16, [0.0, 4936.0]), &[0x1234]),
            (channel(0, Format::Bcd32, [0.0, 49_382_712.0]), &[0x1234, 0x5678]),
        ] {
            assert_eq!(encode(&channel, 25.0).collect::<Vec<_>>(), words, "{channel:?}");
            assert_eq!(decode(&channel, words), Some(25.0), "{channel:?}");
        }
    }
}
