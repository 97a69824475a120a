//! What a rack does about each request, and as time passes.

use std::io;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use baton_model::devices::{Device, Table};
use baton_model::{GatewayId, Line};

use crate::log::Log;
use crate::registers::Registers;

/// Modbus's exception codes.
const ILLEGAL_FUNCTION: u8 = 1;
const ILLEGAL_ADDRESS: u8 = 2;
const ILLEGAL_VALUE: u8 = 3;
const BUSY: u8 = 6;
const EXCEPTION: u8 = 0x80;
/// The most bytes of values in one answer.
const MOST_DATA: usize = 250;

pub struct Rack {
    registers: Registers,
    log: Log,
    cycle: Duration,
    next_step: Instant,
    heartbeat: Option<u16>,
    watchdog: Duration,
    /// When the heartbeat last changed, and to what. The watchdog is armed by the first beat.
    last_beat: Option<(Instant, u16)>,
}

/// Who asks.
pub struct Sender {
    pub address: IpAddr,
    pub may_write: bool,
    pub has_written: bool,
}

impl Rack {
    pub fn new(line: &Line, gateway: GatewayId, device: &Device, log: Log) -> Self {
        Self {
            registers: Registers::new(line, gateway, device),
            log,
            cycle: line.timing.cycle,
            next_step: Instant::now() + line.timing.cycle,
            heartbeat: device.heartbeat.map(|(_, address)| address),
            watchdog: line.timing.hold,
            last_beat: None,
        }
    }

    pub fn catch_up(&mut self, now: Instant) -> io::Result<()> {
        while self.next_step <= now {
            self.registers.step();
            self.next_step += self.cycle;
        }
        if self.last_beat.take_if(|(at, _)| now - *at > self.watchdog).is_some() {
            self.log.watchdog()?;
            self.registers.go_safe();
        }
        Ok(())
    }

    /// Appends the answer to a request, both without their frames. It fails only if the log does.
    pub fn answer(
        &mut self,
        sender: &mut Sender,
        request: &[u8],
        out: &mut Vec<u8>,
    ) -> io::Result<()> {
        let function = request.first().copied().unwrap_or_default();
        let table = match function {
            1 | 15 => Some(Table::Coil),
            2 => Some(Table::Discrete),
            3 | 16 => Some(Table::Holding),
            4 => Some(Table::Input),
            _ => None,
        };
        let number = |at: usize| usize::from(u16::from_be_bytes([request[at], request[at + 1]]));
        let outcome = match (table, function, request.len()) {
            (None, ..) => Err(ILLEGAL_FUNCTION),
            (Some(table), ..=4, 5) => self.read(function, table, number(1), number(3), out),
            (Some(_), 15.., 7..) if !sender.may_write => Err(BUSY),
            (Some(table), 15.., 7..) => match unpack(table, number(3), &request[6..]) {
                Some(words) => self
                    .write(sender, table, number(1), &words)?
                    .map(|()| out.extend(&request[..5])),
                None => Err(ILLEGAL_VALUE),
            },
            _ => Err(ILLEGAL_VALUE),
        };
        out.extend(outcome.err().into_iter().flat_map(|code| [function | EXCEPTION, code]));
        Ok(())
    }

    fn read(
        &self,
        function: u8,
        table: Table,
        first: usize,
        count: usize,
        out: &mut Vec<u8>,
    ) -> Result<(), u8> {
        let length = Some(data_length(table, count)).filter(|it| (1..=MOST_DATA).contains(it));
        let length = length.ok_or(ILLEGAL_VALUE)?;
        let words = self.registers.read(table, first..first + count).ok_or(ILLEGAL_ADDRESS)?;
        out.extend([function, length as u8]);
        if table.has_bits() {
            out.extend(
                words
                    .chunks(8)
                    .map(|bits| bits.iter().rfold(0, |byte, &bit| byte << 1 | bit as u8)),
            );
        } else {
            out.extend(words.iter().flat_map(|word| word.to_be_bytes()));
        }
        Ok(())
    }

    fn write(
        &mut self,
        sender: &mut Sender,
        table: Table,
        first: usize,
        words: &[u16],
    ) -> io::Result<Result<(), u8>> {
        let Some((first_output, values)) = self.registers.write(table, first, words) else {
            return Ok(Err(ILLEGAL_ADDRESS));
        };
        let heartbeat = self.heartbeat.filter(|_| table == Table::Holding);
        let beat = heartbeat.and_then(|at| words.get(usize::from(at).checked_sub(first)?)).copied();
        if let Some(beat) = beat.filter(|&beat| self.last_beat.is_none_or(|(_, last)| last != beat))
        {
            self.last_beat = Some((Instant::now(), beat));
        }
        sender.has_written = true;
        self.log.write(sender.address, first, (first_output, &values), beat).map(Ok)
    }
}

fn data_length(table: Table, count: usize) -> usize {
    if table.has_bits() { count.div_ceil(8) } else { 2 * count }
}

fn unpack(table: Table, count: usize, data: &[u8]) -> Option<Vec<u16>> {
    let word = |at: usize| match table.has_bits() {
        true => (data[at / 8] >> (at % 8) & 1).into(),
        false => u16::from_be_bytes([data[2 * at], data[2 * at + 1]]),
    };
    (data.len() == data_length(table, count)).then(|| (0..count).map(word).collect())
}
