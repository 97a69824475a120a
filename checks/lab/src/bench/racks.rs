//! Modbus devices for a generated plant. Each gateway gets one rack, with all of its sensors and
//! actuators, and behind the rack runs the process that the gateway would have simulated itself.

use std::future::{Ready, ready};
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Result, ensure};
use baton_admin::files;
use baton_admin::init::LineFile;
use baton_admin::manifest::Manifest;
use baton_files::layout::PlantDir;
use baton_model::{GatewayId, Io, Line, PointId};
use baton_plant::Simulator;
use serde::Serialize;
use tokio::net::TcpListener;
use tokio::runtime::{self, Runtime};
use tokio_modbus::server::Service;
use tokio_modbus::server::tcp::Server;
use tokio_modbus::{ExceptionCode, Request, Response};

const THREADS: usize = 4;
/// A sensor takes one input register, as on an analogue card, and its span takes all of it.
const FULL_SCALE: u16 = u16::MAX;
/// An actuator takes two holding registers, so that it reads back exactly as it was written.
const OUTPUT_WORDS: usize = 2;

/// A plant's racks. They answer until this is dropped.
pub(super) struct Racks {
    runtime: Runtime,
    racks: Vec<Rack>,
}

/// The requests that the racks have carried out.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Requests {
    /// Those that read sensors.
    pub reads: u64,
    /// Those that moved actuators.
    pub writes: u64,
}

#[derive(Clone)]
struct Rack(Arc<Mutex<Registers>>);

struct Registers {
    line: Arc<Line>,
    first_sensor: u32,
    process: Simulator,
    inputs: Vec<u16>,
    outputs: Vec<u16>,
    requests: Requests,
}

impl Racks {
    /// Starts the racks of a plant that has not yet run, and adds them to its lines' files.
    pub fn install(dir: &Path, manifest: &Manifest) -> Result<Self> {
        let runtime =
            runtime::Builder::new_multi_thread().worker_threads(THREADS).enable_io().build()?;
        let mut racks = Self { runtime, racks: Vec::new() };
        for name in manifest.lines() {
            let path = PlantDir::new(dir).line(name).config();
            let LineFile { mut text, line, .. } = LineFile::load(&path)?;
            let line = Arc::new(line);
            for gateway in (0..line.roster().gateways).map(GatewayId) {
                let socket = racks.serve(Registers::new(line.clone(), gateway)?)?;
                text += &table(&line, gateway, socket);
            }
            files::write_public(&path, text.as_bytes())?;
        }
        Ok(racks)
    }

    pub fn requests(&self) -> Requests {
        let each = self.racks.iter().map(|rack| rack.registers().requests);
        each.fold(Requests::default(), |sum, Requests { reads, writes }| Requests {
            reads: sum.reads + reads,
            writes: sum.writes + writes,
        })
    }

    fn serve(&mut self, registers: Registers) -> Result<SocketAddr> {
        let listener = self.runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
        let (socket, rack) = (listener.local_addr()?, Rack(Arc::new(Mutex::new(registers))));
        self.racks.push(rack.clone());
        self.runtime.spawn(async move {
            let accept = |stream, _| ready(Ok(Some((rack.clone(), stream))));
            // A gateway ends every connection with a reset, which is no news.
            Server::new(listener).serve(&accept, drop).await
        });
        Ok(socket)
    }
}

impl Rack {
    fn registers(&self) -> MutexGuard<'_, Registers> {
        self.0.lock().expect("answering does not panic")
    }
}

impl Service for Rack {
    type Request = Request<'static>;
    type Response = Response;
    type Exception = ExceptionCode;
    type Future = Ready<Result<Response, ExceptionCode>>;

    fn call(&self, request: Self::Request) -> Self::Future {
        ready(self.registers().answer(request))
    }
}

impl Registers {
    fn new(line: Arc<Line>, gateway: GatewayId) -> Result<Self> {
        let Range { start, end } = line.gateways[gateway.index()].sensors;
        let count = (end - start) as usize;
        ensure!(count <= 1 << 16, "{count} sensors do not fit in one rack: add more --gateways");
        let process = Simulator::new(&line, gateway, gateway.0.into());
        let bits = process.outputs().iter().map(|output| output.to_bits());
        let outputs = bits.flat_map(|bits| [(bits >> 16) as u16, bits as u16]).collect();
        let (inputs, requests) = (vec![0; count], Requests::default());
        Ok(Self { line, first_sensor: start, process, inputs, outputs, requests })
    }

    fn answer(&mut self, request: Request) -> Result<Response, ExceptionCode> {
        match request {
            Request::ReadInputRegisters(first, count) => {
                // A gateway begins each poll here, once a cycle.
                if first == 0 {
                    self.step();
                }
                let words = block(&mut self.inputs, first, count.into())?.to_vec();
                self.requests.reads += 1;
                Ok(Response::ReadInputRegisters(words))
            }
            Request::ReadHoldingRegisters(first, count) => {
                let words = block(&mut self.outputs, first, count.into())?.to_vec();
                Ok(Response::ReadHoldingRegisters(words))
            }
            Request::WriteMultipleRegisters(first, words) => {
                block(&mut self.outputs, first, words.len())?.copy_from_slice(&words);
                self.requests.writes += 1;
                Ok(Response::WriteMultipleRegisters(first, words.len() as u16))
            }
            _ => Err(ExceptionCode::IllegalFunction),
        }
    }

    /// Lets one cycle pass.
    fn step(&mut self) {
        let float = |words: &[u16]| f32::from_bits(u32::from(words[0]) << 16 | u32::from(words[1]));
        self.process.write(&self.outputs.chunks(OUTPUT_WORDS).map(float).collect::<Vec<_>>());
        let mut changed = Vec::new();
        self.process.scan(&mut changed);
        for (id, value) in changed {
            let (low, high) = self.line.catalog.span(id);
            let raw = (f64::from(value) - low) / (high - low) * f64::from(FULL_SCALE);
            self.inputs[(id.0 - self.first_sensor) as usize] = raw.round() as u16;
        }
    }
}

fn block(table: &mut [u16], first: u16, count: usize) -> Result<&mut [u16], ExceptionCode> {
    let first = usize::from(first);
    table.get_mut(first..first + count).ok_or(ExceptionCode::IllegalDataAddress)
}

/// What a line's file says of one gateway's rack.
fn table(line: &Line, gateway: GatewayId, socket: SocketAddr) -> String {
    let sensors = line.gateways[gateway.index()].sensors.clone();
    let sensors: Vec<_> = sensors.map(|id| line.catalog.point(PointId(id)).name).collect();
    let actuators: Vec<_> = line.actuators_of(gateway).iter().map(|a| a.name.as_str()).collect();
    let inputs = channels(&sensors, 1, &format!("table = \"input\", raw = [0, {FULL_SCALE}]"));
    let outputs = channels(&actuators, OUTPUT_WORDS, "table = \"holding\", format = \"f32\"");
    let (name, address, port) = (line.name_of(gateway), socket.ip(), socket.port());
    format!(
        "\n[[modbus]]\nname = \"{name}-rack\"\ngateway = \"{name}\"\naddress = \"{address}\"\n\
         port = {port}\ninputs = [\n{inputs}]\noutputs = [\n{outputs}]\n"
    )
}

/// Gives tags addresses in order. Neighbours are written as families, as a person would write
/// them: a file that listed each one would add the cost of reading it to every node's memory.
fn channels(tags: &[&str], width: usize, keys: &str) -> String {
    let (mut text, mut address) = (String::new(), 0);
    for family in tags.chunk_by(|tag, next| successor(tag).as_deref() == Some(*next)) {
        let tag = match family {
            [first, .., last] => {
                let ((stem, first), (_, last)) = (split_number(first), split_number(last));
                format!("{stem}{{{first}..{last}}}")
            }
            _ => family.concat(),
        };
        text += &format!("  {{ tag = \"{tag}\", address = {address}, {keys} }},\n");
        address += width * family.len();
    }
    text
}

/// The next tag of the same family, whose numbers are all equally wide.
fn successor(tag: &str) -> Option<String> {
    let (stem, digits) = split_number(tag);
    let next = format!("{stem}{:01$}", digits.parse::<u64>().ok()? + 1, digits.len());
    (next.len() == tag.len()).then_some(next)
}

fn split_number(tag: &str) -> (&str, &str) {
    tag.split_at(tag.trim_end_matches(|letter: char| letter.is_ascii_digit()).len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rack_shows_what_the_gateways_own_simulator_would_after_the_same_command() {
        let (text, gateway) = (baton_plant::generate(&Default::default()), GatewayId(1));
        let bare = Line::parse("", &text).unwrap();
        let text = text + &table(&bare, gateway, (Ipv4Addr::LOCALHOST, 502).into());
        let line = Arc::new(Line::parse("", &text).unwrap());
        let device = &line.gateways[gateway.index()].devices[0];
        let mut rack = Registers::new(line.clone(), gateway).unwrap();
        let mut twin = Simulator::new(&line, gateway, gateway.0.into());

        let command: Vec<_> = (0..device.outputs.len()).map(|at| (at % 100) as f32).collect();
        twin.write(&command);
        for (position, channel) in &device.outputs {
            let words = vec![(command[*position].to_bits() >> 16) as u16, 0];
            rack.answer(Request::WriteMultipleRegisters(channel.address, words.into())).unwrap();
        }
        let mut readings = Vec::new();
        for _ in 0..50 {
            twin.scan(&mut readings);
            rack.answer(Request::ReadInputRegisters(0, 1)).unwrap();
        }
        let latest: std::collections::BTreeMap<_, _> = readings.into_iter().collect();
        for (id, channel) in &device.inputs {
            let [low, high] = channel.span;
            let expected = (f64::from(latest[id]) - low) / (high - low) * channel.raw[1];
            let shown = f64::from(rack.inputs[usize::from(channel.address)]);
            assert!((shown - expected).abs() <= 0.5, "{id:?}: {shown}, not {expected}");
        }
    }
}
