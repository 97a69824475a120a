//! What a device will not do.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use baton_model::DeviceFault;
use baton_model::modbus::{Channel, Table};

use super::channels::Block;
use super::server::Answer;

/// A write that goes unanswered this often in a row is as good as refused. Once may be the network.
const REFUSED: u32 = 2;

/// How often in a row a request for each address has failed. A refusal counts as [`REFUSED`].
type Failures = BTreeMap<(Table, u16), u32>;

/// The addresses whose last request failed. A new connection is no reason to hope otherwise.
pub struct Refusals {
    device: String,
    reads: Failures,
    writes: Failures,
    /// The same for commands alone. A device may take the writes between them, which have other
    /// lengths and values, and those must not put a block that always fails ahead of the rest again.
    commands: Failures,
    /// Whether the device itself refused the last read-back.
    pub is_unreadable: bool,
}

impl Refusals {
    pub fn new(device: String) -> Self {
        Self {
            device,
            reads: Failures::new(),
            writes: Failures::new(),
            commands: Failures::new(),
            is_unreadable: false,
        }
    }

    pub fn note_read<T, A>(&mut self, block: &Block<'_, T>, answer: &Answer<A>) {
        let Err(why) = answer else { return forget(&mut self.reads, block) };
        if count(&mut self.reads, block, REFUSED) {
            tracing::error!("device {} will not read {block}: {why}", self.device);
        }
    }

    pub fn note_write<T>(
        &mut self,
        block: &Block<'_, T>,
        result: &anyhow::Result<Answer<()>>,
        is_command: bool,
    ) {
        let (weight, why) = match result {
            Ok(Ok(())) if is_command => {
                forget(&mut self.commands, block);
                return forget(&mut self.writes, block);
            }
            Ok(Ok(())) => return forget(&mut self.writes, block),
            Ok(Err(why)) => (REFUSED, why.to_string()),
            Err(why) => (1, why.root_cause().to_string()),
        };
        let was_told = worst(&self.commands, block) >= REFUSED;
        let is_news = count(&mut self.writes, block, weight);
        if (is_command && count(&mut self.commands, block, weight) || is_news) && !was_told {
            tracing::error!("device {} will not write {block}: {why}", self.device);
        }
    }

    /// For a gateway that will make no such request for a while, and so could not see the device relent.
    pub fn forget_reads(&mut self) {
        (self.reads, self.is_unreadable) = (Failures::new(), false);
    }

    /// The same for writes.
    pub fn forget_writes(&mut self) {
        (self.writes, self.commands) = (Failures::new(), Failures::new());
    }

    /// How badly the writes of an output have been failing.
    pub fn failures(&self, output: &Channel) -> u32 {
        of(&self.writes, output).max(of(&self.commands, output))
    }

    /// Whether it refuses writes of a holding register that is no output.
    pub fn refuses_register(&self, address: u16) -> bool {
        self.writes.get(&(Table::Holding, address)).is_some_and(|&count| count >= REFUSED)
    }

    pub fn refuses_to_read<T>(&self, block: &Block<'_, T>) -> bool {
        worst(&self.reads, block) >= REFUSED
    }

    pub fn refuses_any_read(&self) -> bool {
        !self.reads.is_empty()
    }

    pub fn has_failed_writes(&self) -> bool {
        !self.writes.is_empty() || !self.commands.is_empty()
    }

    pub fn is_refused(&self, output: &Channel) -> bool {
        self.failures(output) >= REFUSED
    }

    /// Whether the device takes some writes of an output, though perhaps not those of commands.
    pub fn takes_a_write(&self, output: &Channel) -> bool {
        of(&self.writes, output) < REFUSED
    }

    pub fn fault(&self) -> Option<DeviceFault> {
        let refuses = |failures: &Failures| failures.values().any(|&count| count >= REFUSED);
        let writes = refuses(&self.writes) || refuses(&self.commands);
        let writes = writes.then_some(DeviceFault::RefusesWrites);
        let read_back = self.is_unreadable.then_some(DeviceFault::RefusesReadBack);
        read_back.or(writes).or(refuses(&self.reads).then_some(DeviceFault::RefusesReads))
    }
}

fn of(failures: &Failures, output: &Channel) -> u32 {
    failures.get(&(output.table, output.address)).copied().unwrap_or(0)
}

fn worst<T>(failures: &Failures, block: &Block<'_, T>) -> u32 {
    failures.range(addresses(block)).map(|(_, &count)| count).max().unwrap_or(0)
}

/// Returns whether that makes a refusal, which is told of once, until the device has relented.
fn count<T>(failures: &mut Failures, block: &Block<'_, T>, weight: u32) -> bool {
    let before = worst(failures, block);
    for offset in 0..block.count {
        let count = failures.entry((block.table, block.first + offset)).or_default();
        *count = count.saturating_add(weight);
    }
    before < REFUSED && worst(failures, block) >= REFUSED
}

fn forget<T>(failures: &mut Failures, block: &Block<'_, T>) {
    if !failures.is_empty() {
        failures.extract_if(addresses(block), |_, _| true).for_each(drop);
    }
}

fn addresses<T>(block: &Block<'_, T>) -> RangeInclusive<(Table, u16)> {
    (block.table, block.first)..=(block.table, block.first + (block.count - 1))
}
