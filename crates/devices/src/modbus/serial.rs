//! A serial port. It stays open through failures, so that no other program can take its bus.

use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use baton_model::modbus::{Bus, Parity};
use tokio_modbus::Request;
use tokio_serial::{ClearBuffer, SerialPort, SerialStream, StopBits};

use super::stream::Shared;

#[derive(Default)]
pub struct Port(Option<Arc<Mutex<SerialStream>>>);

impl Port {
    /// Opens it if need be, and drops whatever waits in it, since no answer names its request.
    pub fn cleared(&mut self, path: &str, bus: Bus) -> Result<Shared> {
        let is_plugged_in = |port: &Arc<Mutex<SerialStream>>| {
            port.lock().is_ok_and(|port| port.clear(ClearBuffer::All).is_ok())
        };
        let port = match self.0.take().filter(is_plugged_in) {
            Some(port) => port,
            None => Arc::new(Mutex::new(open(path, bus)?)),
        };
        Ok(Shared(self.0.insert(port).clone()))
    }
}

/// The two parts of a read whose own frame would pass for its answer, since its address begins with the answer's length.
pub fn unlike_an_echo(read: &Request<'_>) -> Option<[Request<'static>; 2]> {
    let (part, first, count): (fn(_, _) -> _, _, _) = match *read {
        Request::ReadCoils(first, count) => (Request::ReadCoils, first, count),
        Request::ReadDiscreteInputs(first, count) => (Request::ReadDiscreteInputs, first, count),
        _ => return None,
    };
    (first >> 8 == 3 && count.div_ceil(8) == 3)
        .then(|| [part(first, 16), part(first + 16, count - 16)])
}

fn open(path: &str, Bus { baud, parity, stop_bits }: Bus) -> Result<SerialStream> {
    let parity = match parity {
        Parity::Even => tokio_serial::Parity::Even,
        Parity::Odd => tokio_serial::Parity::Odd,
        Parity::None => tokio_serial::Parity::None,
    };
    let stop_bits = if stop_bits == 1 { StopBits::One } else { StopBits::Two };
    SerialStream::open(&tokio_serial::new(path, baud).parity(parity).stop_bits(stop_bits))
        .context("the port cannot be opened")
}
