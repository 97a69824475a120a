//! From channels to as few requests as will cover them, and from the answers back to each channel.

use std::fmt;

use baton_model::devices::{Channel, Table};

use crate::channels;

/// The most that Modbus lets one request write. It can read a few more, and so can EtherNet/IP.
const MOST_REGISTERS: u32 = 123;
const MOST_BITS: u32 = 1968;

/// The addresses that one request covers. It has no gaps, since a device may refuse an unused one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Block {
    pub table: Table,
    pub first: u16,
    pub count: u16,
}

/// A block, with one word for each of its addresses, be that a register or a bit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Words {
    pub block: Block,
    pub words: Vec<u16>,
}

/// Covers channels that are in the order of their tables and addresses.
pub fn cover(channels: impl IntoIterator<Item = Channel>) -> Vec<Block> {
    let mut blocks = Vec::<Block>::new();
    for next in channels.into_iter().map(|channel| Block::of(&channel)) {
        if !blocks.last_mut().is_some_and(|last| last.take_in(next)) {
            blocks.push(next);
        }
    }
    blocks
}

/// The writes that give these values to outputs that are in the same order.
pub fn writes(outputs: impl IntoIterator<Item = (Channel, f32)>) -> Vec<Words> {
    let mut writes = Vec::<Words>::new();
    for (channel, value) in outputs {
        let block = Block::of(&channel);
        if !writes.last_mut().is_some_and(|last| last.block.take_in(block)) {
            writes.push(Words { block, words: Vec::new() });
        }
        writes.last_mut().expect("it has one now").words.extend(channels::encode(&channel, value));
    }
    writes
}

/// Finds the words of one channel after another, if both they and `answers` are in order.
pub fn look_up<'a>(mut answers: &'a [Words]) -> impl FnMut(&Channel) -> Option<&'a [u16]> {
    move |channel| {
        let wanted = Block::of(channel);
        while answers.first()?.block.end() < wanted.end() {
            answers = &answers[1..];
        }
        answers[0].within(wanted)
    }
}

impl Block {
    pub fn of(channel: &Channel) -> Self {
        Self { table: channel.table, first: channel.address, count: channel.format.width() }
    }

    pub fn contains(self, other: Self) -> bool {
        self.table == other.table && self.first <= other.first && other.end() <= self.end()
    }

    pub fn addresses(self) -> impl Iterator<Item = (Table, u16)> {
        (0..self.count).map(move |offset| (self.table, self.first + offset))
    }

    /// Just past its last address.
    fn end(self) -> (Table, u32) {
        (self.table, u32::from(self.first) + u32::from(self.count))
    }

    /// Grows to cover a later block, if that leaves no gap and fits in one request.
    fn take_in(&mut self, next: Self) -> bool {
        let most = if self.table.has_bits() { MOST_BITS } else { MOST_REGISTERS };
        let count = self.end().1.max(next.end().1) - u32::from(self.first);
        let fits =
            next.table == self.table && u32::from(next.first) <= self.end().1 && count <= most;
        if fits {
            self.count = count as u16;
        }
        fits
    }
}

impl Words {
    /// Those of a part of its block.
    pub fn within(&self, part: Block) -> Option<&[u16]> {
        let offset = self.block.contains(part).then(|| part.first - self.block.first)?;
        Some(&self.words[offset.into()..][..part.count.into()])
    }

    /// Takes the words of `other` wherever they share an address.
    pub fn overlay(&mut self, other: &Self) {
        for ((table, first), word) in self.block.addresses().zip(&mut self.words) {
            *word = other.within(Block { table, first, count: 1 }).map_or(*word, |words| words[0]);
        }
    }
}

impl fmt::Display for Block {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (table, last) = (self.table, self.first + (self.count - 1));
        match table {
            Table::Tag(tag) if !tag.is_array => write!(out, "{table}"),
            Table::Tag(tag) => {
                write!(out, "{table}[{} to {}]", self.first / tag.width(), last / tag.width())
            }
            _ => write!(out, "{table} {} to {last}", self.first),
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_model::devices::{Format, WordOrder};

    use super::*;

    fn channel(address: u16, format: Format) -> Channel {
        let (table, word_order, span) = (Table::Holding, WordOrder::HighFirst, [0.0, 100.0]);
        Channel { table, address, format, word_order, raw: span, span }
    }

    #[test]
    fn a_block_spans_no_gap_and_splits_no_value() {
        let floats = (0..70).map(|n| channel(2 * n, Format::F32));
        let others = [141, 65535].map(|address| channel(address, Format::U16));
        let blocks = cover(floats.chain(others));
        let blocks: Vec<_> = blocks.iter().map(|block| (block.first, block.count)).collect();
        assert_eq!(blocks, [(0, 122), (122, 18), (141, 1), (65535, 1)]);
    }

    #[test]
    fn a_channel_that_no_answer_covers_whole_has_no_words() {
        let answers = writes([2, 3, 7].map(|at| (channel(at, Format::U16), f32::from(at))));
        let mut words_of = look_up(&answers);
        assert_eq!(words_of(&channel(0, Format::U16)), None);
        assert_eq!(words_of(&channel(2, Format::U32)), Some(&[2, 3][..]));
        assert_eq!(words_of(&channel(3, Format::U32)), None);
        assert_eq!(words_of(&channel(7, Format::U16)), Some(&[7][..]));
        assert_eq!(words_of(&channel(8, Format::U16)), None);
    }
}
