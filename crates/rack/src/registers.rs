//! The four tables of one unit.

use std::ops::{Index, IndexMut};

use baton_model::modbus::Table;

use crate::Request;

/// A word for every address of each table. Pages that are never written take no memory.
pub struct Registers([Vec<u16>; 4]);

impl Default for Registers {
    fn default() -> Self {
        Self(std::array::from_fn(|_| vec![0; 1 << u16::BITS]))
    }
}

impl Registers {
    /// Stores words from the address `first` on.
    pub fn set(&mut self, table: Table, first: u16, words: impl IntoIterator<Item = u16>) {
        for (to, word) in self[table][first.into()..].iter_mut().zip(words) {
            *to = word;
        }
    }

    /// Gives the answer.
    pub(crate) fn carry_out(&mut self, request: &Request) -> Vec<u8> {
        self.set(request.table, request.first, request.written.iter().copied());
        request.answer(&self[request.table][request.addresses()])
    }
}

impl Index<Table> for Registers {
    type Output = [u16];

    fn index(&self, table: Table) -> &[u16] {
        &self.0[table as usize]
    }
}

impl IndexMut<Table> for Registers {
    fn index_mut(&mut self, table: Table) -> &mut [u16] {
        &mut self.0[table as usize]
    }
}
