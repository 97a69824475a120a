//! One connection to a device, on which every request has a timeout.

mod serial;
mod tcp;

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use baton_model::Deadline;
use baton_model::devices::Route;
use baton_os::stream::Stream;
use baton_os::threads::Timer;

pub use self::serial::Bus;
use crate::mailbox::Plan;
use crate::protocols::{Answer, EtherNetIp, ModbusRtu, ModbusTcp, Protocol, Request};

/// Enough for the longest answer to a Modbus request.
const ROOM_FOR_AN_ANSWER: usize = 260;

pub struct Connection {
    /// Gone after the first failure.
    stream: Option<Stream>,
    protocol: Box<dyn Protocol>,
    bus: Option<Bus>,
    requests_sent: u64,
    timer: Timer,
}

impl Connection {
    pub async fn open(plan: &Plan) -> Result<Self> {
        let (mut timer, timeout) = (Timer::new()?, plan.device.timeout);
        let (stream, protocol) = tokio::select! {
            biased;
            opened = open(plan) => opened?,
            () = timer.sleep(timeout) => bail!("it took no connection in {timeout:?}"),
        };
        Ok(Self { stream: Some(stream), protocol, bus: plan.bus.clone(), requests_sent: 0, timer })
    }

    /// Sends requests together, and gives their answers: none, if they could not leave in time.
    ///
    /// A failure resets the connection here and now, before anyone is told that a write is over.
    pub async fn exchange(
        &mut self,
        requests: &[Request<'_>],
        timeout: Duration,
        leave_by: Option<Deadline>,
    ) -> Result<Vec<Answer>> {
        let mut stream = self.stream.take().context("the connection has been reset")?;
        let (protocol, first, mut bytes) = (&*self.protocol, self.requests_sent, Vec::new());
        for (number, &request) in (first..).zip(requests) {
            protocol.encode(number, request, &mut bytes);
        }
        self.requests_sent += requests.len() as u64;
        let _turn = match &self.bus {
            Some(bus) => Some(bus.take_turn(&stream, &mut self.timer).await?),
            None => None,
        };
        let answers = match stream.send(&bytes, leave_by).context("the connection broke")? {
            false => Vec::new(),
            true => tokio::select! {
                biased;
                answers = receive(&mut stream, protocol, first, requests) => answers?,
                () = self.timer.sleep(timeout) => bail!("no answer came in {timeout:?}"),
            },
        };
        self.stream = Some(stream);
        Ok(answers)
    }
}

async fn open(plan: &Plan) -> Result<(Stream, Box<dyn Protocol>)> {
    let connect = |address: SocketAddr| tcp::connect(&plan.home, address, plan.device.timeout);
    Ok(match plan.device.route {
        Route::ModbusTcp { address, unit_id } => {
            (connect(address).await?, Box::new(ModbusTcp { unit_id }))
        }
        Route::ModbusRtu { ref port, unit_id } => {
            (serial::open(port)?, Box::new(ModbusRtu { unit_id }))
        }
        Route::EtherNetIp { address, slot } => {
            let (mut stream, mut answer) = (connect(address).await?, Vec::new());
            stream.send(&EtherNetIp::registration(), None)?;
            loop {
                stream.receive(&mut answer).await.context("it gave no session")?;
                if let Some(session) = EtherNetIp::registered(&answer, slot)? {
                    break (stream, Box::new(session));
                }
            }
        }
    })
}

async fn receive(
    stream: &mut Stream,
    protocol: &dyn Protocol,
    first: u64,
    requests: &[Request<'_>],
) -> Result<Vec<Answer>> {
    let mut answers = Vec::with_capacity(requests.len());
    let (mut bytes, mut used) = (Vec::with_capacity(requests.len() * ROOM_FOR_AN_ANSWER), 0);
    while let Some(&request) = requests.get(answers.len()) {
        let mut rest = &bytes[used..];
        if let Some(answer) = protocol.decode(first + answers.len() as u64, request, &mut rest)? {
            used = bytes.len() - rest.len();
            answers.push(answer);
        } else {
            stream.receive(&mut bytes).await.context("the connection broke")?;
        }
    }
    ensure!(used == bytes.len(), "it answered more than was asked");
    Ok(answers)
}
