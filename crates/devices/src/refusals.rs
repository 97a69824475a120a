//! What a device answers, but will not do.

use std::collections::BTreeSet;

use baton_model::DeviceFault;
use baton_model::devices::Table;

use crate::blocks::Block;
use crate::protocols::{Answer, Request};

pub type Addresses = BTreeSet<(Table, u16)>;

/// The addresses whose last request was refused. A new connection is no reason to hope otherwise.
#[derive(Default)]
pub struct Refusals {
    reads: Addresses,
    pub writes: Addresses,
}

impl Refusals {
    /// A refusal is told of once, until the device has relented.
    pub fn note(&mut self, device: &str, request: Request<'_>, answer: &Answer) {
        let (refused, verb, block) = match request {
            Request::Read(block) => (&mut self.reads, "read", block),
            Request::Write(write) => (&mut self.writes, "write", write.block),
        };
        if let Err(why) = answer {
            if !refused.contains(&(block.table, block.first)) {
                tracing::error!("device {device} will not {verb} {block}: {why}");
            }
            refused.extend(block.addresses());
        } else if !refused.is_empty() {
            block.addresses().for_each(|address| _ = refused.remove(&address));
        }
    }

    /// Forgets those that will not be asked for again.
    pub fn keep_only(&mut self, reads: &[Block], writes: &[Block]) {
        for (refused, blocks) in [(&mut self.reads, reads), (&mut self.writes, writes)] {
            let is_used = |&(table, first): &_| {
                blocks.iter().any(|block| block.contains(Block { table, first, count: 1 }))
            };
            refused.retain(is_used);
        }
    }

    pub fn fault(&self) -> Option<DeviceFault> {
        let writes = (!self.writes.is_empty()).then_some(DeviceFault::RefusesWrites);
        writes.or((!self.reads.is_empty()).then_some(DeviceFault::RefusesReads))
    }
}
