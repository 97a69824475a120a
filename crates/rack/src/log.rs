//! A rack's log. `docs/pairs.md` gives its format.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::path::PathBuf;

use baton_files::log_files::LogFile;
use baton_model::devices::Device;
use baton_model::{GatewayId, Line};
use baton_os::clock::host_time;
use serde::Serialize;

pub struct Log {
    dir: PathBuf,
    heading: Heading,
    file: LogFile,
    /// The gateways that are meant to write, by each of their addresses.
    senders: BTreeMap<IpAddr, String>,
}

#[derive(Serialize)]
struct Heading {
    line: String,
    device: String,
    gateways: Vec<String>,
    /// In the order of their addresses.
    actuators: Vec<String>,
    /// For each that takes actions, where it may stand without one.
    rests: BTreeMap<String, Vec<f32>>,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum Entry<'a> {
    Start(&'a Heading),
    Write {
        from: IpAddr,
        gateway: Option<&'a str>,
        address: usize,
        first: usize,
        values: &'a [f32],
        #[serde(skip_serializing_if = "Option::is_none")]
        heartbeat: Option<u16>,
    },
    Watchdog,
}

impl Log {
    pub fn start(
        dir: PathBuf,
        line: &Line,
        gateway: GatewayId,
        device: &Device,
    ) -> io::Result<Self> {
        let gateways = [Some(gateway), line.partner(gateway)].into_iter().flatten();
        let gateways = gateways.map(|id| &line.gateways[id.index()]);
        let senders =
            gateways.clone().flat_map(|it| it.lease.all().map(|at| (at.ip(), it.name.clone())));
        let actuators = device.outputs.iter().map(|&(at, _)| &line.actuators_of(gateway)[at]);
        let dosing = actuators.clone().filter(|actuator| actuator.actions);
        let heading = Heading {
            line: line.name.clone(),
            device: device.name.clone(),
            gateways: gateways.map(|gateway| gateway.name.clone()).collect(),
            actuators: actuators.map(|actuator| actuator.name.clone()).collect(),
            rests: dosing
                .map(|it| (it.name.clone(), it.safe.into_iter().chain([it.rest]).collect()))
                .collect(),
        };
        let file = LogFile::begin(&dir, host_time(), Entry::Start(&heading))?;
        Ok(Self { dir, heading, file, senders: senders.collect() })
    }

    /// `values` are those of the actuators from the `first` on.
    pub fn write(
        &mut self,
        from: IpAddr,
        address: usize,
        (first, values): (usize, &[f32]),
        heartbeat: Option<u16>,
    ) -> io::Result<()> {
        let t = host_time();
        if self.file.is_full(t) {
            self.file = LogFile::begin(&self.dir, t, Entry::Start(&self.heading))?;
        }
        let gateway = self.senders.get(&from).map(String::as_str);
        self.file.append(t, Entry::Write { from, gateway, address, first, values, heartbeat })
    }

    pub fn watchdog(&mut self) -> io::Result<()> {
        self.file.append(host_time(), Entry::Watchdog)
    }
}
