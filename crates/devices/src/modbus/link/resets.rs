//! A pair's new writer tells by the heartbeat that its device has been reset.
//!
//! A motor that reads as off, and whose start its device never acknowledged, may have had it and been stopped by a reset since.
//! No gateway writes a heartbeat of 0. So a 0, in a register that has been seen to keep what is written, shows that reset.

use anyhow::{Result, bail};
use baton_model::modbus::Table;

use super::Link;
use crate::modbus::channels::Block;
use crate::modbus::connection::Connection;
use crate::modbus::heartbeat::Beat;

/// A device that clears the register by itself is hardly caught so often in a row before it has.
const SIGHTINGS_NEEDED: u32 = 3;
/// A spare must not read it for ever, since that may feed a watchdog.
const MOST_LOOKS: u32 = 30;
/// A read that is ignored costs the connection.
const MOST_UNANSWERED: u32 = 2;

/// What a spare has learnt of the heartbeat register.
#[derive(Default)]
pub(super) struct Witness {
    looks: u32,
    unanswered: u32,
    /// How often in a row it has read as a gateway wrote it.
    sightings: u32,
}

impl Witness {
    fn keeps_its_value(&self) -> bool {
        self.sightings >= SIGHTINGS_NEEDED
    }
}

impl Link {
    /// An idle spare calls this once the device has answered its usual read.
    pub(super) async fn study_the_heartbeat(&mut self, connection: &mut Connection) {
        let Some(address) = self.device.heartbeat else { return };
        let witness = &self.pair.witness;
        if witness.keeps_its_value()
            || witness.looks >= MOST_LOOKS
            || witness.unanswered >= MOST_UNANSWERED
        {
            return;
        }
        let answer = self.read_the_heartbeat(connection, address).await;
        let witness = &mut self.pair.witness;
        witness.looks += 1;
        match answer {
            Some(Ok(word)) if Beat::of(word).is_some() => witness.sightings += 1,
            Some(Ok(_)) => witness.sightings = 0,
            Some(Err(_)) | None => witness.unanswered += 1,
        }
    }

    /// Makes the first request of a turn. Returns whether that shows a reset since the partner's last write.
    pub(super) async fn begin_with_a_read(&mut self, connection: &mut Connection) -> Result<bool> {
        let first = match self.device.heartbeat {
            Some(address) if self.pair.witness.keeps_its_value() => address,
            _ => return self.read_one_value(connection).await.map(|()| false),
        };
        let block = Block::<()> { table: Table::Holding, first, count: 1, channels: &[] };
        match self.read(connection, &block).await? {
            Ok(words) => Ok(words[0] == 0),
            Err(why) => {
                self.pair.witness = Witness::default();
                bail!("it will not give its heartbeat: {why}")
            }
        }
    }
}
