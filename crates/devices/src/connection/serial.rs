//! A serial line, on which the devices of one port take turns.

use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use baton_model::devices::{Parity, SerialPort};
use baton_os::stream::Stream;
use baton_os::threads::Timer;
use nix::sys::termios::{self, BaudRate, ControlFlags, FlushArg, InputFlags, SetArg};
use tokio::sync::{Mutex, MutexGuard};

/// Frames are told apart by a silence of 3.5 characters, each of 11 bits, and never less than this.
const SHORTEST_SILENCE: Duration = Duration::from_micros(1750);
const BITS_OF_SILENCE: u32 = 39;

/// What the devices on one port share. Each opens the port for itself.
#[derive(Clone)]
pub struct Bus {
    pub port: SerialPort,
    turn: Arc<Mutex<()>>,
}

impl Bus {
    pub fn new(port: SerialPort) -> Self {
        Self { port, turn: Arc::default() }
    }

    /// Waits until the line is ours and has been silent. Whatever is left of earlier frames is dropped.
    pub async fn take_turn(
        &self,
        stream: &Stream,
        timer: &mut Timer,
    ) -> io::Result<MutexGuard<'_, ()>> {
        let turn = self.turn.lock().await;
        let silence = Duration::from_secs(1) * BITS_OF_SILENCE / self.port.baud;
        timer.sleep(silence.max(SHORTEST_SILENCE)).await;
        termios::tcflush(stream, FlushArg::TCIOFLUSH)?;
        Ok(turn)
    }
}

pub fn open(port: &SerialPort) -> Result<Stream> {
    let flags = libc::O_NOCTTY | libc::O_NONBLOCK;
    let file = File::options().read(true).write(true).custom_flags(flags).open(&port.path)?;
    let mut settings = termios::tcgetattr(&file).context("that is no serial port")?;
    termios::cfmakeraw(&mut settings);
    termios::cfsetspeed(&mut settings, speed(port.baud)?)?;
    // With flow control a write could wait in the port for any length of time.
    settings.input_flags.remove(InputFlags::IXOFF);
    let control = &mut settings.control_flags;
    control.remove(ControlFlags::CRTSCTS);
    control.insert(ControlFlags::CLOCAL | ControlFlags::CREAD);
    control.set(ControlFlags::PARENB, port.parity != Parity::None);
    control.set(ControlFlags::PARODD, port.parity == Parity::Odd);
    control.set(ControlFlags::CSTOPB, port.stop_bits == 2);
    termios::tcsetattr(&file, SetArg::TCSANOW, &settings).context("the port will not be set so")?;
    Ok(Stream::new(file.into())?)
}

fn speed(baud: u32) -> Result<BaudRate> {
    Ok(match baud {
        1200 => BaudRate::B1200,
        2400 => BaudRate::B2400,
        4800 => BaudRate::B4800,
        9600 => BaudRate::B9600,
        19_200 => BaudRate::B19200,
        38_400 => BaudRate::B38400,
        57_600 => BaudRate::B57600,
        115_200 => BaudRate::B115200,
        230_400 => BaudRate::B230400,
        _ => bail!("a port cannot run at {baud} baud"),
    })
}
