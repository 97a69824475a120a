//! What a device answers, but will not do.

use std::collections::BTreeSet;

use baton_model::DeviceFault;
use baton_model::modbus::{Channel, Device, Table};

use super::channels::Block;
use super::connection::Answer;

type Addresses = BTreeSet<(Table, u16)>;

/// The addresses whose last request was refused. A new connection is no reason to hope otherwise.
pub struct Refusals {
    device: String,
    reads: Addresses,
    writes: Addresses,
}

impl Refusals {
    pub fn new(device: String) -> Self {
        Self { device, reads: Addresses::new(), writes: Addresses::new() }
    }

    pub fn note_read<T, A>(&mut self, block: &Block<'_, T>, answer: Answer<A>) -> Option<A> {
        note(&mut self.reads, (&self.device, "read"), block, answer)
    }

    pub fn note_write<T>(&mut self, block: &Block<'_, T>, answer: Answer<()>) {
        note(&mut self.writes, (&self.device, "write"), block, answer);
    }

    /// The positions of the outputs that it will not take.
    pub fn outputs(&self, device: &Device) -> Vec<usize> {
        let is_refused =
            |(_, at): &&(usize, Channel)| self.writes.contains(&(at.table, at.address));
        device.outputs.iter().filter(is_refused).map(|&(position, _)| position).collect()
    }

    pub fn fault(&self) -> Option<DeviceFault> {
        let writes = (!self.writes.is_empty()).then_some(DeviceFault::RefusesWrites);
        writes.or((!self.reads.is_empty()).then_some(DeviceFault::RefusesReads))
    }
}

/// A refusal is told of once, until the device has relented.
fn note<T, A>(
    refused: &mut Addresses,
    (device, verb): (&str, &str),
    block: &Block<'_, T>,
    answer: Answer<A>,
) -> Option<A> {
    let addresses = (block.table, block.first)..=(block.table, block.first + (block.count - 1));
    if let Err(why) = &answer {
        if !refused.contains(addresses.start()) {
            tracing::error!("device {device} will not {verb} {block}: {why}");
        }
        refused.extend((0..block.count).map(|offset| (block.table, block.first + offset)));
    } else {
        refused.extract_if(addresses, |_| true).for_each(drop);
    }
    answer.ok()
}
