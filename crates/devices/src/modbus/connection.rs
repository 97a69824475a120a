//! One TCP connection to a device, on which every request has a timeout.

use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use baton_model::modbus::{Device, Table};
use baton_os::threads::Timer;
use nix::sys::socket::{setsockopt, sockopt};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_modbus::client::{Client, Context, tcp};
use tokio_modbus::{ExceptionCode, Request, Response, Slave};

use super::channels::{self, Block};

/// What a device made of a request. After a refusal the connection is still good.
pub type Answer<T> = Result<T, ExceptionCode>;

pub struct Connection {
    /// Gone after the first failure.
    client: Option<Context>,
    timeout: Duration,
    timer: Timer,
    /// Whether the device itself has answered since this was last cleared.
    pub has_answered: bool,
}

/// Whether a bridge has answered for a device that it cannot reach.
pub fn is_from_bridge<T>(answer: &Answer<T>) -> bool {
    use ExceptionCode::{GatewayPathUnavailable, GatewayTargetDevice};
    matches!(answer, Err(GatewayPathUnavailable | GatewayTargetDevice))
}

/// What a connection runs over.
pub trait Stream: AsyncRead + AsyncWrite + std::fmt::Debug + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + std::fmt::Debug + Send + Unpin + 'static> Stream for T {}

/// Reads a device's sensors over any stream, and writes its outputs. This is how its answers are fuzzed.
pub async fn read_device(stream: impl Stream, device: &Device) -> Result<Vec<f32>> {
    let (mut connection, mut readings) = (Connection::over(stream, device, Timer::new()?), vec![]);
    for block in channels::blocks(&device.inputs) {
        let words = connection.read(&block).await?.ok();
        readings.extend(words.iter().flat_map(|words| block.decode(words)).map(channels::checked));
    }
    for block in channels::blocks(&device.outputs) {
        _ = connection.write(&block, block.encode(|_| 0.0)).await?;
    }
    Ok(readings)
}

impl Connection {
    pub async fn open(device: &Device) -> Result<Self> {
        let (mut timer, timeout) = (Timer::new()?, device.timeout);
        let stream = tokio::select! {
            stream = TcpStream::connect(device.address) => stream?,
            () = timer.sleep(timeout) => bail!("it took no connection in {timeout:?}"),
        };
        stream.set_nodelay(true)?;
        // After an ordinary close the kernel would go on sending a lost write for minutes. With
        // these it forgets the write when we close or die, and soon after the timeout if we are frozen.
        setsockopt(&stream, sockopt::Linger, &libc::linger { l_onoff: 1, l_linger: 0 })?;
        setsockopt(&stream, sockopt::TcpUserTimeout, &(timeout.as_millis() as u32))?;
        Ok(Self::over(stream, device, timer))
    }

    fn over(stream: impl Stream, device: &Device, timer: Timer) -> Self {
        let client = Some(tcp::attach_slave(stream, Slave(device.unit_id)));
        Self { client, timeout: device.timeout, timer, has_answered: false }
    }

    /// Gives one word for each address, be it a register or a bit.
    pub async fn read<T>(&mut self, block: &Block<'_, T>) -> Result<Answer<Vec<u16>>> {
        let &Block { table, first, count, .. } = block;
        let request = match table {
            Table::Holding => Request::ReadHoldingRegisters(first, count),
            Table::Input => Request::ReadInputRegisters(first, count),
            Table::Coil => Request::ReadCoils(first, count),
            Table::Discrete => Request::ReadDiscreteInputs(first, count),
        };
        let count = usize::from(count);
        Ok(match self.call(request).await? {
            Ok(Response::ReadHoldingRegisters(words) | Response::ReadInputRegisters(words))
                if words.len() == count =>
            {
                Ok(words)
            }
            Ok(Response::ReadCoils(bits) | Response::ReadDiscreteInputs(bits))
                if bits.len() == count.next_multiple_of(8) =>
            {
                Ok(bits[..count].iter().map(|&bit| bit.into()).collect())
            }
            Ok(_) => bail!("its answer for {block} has the wrong length"),
            Err(why) => Err(why),
        })
    }

    pub async fn write<T>(&mut self, block: &Block<'_, T>, words: Vec<u16>) -> Result<Answer<()>> {
        let request = if block.table.has_bits() {
            Request::WriteMultipleCoils(block.first, words.iter().map(|&word| word != 0).collect())
        } else {
            Request::WriteMultipleRegisters(block.first, words.into())
        };
        let answer =
            self.call(request).await.with_context(|| format!("{block} may yet be written"));
        Ok(answer?.map(drop))
    }

    /// A failure resets the connection here and now, before anyone is told that the write is over.
    async fn call(&mut self, request: Request<'_>) -> Result<Answer<Response>> {
        let mut client = self.client.take().context("the connection has been reset")?;
        let answer = tokio::select! {
            biased;
            answer = client.call(request) => answer.context("the connection broke")?,
            () = self.timer.sleep(self.timeout) => bail!("no answer came in {:?}", self.timeout),
        };
        self.client = Some(client);
        self.has_answered |= !is_from_bridge(&answer);
        Ok(answer)
    }
}
