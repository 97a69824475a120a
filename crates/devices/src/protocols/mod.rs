//! How each protocol spells a request and its answer. Nothing here does any I/O.
//!
//! Baton frames its own requests, so that it decides the very moment at which a write leaves.

mod ethernet_ip;
mod modbus;

use anyhow::Result;
use baton_model::devices::{Device, Route};

pub use self::ethernet_ip::EtherNetIp;
pub use self::modbus::{ModbusRtu, ModbusTcp};
use crate::blocks::{self, Block, Words};
use crate::channels;

/// All that is ever asked of a device.
#[derive(Clone, Copy)]
pub enum Request<'a> {
    Read(Block),
    Write(&'a Words),
}

/// The words that were read, none for a write, or why the device refused. After a refusal the
/// connection is still good.
pub type Answer = Result<Vec<u16>, String>;

/// One connection's protocol. Requests are numbered in the order in which they are sent.
pub trait Protocol: Send + Sync {
    /// Appends a request.
    fn encode(&self, number: u64, request: Request<'_>, bytes: &mut Vec<u8>);

    /// Takes that request's answer off the front of `bytes`, if all of it has come. Anything else is an error.
    fn decode(
        &self,
        number: u64,
        request: Request<'_>,
        bytes: &mut &[u8],
    ) -> Result<Option<Answer>>;
}

impl Request<'_> {
    pub fn block(self) -> Block {
        match self {
            Self::Read(block) => block,
            Self::Write(write) => write.block,
        }
    }
}

/// Takes `bytes` as a device's answers to one poll and one command, and gives its readings. This is how answers are fuzzed.
pub fn read_device(device: &Device, mut bytes: &[u8]) -> Result<Vec<f32>> {
    let protocol: &dyn Protocol = match device.route {
        Route::ModbusTcp { unit_id, .. } => &ModbusTcp { unit_id },
        Route::ModbusRtu { unit_id, .. } => &ModbusRtu { unit_id },
        Route::EtherNetIp { slot, .. } => &EtherNetIp { session: 0, slot },
    };
    let (inputs, mut read) = (|| device.inputs.iter().map(|(_, channel)| channel), Vec::new());
    let writes = blocks::writes(device.outputs.iter().map(|&(_, channel)| (channel, 0.0)));
    let reads = blocks::cover(inputs()).into_iter().map(Request::Read);
    for (number, request) in (0..).zip(reads.chain(writes.iter().map(Request::Write))) {
        protocol.encode(number, request, &mut Vec::new());
        if let (Some(Ok(words)), Request::Read(block)) =
            (protocol.decode(number, request, &mut bytes)?, request)
        {
            read.push(Words { block, words });
        }
    }
    let mut words_of = blocks::look_up(&read);
    Ok(inputs().filter_map(|at| Some(channels::reading(&at, words_of(&at)?))).collect())
}
