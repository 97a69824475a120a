//! A rack's registers, and the simulated process behind them.

use std::ops::Range;

use baton_devices::channels;
use baton_model::devices::{Channel, Device, Inputs, Table};
use baton_model::{GatewayId, Io, Line, PointId};
use baton_plant::Simulator;

const TABLES: [Table; 4] = [Table::Input, Table::Holding, Table::Coil, Table::Discrete];
const ADDRESSES: usize = 1 << 16;

pub struct Registers {
    /// Every address of each table exists, so a line's map can grow while its racks run.
    tables: [Vec<u16>; 4],
    process: Simulator,
    inputs: Inputs,
    outputs: Vec<(usize, Channel)>,
    safe_state: Vec<(usize, f32)>,
    changed: Vec<(PointId, f32)>,
}

impl Registers {
    /// The process starts as a gateway's own would, and has the same noise.
    pub fn new(line: &Line, gateway: GatewayId, device: &Device) -> Self {
        let mut inputs: Vec<_> = device.inputs.iter().collect();
        inputs.sort_by_key(|&(point, _)| point);
        let mut registers = Self {
            tables: std::array::from_fn(|_| vec![0; ADDRESSES]),
            process: Simulator::new(line, gateway, gateway.0.into()),
            inputs: inputs.into_iter().collect(),
            outputs: device.outputs.clone(),
            safe_state: line.safe_state(gateway),
            changed: Vec::new(),
        };
        registers.show_outputs();
        registers.step();
        registers
    }

    /// Lets one cycle pass.
    pub fn step(&mut self) {
        self.process.scan(&mut self.changed);
        for (point, value) in self.changed.drain(..) {
            let channel = self.inputs.channel_of(point).expect("every sensor has a channel");
            let [low, high] = channel.span.map(|end| end as f32);
            store(&mut self.tables, &channel, value.clamp(low, high));
        }
    }

    pub fn read(&self, table: Table, addresses: Range<usize>) -> Option<&[u16]> {
        self.tables[index(table)].get(addresses)
    }

    /// Gives the actuators that it moved, as a range of the device's outputs, and where to.
    pub fn write(
        &mut self,
        table: Table,
        first: usize,
        words: &[u16],
    ) -> Option<(usize, Vec<f32>)> {
        let (registers, end) = (&mut self.tables[index(table)], first + words.len());
        registers.get_mut(first..end)?.copy_from_slice(words);
        let before = |address| {
            self.outputs.partition_point(|(_, at)| (at.table, at.address.into()) < (table, address))
        };
        let (mut standing, mut values) = (self.process.outputs().to_vec(), Vec::new());
        for (position, channel) in &self.outputs[before(first)..before(end)] {
            standing[*position] = channels::output(channel, &registers[channel.address.into()..]);
            values.push(standing[*position]);
        }
        self.process.write(&standing);
        Some((before(first), values))
    }

    pub fn go_safe(&mut self) {
        self.process.retreat(&self.safe_state);
        self.show_outputs();
    }

    fn show_outputs(&mut self) {
        for (position, channel) in &self.outputs {
            store(&mut self.tables, channel, self.process.outputs()[*position]);
        }
    }
}

fn index(table: Table) -> usize {
    TABLES.iter().position(|&known| known == table).expect("only a Modbus device is simulated")
}

fn store(tables: &mut [Vec<u16>; 4], channel: &Channel, value: f32) {
    let registers = &mut tables[index(channel.table)][channel.address.into()..];
    registers.iter_mut().zip(channels::encode(channel, value)).for_each(|(to, word)| *to = word);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use baton_plant::Options;

    use super::*;

    #[test]
    fn a_rack_shows_what_the_gateways_own_simulator_would_after_the_same_command() {
        let racks = (8..12).map(|host| ([127, 20, 0, host], 502).into()).collect();
        let text = baton_plant::generate(&Options { racks, ..Options::default() });
        let (line, gateway) = (Line::parse("", &text).unwrap(), GatewayId(1));
        let device = &line.gateways[gateway.index()].devices[0];
        let mut rack = Registers::new(&line, gateway, device);
        let (mut twin, mut readings) =
            (Simulator::new(&line, gateway, gateway.0.into()), Vec::new());
        twin.scan(&mut readings);

        let command: Vec<_> = (0..device.outputs.len()).map(|at| (at % 100) as f32).collect();
        twin.write(&command);
        for (position, channel) in &device.outputs {
            let words: Vec<_> = channels::encode(channel, command[*position]).collect();
            rack.write(channel.table, channel.address.into(), &words).unwrap();
        }
        for _ in 0..50 {
            twin.scan(&mut readings);
            rack.step();
        }
        let latest: BTreeMap<_, _> = readings.into_iter().collect();
        for (id, channel) in device.inputs.iter() {
            let ([low, high], at) = (channel.span, usize::from(channel.address));
            let expected = (f64::from(latest[&id]) - low) / (high - low) * channel.raw[1];
            let shown = f64::from(rack.read(channel.table, at..at + 1).unwrap()[0]);
            assert!((shown - expected).abs() <= 0.5, "{id:?}: {shown}, not {expected}");
        }
    }
}
