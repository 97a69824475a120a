//! From values to words and back, and from channels to as few requests as will cover them.

use std::fmt;

use baton_model::modbus::{Channel, Device, Table};
use baton_model::words::{BITS_IN_A_REGISTER, decode, encode};

/// Channels that one request covers. It has no gaps, since a device may refuse an unused address.
#[derive(Clone)]
pub struct Block<'a, T> {
    pub table: Table,
    pub first: u16,
    pub count: u16,
    pub channels: &'a [(T, Channel)],
}

/// The requests that read a device's outputs back.
pub fn outputs(device: &Device) -> impl Iterator<Item = Block<'_, usize>> {
    reads(device, &device.outputs)
}

pub fn reads<'a, T>(
    device: &Device,
    channels: &'a [(T, Channel)],
) -> impl Iterator<Item = Block<'a, T>> + use<'a, T> {
    let most = u32::from(device.manners.most_registers);
    blocks(channels, most, most * BITS_IN_A_REGISTER)
}

pub fn writes<'a, T>(
    device: &Device,
    channels: &'a [(T, Channel)],
) -> impl Iterator<Item = Block<'a, T>> + use<'a, T> {
    let most = u32::from(device.manners.most_registers);
    let is_single = device.manners.has_single_writes;
    if is_single {
        blocks(channels, 1, 1)
    } else {
        blocks(channels, most, most * BITS_IN_A_REGISTER)
    }
}

/// How many bytes of data the answer to a read of so many addresses has.
pub fn data_length(table: Table, count: u16) -> usize {
    if table.has_bits() { count.div_ceil(8).into() } else { usize::from(count) * 2 }
}

/// The register or the bit that such data has, so many addresses after its first.
pub fn word_at(table: Table, data: &[u8], offset: usize) -> u16 {
    if table.has_bits() {
        (data[offset / 8] >> (offset % 8) & 1).into()
    } else {
        u16::from_be_bytes([data[2 * offset], data[2 * offset + 1]])
    }
}

/// Splits channels that are in the order of their tables and addresses.
fn blocks<T>(
    mut channels: &[(T, Channel)],
    most_registers: u32,
    most_bits: u32,
) -> impl Iterator<Item = Block<'_, T>> {
    std::iter::from_fn(move || {
        let Channel { table, address: first, .. } = channels.first()?.1;
        let most = if table.has_bits() { most_bits } else { most_registers };
        let (mut count, mut taken) = (0, 0);
        for (_, channel) in channels.iter().take_while(|(_, channel)| channel.table == table) {
            let offset = u32::from(channel.address - first);
            let end = offset + u32::from(channel.format.width());
            if offset > count || end > most {
                break;
            }
            (count, taken) = (count.max(end), taken + 1);
        }
        assert!(taken > 0, "the file has been checked to fit each value in a request");
        let block = Block { table, first, count: count as u16, channels: &channels[..taken] };
        channels = &channels[taken..];
        Some(block)
    })
}

impl<T: Copy> Block<'_, T> {
    /// Where its outputs stand, if that is a position. One that is just beyond its range is at that end.
    pub fn positions(&self, words: &[u16]) -> impl Iterator<Item = (T, Option<f32>)> {
        self.values(words).map(|(key, value)| (key, value.map(|it| it.clamp(0.0, 100.0))))
    }

    fn values(&self, words: &[u16]) -> impl Iterator<Item = (T, Option<f32>)> {
        let words_of = |channel: &Channel| &words[usize::from(channel.address - self.first)..];
        self.channels.iter().map(move |(key, channel)| (*key, decode(channel, words_of(channel))))
    }

    pub fn encode(&self, value_of: impl Fn(T) -> f32) -> Vec<u16> {
        let mut words = Vec::with_capacity(self.count.into());
        for (key, channel) in self.channels {
            words.extend(encode(channel, value_of(*key)));
        }
        words
    }
}

impl<T> Block<'_, T> {
    /// One word for each address of an answer's data, be it a register or a bit.
    pub fn words(&self, data: &[u8]) -> Vec<u16> {
        (0..self.count.into()).map(|offset| word_at(self.table, data, offset)).collect()
    }

    pub fn covers(&self, channel: &Channel) -> bool {
        channel.table == self.table
            && channel.address.checked_sub(self.first).is_some_and(|it| it < self.count)
    }
}

impl<T> fmt::Display for Block<'_, T> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} {} to {}", self.table, self.first, self.first + (self.count - 1))
    }
}

#[cfg(test)]
mod tests {
    use baton_model::modbus::Format;

    use super::*;

    fn channel(address: u16, format: Format, raw: [f64; 2]) -> Channel {
        Channel::new(Table::Holding, address, format, raw)
    }

    #[test]
    fn a_block_spans_no_gap_and_splits_no_value() {
        let floats = (0..70).map(|n| channel(2 * n, Format::F32, [0.0, 1.0]));
        let others = [141, 65535].map(|address| channel(address, Format::U16, [0.0, 1.0]));
        let channels: Vec<_> = floats.chain(others).enumerate().collect();
        let blocks: Vec<_> =
            blocks(&channels, 123, 1968).map(|block| (block.first, block.count)).collect();
        assert_eq!(blocks, [(0, 122), (122, 18), (141, 1), (65535, 1)]);
    }
}
