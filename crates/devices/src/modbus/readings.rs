//! From the answers to a device's polls to the sensors that have changed.
//!
//! Few change in a cycle. So the link passes each answer on as it came, and the drive thread
//! compares its bytes with the last one's, and decodes only those that differ.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use baton_model::modbus::{Channel, Device, Run, Sensors, Table};
use baton_model::words::decode;
use baton_model::{Deadline, PointId, Renumbering};
use baton_os::clock::{moment, since};
use tokio_modbus::bytes::Bytes;

use super::channels::{self, Block, word_at};

/// One request for inputs.
pub struct Inputs {
    table: Table,
    first: u16,
    count: u16,
    sensors: Sensors,
    /// Whether control uses any.
    pub is_used: bool,
}

/// What a link tells of its device's sensors.
pub enum Polled {
    /// Requests that were made together at that time, each by its place among the [`Inputs`]. A refused one has no data.
    Answers(Deadline, Vec<(usize, Option<Bytes>)>),
    /// The earlier answers are no longer good.
    Lost,
}

/// What the drive thread knows of one device's sensors.
pub struct Readings {
    polled: Receiver<Polled>,
    /// For each of the [`Inputs`].
    blocks: Vec<Known>,
}

#[derive(Default)]
struct Known {
    /// With the time at which it was asked for.
    latest: Option<(Values, Deadline)>,
    /// What the scans have told so far.
    told: Option<Values>,
}

#[derive(Clone)]
enum Values {
    Bad,
    Answer(Bytes),
    /// From the requests of an earlier revision.
    Inherited(Vec<f32>),
}

/// How fresh a scan has found a device's readings.
#[derive(Default)]
pub struct Freshness {
    /// Of the good ones that control uses, when the oldest was asked for.
    pub oldest_used: Option<Deadline>,
    pub is_any_late: bool,
}

impl Inputs {
    /// `used` are the sensors that control reads, in order.
    pub fn all_of(device: &Device, used: &[PointId]) -> Vec<Self> {
        let of = |Block { table, first, count, channels }: Block<'_, PointId>| {
            let is_used = channels.iter().any(|(point, _)| used.binary_search(point).is_ok());
            Self { table, first, count, sensors: channels.iter().cloned().collect(), is_used }
        };
        channels::reads(device, &Vec::from_iter(device.inputs.iter())).map(of).collect()
    }

    pub fn request(&self) -> Block<'static, ()> {
        let Self { table, first, count, .. } = *self;
        Block { table, first, count, channels: &[] }
    }

    /// What an answer's data means, with NaN for a reading that cannot be true.
    pub fn decode(&self, data: &[u8]) -> Vec<f32> {
        let mut values = Vec::new();
        for run in self.sensors.runs() {
            let offsets = self.offsets_of(run).step_by(run.first.format.width().into());
            values.extend(offsets.map(|offset| reading(&run.first, data, offset)));
        }
        values
    }

    fn values(&self, values: &Values) -> Vec<f32> {
        match values {
            Values::Bad => vec![f32::NAN; self.sensors.count()],
            Values::Answer(data) => self.decode(data),
            Values::Inherited(values) => values.clone(),
        }
    }

    /// A run's addresses, counted from the request's first.
    fn offsets_of(&self, run: &Run) -> Range<usize> {
        let start = usize::from(run.first.address - self.first);
        start..start + run.points.len() * usize::from(run.first.format.width())
    }

    fn tell_changes(&self, told: Option<&Values>, new: &Values, changed: &mut Vec<(PointId, f32)>) {
        match (told, new) {
            (Some(Values::Bad), Values::Bad) => {}
            (Some(Values::Answer(old)), Values::Answer(new)) => self.compare(old, new, changed),
            _ => {
                let told = told.map(|it| self.values(it));
                let points = self.sensors.runs().iter().flat_map(|run| run.points.clone());
                for (nth, (point, value)) in points.zip(self.values(new)).enumerate() {
                    if told.as_ref().is_none_or(|told| told[nth].to_bits() != value.to_bits()) {
                        changed.push((PointId(point), value));
                    }
                }
            }
        }
    }

    fn compare(&self, old: &[u8], new: &[u8], changed: &mut Vec<(PointId, f32)>) {
        for run in self.sensors.runs() {
            let (Range { start, end }, width) =
                (self.offsets_of(run), usize::from(run.first.format.width()));
            let mut next = start;
            while let Some(offset) = first_difference(self.table, old, new, next..end) {
                let nth = (offset - start) / width;
                let offset = start + nth * width;
                let value = reading(&run.first, new, offset);
                if value.to_bits() != reading(&run.first, old, offset).to_bits() {
                    changed.push((PointId(run.points.start + nth as u32), value));
                }
                next = offset + width;
            }
        }
    }
}

fn reading(channel: &Channel, data: &[u8], offset: usize) -> f32 {
    let mut words = [0; 4];
    for (nth, word) in words[..channel.format.width().into()].iter_mut().enumerate() {
        *word = word_at(channel.table, data, offset + nth);
    }
    decode(channel, &words).unwrap_or(f32::NAN)
}

fn first_difference(table: Table, old: &[u8], new: &[u8], offsets: Range<usize>) -> Option<usize> {
    /// The bytes of eight registers.
    const STRIDE: usize = 16;
    let mut start = offsets.start;
    if !table.has_bits() {
        let [old, new] =
            [old, new].map(|it| it[2 * start..2 * offsets.end].as_chunks::<STRIDE>().0);
        start += old.iter().zip(new).take_while(|(old, new)| old == new).count() * STRIDE / 2;
    }
    (start..offsets.end).find(|&it| word_at(table, old, it) != word_at(table, new, it))
}

impl Readings {
    pub fn new(inputs: &[Inputs], polled: Receiver<Polled>) -> Self {
        Self { polled, blocks: inputs.iter().map(|_| Known::default()).collect() }
    }

    /// Takes what the link has told since the last call.
    pub fn catch_up(&mut self) {
        for polled in self.polled.try_iter() {
            match polled {
                Polled::Answers(asked_at, answers) => {
                    for (at, data) in answers {
                        self.blocks[at].latest = data.map(|it| (Values::Answer(it), asked_at));
                    }
                }
                Polled::Lost => {
                    for it in self.blocks.iter_mut() {
                        it.latest = None;
                    }
                }
            }
        }
    }

    /// The next scans tell of every sensor, and only by answers that are yet to come.
    pub fn forget(&mut self) {
        self.catch_up();
        self.blocks.fill_with(Known::default);
    }

    /// Adds the sensors that have `changed` since it last did. A reading is bad once it is older than `good_for`.
    pub fn tell(
        &mut self,
        inputs: &[Inputs],
        good_for: Duration,
        changed: &mut Vec<(PointId, f32)>,
    ) -> Freshness {
        let (now, mut freshness) = (moment(), Freshness::default());
        for (block, Known { latest, told }) in inputs.iter().zip(&mut self.blocks) {
            let values = match latest {
                Some((values, asked_at)) if now.after(*asked_at) <= good_for => {
                    let is_oldest = |oldest| now.after(*asked_at) >= now.after(oldest);
                    if block.is_used && freshness.oldest_used.is_none_or(is_oldest) {
                        freshness.oldest_used = Some(*asked_at);
                    }
                    values.clone()
                }
                _ => {
                    freshness.is_any_late |= latest.is_some();
                    Values::Bad
                }
            };
            block.tell_changes(told.as_ref(), &values, changed);
            *told = Some(values);
        }
        freshness
    }

    /// A sensor that is read as before keeps its reading, since a slow device may not be polled before the next scan.
    /// `back` leads to its id under the last revision.
    pub fn inherit(
        &mut self,
        inputs: &[Inputs],
        (old, old_inputs): (&mut Self, &[Inputs]),
        back: &Renumbering,
    ) {
        old.catch_up();
        let mut known = BTreeMap::new();
        for (block, old) in old_inputs.iter().zip(&old.blocks) {
            let Some((values, asked_at)) = &old.latest else { continue };
            for ((point, channel), value) in block.sensors.iter().zip(block.values(values)) {
                known.insert(point, (channel, value, *asked_at));
            }
        }
        for (block, ours) in inputs.iter().zip(&mut self.blocks) {
            let each = block.sensors.iter().map(|(point, channel)| {
                known.get(&back.point(point)?).filter(|it| it.0 == channel)
            });
            let each = Vec::from_iter(each);
            let asked_at = each.iter().flatten().map(|it| it.2).max_by_key(|&at| since(at));
            let values = each.iter().map(|it| it.map_or(f32::NAN, |it| it.1)).collect();
            ours.latest = asked_at.map(|asked_at| (Values::Inherited(values), asked_at));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use baton_model::modbus::Format;

    use super::*;

    /// Runs of every width, and sensors that share a register's bits.
    fn any_inputs(random: &mut fastrand::Rng, table: Table) -> Inputs {
        let (mut channels, mut address) = (Vec::new(), 7);
        for _ in 0..random.usize(1..6) {
            let formats = [Format::U16, Format::I16, Format::F32, Format::U64];
            let format = if table.has_bits() { Format::U16 } else { formats[random.usize(..4)] };
            let next = |address| Channel::new(table, address, format, [0.0, 50_000.0]);
            if format == Format::U16 && !table.has_bits() && random.bool() {
                channels.extend((0..3).map(|bit| Channel { bit: Some(bit), ..next(address) }));
                address += 1;
            }
            for _ in 0..random.usize(1..30) {
                channels.push(next(address));
                address += format.width();
            }
        }
        let sensors = (0..).map(PointId).zip(channels).collect();
        Inputs { table, first: 7, count: address - 7, sensors, is_used: true }
    }

    #[test]
    fn a_displayed_sensor_that_a_new_writer_has_yet_to_read_is_bad() {
        let any = any_inputs(&mut fastrand::Rng::with_seed(0), Table::Discrete);
        let inputs = [Inputs { is_used: false, ..any }];
        let (link, polled) = channel();
        let mut readings = Readings::new(&inputs, polled);
        let data = vec![0; channels::data_length(Table::Discrete, inputs[0].count)];
        link.send(Polled::Answers(moment(), vec![(0, Some(data.into()))])).unwrap();
        readings.forget();
        let mut changed = Vec::new();
        readings.tell(&inputs, Duration::MAX, &mut changed);
        assert_eq!(changed.len(), inputs[0].sensors.count());
        assert!(changed.iter().all(|(_, value)| value.is_nan()));
    }

    #[test]
    fn the_scans_tell_of_just_the_sensors_whose_readings_have_changed() {
        for seed in 0..300 {
            let mut random = fastrand::Rng::with_seed(seed);
            let table = if seed % 3 == 0 { Table::Discrete } else { Table::Input };
            let inputs = [any_inputs(&mut random, table)];
            let (link, polled) = channel();
            let mut readings = Readings::new(&inputs, polled);
            let mut data = vec![0; channels::data_length(table, inputs[0].count)];
            let mut told = vec![None; inputs[0].sensors.count()];
            for _ in 0..30 {
                for _ in 0..random.usize(..4) {
                    let at = random.usize(..data.len());
                    data[at] = random.u8(..);
                }
                let answer = (random.u8(..8) > 0).then(|| Bytes::from(data.clone()));
                let truth = inputs[0].values(&answer.clone().map_or(Values::Bad, Values::Answer));
                link.send(Polled::Answers(moment(), vec![(0, answer)])).unwrap();
                readings.catch_up();
                let mut changed = Vec::new();
                readings.tell(&inputs, Duration::MAX, &mut changed);
                for (point, value) in changed {
                    let before = told[point.index()].replace(value.to_bits());
                    assert_ne!(before, Some(value.to_bits()), "seed {seed}");
                }
                assert!(truth.iter().map(|it| Some(it.to_bits())).eq(told.clone()), "seed {seed}");
            }
        }
    }
}
