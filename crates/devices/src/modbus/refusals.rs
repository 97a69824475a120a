//! What a device will not do.

use std::collections::BTreeMap;
use std::fmt::Display;

use baton_model::DeviceFault;
use baton_model::modbus::{Channel, Table};

use super::channels::Block;
use super::connection::Answer;

/// A write that goes unanswered this often in a row is as good as refused. Once may be the network.
const REFUSED: u32 = 2;

/// How often in a row a request for each address has failed. A refusal counts as [`REFUSED`].
type Failures = BTreeMap<(Table, u16), u32>;

/// The addresses whose last request failed. A new connection is no reason to hope otherwise.
pub struct Refusals {
    device: String,
    reads: Failures,
    writes: Failures,
}

impl Refusals {
    pub fn new(device: String) -> Self {
        Self { device, reads: Failures::new(), writes: Failures::new() }
    }

    pub fn note_read<T, A>(&mut self, block: &Block<'_, T>, answer: &Answer<A>) {
        match answer {
            Ok(_) => forget(&mut self.reads, block),
            Err(why) => count(&mut self.reads, (&self.device, "read"), block, REFUSED, why),
        }
    }

    pub fn note_write<T>(&mut self, block: &Block<'_, T>, result: &anyhow::Result<Answer<()>>) {
        let (writes, what) = (&mut self.writes, (&*self.device, "write"));
        match result {
            Ok(Ok(())) => forget(writes, block),
            Ok(Err(why)) => count(writes, what, block, REFUSED, why),
            Err(why) => count(writes, what, block, 1, why.root_cause()),
        }
    }

    /// How badly the writes of an output have been failing.
    pub fn failures(&self, output: &Channel) -> u32 {
        self.writes.get(&(output.table, output.address)).copied().unwrap_or(0)
    }

    pub fn is_refused(&self, output: &Channel) -> bool {
        self.failures(output) >= REFUSED
    }

    pub fn fault(&self) -> Option<DeviceFault> {
        let refuses = |failures: &Failures| failures.values().any(|&count| count >= REFUSED);
        let writes = refuses(&self.writes).then_some(DeviceFault::RefusesWrites);
        writes.or(refuses(&self.reads).then_some(DeviceFault::RefusesReads))
    }
}

/// A refusal is told of once, until the device has relented.
fn count<T>(
    failures: &mut Failures,
    (device, verb): (&str, &str),
    block: &Block<'_, T>,
    weight: u32,
    why: impl Display,
) {
    let before = failures.get(&(block.table, block.first)).copied().unwrap_or(0);
    let after = before.saturating_add(weight);
    if before < REFUSED && after >= REFUSED {
        tracing::error!("device {device} will not {verb} {block}: {why}");
    }
    failures.extend((0..block.count).map(|offset| ((block.table, block.first + offset), after)));
}

fn forget<T>(failures: &mut Failures, block: &Block<'_, T>) {
    let addresses = (block.table, block.first)..=(block.table, block.first + (block.count - 1));
    failures.extract_if(addresses, |_, _| true).for_each(drop);
}
