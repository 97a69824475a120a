//! A holder, its gateways and its points, reduced to what control can tell apart.

mod forces;
mod overrides;
mod revise;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_control::panel::Panel;
use baton_control::{
    Aged, Journal, Latches, Readback, Sample, Section, Settings, State, Step, Stepped,
};
use baton_model::{
    AlarmChange, BootId, CopyId, Epoch, GatewayId, Halts, Io, Issued, Line, LocalTime, LogPosition,
    MOST_AT_ORDERS, Mode, PointId, PointKind, Setting, Stamp, ValueAtOrder, Writer, Writes,
};
use baton_plant::{Options, Simulator, generate};

pub struct Rig {
    pub line: Line,
    /// Whether what control asks to have saved is lost on the way.
    pub loses_saves: bool,
    /// Whether the holder is a survivor, whose books no majority vouches for.
    pub is_alone: bool,
    /// How many batches control has asked to have saved.
    pub batches: usize,
    pub books: baton_model::OpenBooks,
    /// What each gateway's last step gave.
    pub last: Vec<Stepped>,
    /// The size of each gateway's last patch.
    pub patch_bytes: Vec<usize>,
    /// Actuators whose devices are out of reach, by id.
    pub lost: BTreeSet<u16>,
    /// Those whose devices are silent, and not yet taken for lost.
    pub unconfirmed: BTreeSet<u16>,
    /// How old the readings from behind another gateway are.
    pub remote_age: Duration,
    /// How late the gateways give the safe state, if they stand still.
    pub lateness: Option<Duration>,
    pub sections: Vec<Section>,
    cycles: u64,
    /// For how long the gateways were down before their present lives.
    downtime: Duration,
    view: u64,
    counter: u64,
    epoch: Epoch,
    gateways: Vec<Gateway>,
    settings: Vec<Settings>,
    journal: Journal,
    /// What holders have noted, less what they found as it was.
    pub entries: Vec<AlarmChange>,
    /// Each point's last write in the log.
    saved: BTreeMap<PointId, Setting>,
    pub at_orders: BTreeMap<PointId, Vec<ValueAtOrder>>,
    halts: Halts,
    /// The cycle in which each point's orders were last made void by a client's write.
    halted: BTreeMap<PointId, u64>,
    computed: BTreeMap<PointId, f32>,
    readings: Vec<f32>,
    /// Sensors that read a given value whatever the process does.
    forced: BTreeMap<PointId, f32>,
    /// The log's table of forces.
    pub forces: Vec<baton_model::Force>,
}

struct Gateway {
    process: Simulator,
    life: u64,
    born: u64,
    upsets: u32,
    /// Whether it has yet to report where its outputs stand, and that they are in the safe state.
    is_upset: bool,
    is_safe: bool,
    /// What its log shows.
    latches: Option<Latches>,
}

impl Rig {
    /// The generated line, with few monitoring sensors, after a second of control.
    pub fn new() -> Self {
        Self::edited(&[])
    }

    /// The same, with parts of its file replaced.
    pub fn edited(edits: &[(&str, &str)]) -> Self {
        let options = Options { points: 0, sensor_rate: 0, ..Options::default() };
        let text = edits.iter().fold(generate(&options), |text, (from, to)| {
            assert!(text.contains(from), "the line has no `{from}`");
            text.replace(from, to)
        });
        Self::of(Line::parse("line.toml", &text).unwrap())
    }

    /// A line of one unit, `T`, with these tables. Its sensors read 50 until they are forced.
    pub fn unit(tables: &str) -> Self {
        let mut rig = Self::unstarted_unit(tables);
        rig.run(1.0);
        rig
    }

    /// The same before its first cycle, with its device found in the safe state.
    pub fn unit_found_safe(tables: &str) -> Self {
        let mut rig = Self::unstarted_unit(tables);
        rig.go_safe(GatewayId(0));
        rig
    }

    fn unstarted_unit(tables: &str) -> Self {
        let node = |(kind, name), host| {
            format!("[[{kind}]]\nname = '{name}'\naddress = '127.0.0.{host}'\n")
        };
        let nodes = [("copy", "a"), ("copy", "b"), ("copy", "c"), ("gateway", "g1")];
        let nodes: String = nodes.into_iter().zip(1..).map(|(it, host)| node(it, host)).collect();
        let text = format!(
            "name = 'small'\n{nodes}simulate = true\n[[unit]]\nname = 'T'\ngateways = ['g1']\n\
             sensors = [{{ name = 'S{{1..3}}', span = [0, 100] }}]\n{tables}"
        );
        let mut rig = Self::unstarted(Line::parse("line.toml", &text).unwrap());
        for sensor in ["T-S1", "T-S2", "T-S3"] {
            rig.force(sensor, 50.0);
        }
        rig
    }

    pub fn of(line: Line) -> Self {
        let mut rig = Self::unstarted(line);
        rig.run(1.0);
        rig
    }

    pub fn unstarted(line: Line) -> Self {
        let ids = line.roster().gateway_ids();
        let gateway = |id: GatewayId| {
            let process = Simulator::new(&line, id, id.0.into());
            Gateway {
                process,
                life: 0,
                born: 0,
                upsets: 0,
                is_upset: true,
                is_safe: false,
                latches: Some(Latches::default()),
            }
        };
        let mut rig = Self {
            loses_saves: false,
            is_alone: false,
            batches: 0,
            books: Default::default(),
            last: Vec::new(),
            patch_bytes: vec![0; line.gateways.len()],
            lost: BTreeSet::new(),
            unconfirmed: BTreeSet::new(),
            remote_age: Duration::ZERO,
            lateness: None,
            sections: ids.clone().map(|id| Section::new(&line, id)).collect(),
            cycles: 0,
            downtime: Duration::ZERO,
            view: 1,
            counter: 0,
            epoch: Epoch::NONE,
            gateways: ids.map(gateway).collect(),
            settings: Vec::new(),
            journal: Journal::of(&line),
            entries: Vec::new(),
            saved: BTreeMap::new(),
            at_orders: BTreeMap::new(),
            halts: Halts::new(&line),
            halted: BTreeMap::new(),
            computed: BTreeMap::new(),
            readings: vec![f32::NAN; line.catalog.len()],
            forced: BTreeMap::new(),
            forces: Vec::new(),
            line,
        };
        rig.restart();
        rig
    }

    pub fn id(&self, name: &str) -> PointId {
        self.line.catalog.find(name).unwrap_or_else(|| panic!("there is no point {name}"))
    }

    pub fn value(&self, id: PointId) -> f64 {
        match self.line.catalog.kind(id) {
            PointKind::Written => {
                self.saved.get(&id).map_or(self.line.catalog.initial(id), |it| it.value)
            }
            PointKind::Computed => self.computed.get(&id).map_or(f64::NAN, |&it| it.into()),
            PointKind::Measured(_) => {
                (*self.forced.get(&id).unwrap_or(&self.readings[id.index()])).into()
            }
        }
    }

    pub fn get(&self, name: &str) -> f64 {
        self.value(self.id(name))
    }

    pub fn panel(&self) -> Panel<'_, impl Fn(PointId) -> Option<f64>> {
        Panel::new(&self.line, |id| Some(self.value(id)))
    }

    /// A loop's target and actual modes, as its faceplate shows them.
    pub fn modes(&self, name: &str) -> (Mode, Mode) {
        let plate = self.panel().pid_loop(self.line.loops.iter().find(|l| l.name == name).unwrap());
        (plate.target_mode, plate.actual_mode.unwrap())
    }

    pub fn write(&mut self, id: PointId, value: f64) {
        let (min, max) = self.line.catalog.span(id);
        assert!(
            (min..=max).contains(&value),
            "{} takes no {value}",
            self.line.catalog.point(id).name
        );
        self.write_issued(id, value, 0.0);
    }

    /// Saves a write that was issued this many seconds ago.
    pub fn write_issued(&mut self, id: PointId, value: f64, ago_s: f64) {
        self.write_batch([(id, value)].into(), ago_s);
    }

    /// The same, for several points in one write.
    pub fn set_together(&mut self, values: &[(&str, f64)], ago_s: f64) {
        let batch = values.iter().map(|&(name, value)| (self.id(name), value));
        self.write_batch(batch.collect(), ago_s);
    }

    /// Like the log, it refuses a batch with an order that was given over two cycles before a halt.
    fn write_batch(&mut self, mut batch: BTreeMap<PointId, f64>, ago_s: f64) {
        let given = self.cycles - u64::from(cycles(ago_s));
        let mut orders = batch.iter().filter(|&(&id, &value)| !self.halts.is_never_late(id, value));
        if orders.any(|(id, _)| self.halted.get(id).is_some_and(|&at| at > given + 2)) {
            return;
        }
        let voided = batch.iter().flat_map(|(&id, &value)| self.halts.voids(id, value));
        self.halted.extend(voided.map(|id| (id, self.cycles)));
        batch.extend(self.line.marks(|id| batch.get(&id).copied()));
        // The rig's gateways share one clock, and restart together.
        self.save(Writer::Client(Some(Issued::after(self.stamp(GatewayId(0), given)))), batch);
    }

    pub fn set(&mut self, name: &str, value: f64) {
        self.write(self.id(name), value);
    }

    /// Control hears only the last of these writes of each point, as when its thread has stalled.
    pub fn miss_hidden_writes(&mut self, write: impl FnOnce(&mut Self)) {
        let (settings, heard) = (self.settings.clone(), self.position());
        write(self);
        self.settings = settings;
        let last = self.saved.iter().filter(|(_, it)| it.position > heard);
        let last = last.map(|(&point, &setting)| (point, setting)).collect();
        self.tell(&Writes {
            at_orders: self.at_orders.clone(),
            ..Writes::new(self.position(), last)
        });
    }

    /// The log takes in a write that a survivor had taken, so long ago that it has no date.
    pub fn merge(&mut self, name: &str, value: f64) {
        self.merge_dated(name, value, None);
    }

    /// The date of an order that is given now.
    pub fn date(&self) -> Issued {
        Issued::after(self.stamp(GatewayId(0), self.cycles))
    }

    /// Control is told of a survivor's write of this date.
    pub fn merge_dated(&mut self, name: &str, value: f64, date: Option<Issued>) {
        self.counter += 1;
        let origin = baton_model::OverrideId { epoch: Epoch(1), count: 1 };
        let setting =
            Setting { origin, ..Setting::new(value, self.position(), Writer::Client(date)) };
        self.saved.insert(self.id(name), setting);
        self.tell(&Writes::new(self.position(), vec![(self.id(name), setting)]));
    }

    pub fn force(&mut self, sensor: &str, reading: f32) {
        self.forced.insert(self.id(sensor), reading);
    }

    pub fn release(&mut self, sensor: &str) {
        self.forced.remove(&self.id(sensor));
    }

    /// Every actuator's position, by id.
    pub fn outputs(&self) -> Vec<f32> {
        self.gateways.iter().flat_map(|gateway| gateway.process.outputs()).copied().collect()
    }

    pub fn output(&self, actuator: &str) -> f32 {
        self.outputs()[self.line.actuator_named(actuator).unwrap().index()]
    }

    /// Whether an actuator's device is out of reach from now on.
    pub fn lose(&mut self, actuator: &str, is_lost: bool) {
        let id = self.line.actuator_named(actuator).unwrap().0;
        _ = if is_lost { self.lost.insert(id) } else { self.lost.remove(&id) };
    }

    /// A gateway finds that something else has moved one of its actuators.
    pub fn find(&mut self, actuator: &str, output: f32) {
        let id = self.line.actuator_named(actuator).unwrap();
        let at = self.line.actuators[id.index()].gateway.index();
        let gateway = &mut self.gateways[at];
        let mut outputs = gateway.process.outputs().to_vec();
        outputs[usize::from(id.0 - self.line.gateways[at].actuators.start)] = output;
        gateway.process.write(&outputs);
        (gateway.upsets, gateway.is_upset) = (gateway.upsets + 1, true);
    }

    /// Lets time pass with the gateways down, and then starts them under the same holder.
    pub fn power_off_gateways(&mut self, seconds: f64) {
        self.cycles += u64::from(cycles(seconds));
        self.restart_gateways();
        self.downtime = Duration::from_secs_f64(seconds);
    }

    pub fn run(&mut self, seconds: f64) {
        for _ in 0..cycles(seconds) {
            self.cycles += 1;
            for gateway in self.line.roster().gateway_ids() {
                self.cycle(gateway);
            }
        }
    }

    /// Lets time pass with no holder. After the hold, outputs go to their safe states.
    pub fn coast(&mut self, seconds: f64) {
        for cycle in 0..cycles(seconds) {
            self.cycles += 1;
            for gateway in self.line.roster().gateway_ids() {
                self.scan(gateway);
                if self.line.timing.cycle * cycle == self.line.timing.hold {
                    self.go_safe(gateway);
                }
            }
        }
    }

    /// Another copy takes the line. It has the saved writes, and gets the states from the gateways.
    pub fn take_over(&mut self) {
        self.epoch = self.epoch.next_for(CopyId(0));
        self.settings = self.sections.iter().map(Settings::new).collect();
        self.journal = Journal::of(&self.line);
        self.tell(&Writes::new(self.position(), self.saved.clone().into_iter().collect()));
        self.computed.clear();
    }

    /// Every node restarts: only the saved writes are left, and the devices' outputs.
    pub fn restart(&mut self) {
        self.restart_gateways();
        self.last = self.sections.iter().map(|section| section.blank().into()).collect();
        self.take_over();
    }

    /// The same, with the saved values of another line in place of its own. They are kept by name.
    pub fn start_on_the_disks_of(&mut self, other: &Self, is_kept: impl Fn(&str) -> bool) {
        let renamed = other.saved.iter().filter_map(|(&id, &setting)| {
            let name = Some(other.line.catalog.point(id).name).filter(|name| is_kept(name))?;
            Some((
                self.line.catalog.find(name)?,
                Setting { writer: Writer::Client(None), ..setting },
            ))
        });
        (self.saved, self.counter, self.epoch) = (renamed.collect(), other.counter, other.epoch);
        self.restart();
    }

    /// The gateways restart under a holder that keeps its states.
    pub fn restart_gateways(&mut self) {
        self.downtime = Duration::ZERO;
        for gateway in &mut self.gateways {
            (gateway.life, gateway.born, gateway.is_upset) = (gateway.life + 1, self.cycles, true);
            gateway.is_safe = false;
        }
    }

    pub fn lose_logs(&mut self) {
        for gateway in self.gateways.iter_mut() {
            gateway.latches = None;
        }
    }

    pub fn state(&mut self, gateway: usize) -> &mut State {
        &mut self.last[gateway].state
    }

    fn stamp(&self, gateway: GatewayId, cycles: u64) -> Stamp {
        let time = LocalTime::default() + self.line.timing.cycle * cycles as u32;
        Stamp::new(BootId(self.gateways[gateway.index()].life), time)
    }

    pub fn position(&self) -> LogPosition {
        LogPosition { view: self.view, index: self.counter }
    }

    fn save(&mut self, writer: Writer, values: impl IntoIterator<Item = (PointId, f64)>) {
        self.counter += 1;
        let entry = Writes::of_entry(self.position(), writer, values);
        self.saved.extend(entry.settings.iter().copied());
        for &(point, setting) in &entry.settings {
            if setting.issued().is_some() {
                self.keep_operands_of(point);
            }
        }
        self.tell(&Writes { at_orders: self.at_orders.clone(), ..entry });
    }

    /// As the log does.
    fn keep_operands_of(&mut self, point: PointId) {
        let order = self.position();
        for &operand in self.halts.operands_of(point) {
            let kept = self.at_orders.entry(operand).or_default();
            kept.push(ValueAtOrder { order, last_write: self.saved.get(&operand).copied() });
            kept.drain(..kept.len().saturating_sub(MOST_AT_ORDERS));
        }
    }

    fn tell(&mut self, writes: &Writes) {
        for (settings, section) in self.settings.iter_mut().zip(&self.sections) {
            settings.update(section, &self.line.catalog, writes);
        }
    }

    fn cycle(&mut self, gateway: GatewayId) {
        self.scan(gateway);
        let (at, step) = (gateway.index(), self.step(gateway));
        let section = &self.sections[at];
        let next = section.step(&self.last[at].state, &step);
        self.patch_bytes[at] = next.state.since(&self.last[at].state).bytes();
        let Gateway { process, is_upset, is_safe, latches, .. } = &mut self.gateways[at];
        *latches = Some(section.readout().latches(&next.state));
        process.write(&next.state.outputs(section.actuators()));
        (*is_upset, *is_safe) = (false, false);
        let shown = section.shown(&next.state).into_iter();
        self.computed.extend(shown.map(|it| (it.point, it.value.unwrap_or(f32::NAN))));

        let time = Duration::from_secs(1_800_000_000) + self.line.timing.cycle * self.cycles as u32;
        let mut replies = self.settings[at].unsaved(section, &next.state);
        for change in self.journal.note(&self.line, section, &next.state, Some(time)) {
            let last = self.entries.iter().rfind(|it| it.wording.name == change.wording.name);
            if change.is_news_after(last.map(|it| it.state)) {
                self.entries.push(change);
            }
        }
        let lines = section.unsaved_lines(&next.state, Some(time)).into_iter();
        for it in lines.filter(|_| !self.loses_saves) {
            it.add_to(&mut self.books);
        }
        self.last[at] = next;
        self.note_forces(at);
        self.batches += usize::from(!replies.is_empty());
        replies.retain(|_| !self.loses_saves);
        self.save(Writer::Control, replies.into_iter().map(|(id, value, _)| (id, value)));
    }

    /// What the next step of a gateway's section is given.
    pub fn step(&self, id: GatewayId) -> Step {
        let (at, config) = (id.index(), &self.line.gateways[id.index()]);
        let (gateway, section) = (&self.gateways[at], &self.sections[at]);
        let positions = || config.actuators.clone().zip(0..);
        let mut readback = Readback {
            outputs: gateway.process.outputs().to_vec(),
            safe: positions().filter(|_| gateway.is_safe).map(|(_, at)| at).collect(),
            latches: gateway.latches.clone().map(Box::new),
        };
        if let Some(it) = self.lateness {
            readback.note_lateness(it);
        }
        let remote = |(point, of): (_, GatewayId)| {
            let (section, state) = (&self.sections[of.index()], &self.last[of.index()].state);
            let value = match self.line.catalog.kind(point) {
                PointKind::Computed => section.read(state, point),
                _ => Some(self.value(point)),
            };
            Some(Aged { value, stance: section.stance(state, point), age: self.remote_age })
        };
        Step {
            sample: Sample {
                taken: self.stamp(id, self.cycles),
                number: self.cycles - gateway.born,
                inputs: config.inputs.iter().map(|&id| self.value(id) as f32).collect(),
                lost: positions()
                    .filter(|(id, _)| self.lost.contains(id))
                    .map(|(_, at)| at)
                    .collect(),
                unconfirmed: positions()
                    .filter(|(id, _)| self.unconfirmed.contains(id))
                    .map(|(_, at)| at)
                    .collect(),
                upsets: gateway.upsets,
                readback: gateway.is_upset.then_some(readback),
                is_new: gateway.life == 1,
            },
            sample_age: Duration::ZERO,
            epoch: if self.is_alone {
                self.epoch.next_token_for(CopyId(0)).unwrap()
            } else {
                self.epoch
            },
            downtime: self.downtime,
            remote: section.remote_points().map(remote).collect(),
            offers: self.settings[at].offers(section, &self.last[at].state),
            through: self.settings[at].through(section, &self.last[at].state),
            books: self.books.clone(),
            is_confirmed: true,
            unsettled: Vec::new(),
            stop_keys: Vec::new(),
            forces: self.forces.as_slice().into(),
        }
    }

    fn scan(&mut self, gateway: GatewayId) {
        let mut changed = Vec::new();
        self.gateways[gateway.index()].process.scan(&mut changed);
        for (id, reading) in changed {
            self.readings[id.index()] = reading;
        }
    }

    pub fn go_safe(&mut self, id: GatewayId) {
        let gateway = &mut self.gateways[id.index()];
        let positions = self.line.actuators_of(id).iter().zip(gateway.process.outputs());
        gateway
            .process
            .write(&positions.map(|(a, &now)| a.safe.unwrap_or(now)).collect::<Vec<_>>());
        (gateway.upsets, gateway.is_upset, gateway.is_safe) = (gateway.upsets + 1, true, true);
    }
}

fn cycles(seconds: f64) -> u32 {
    (seconds * 10.0).round() as u32
}

/// So many, or those that `BATON_SEEDS` names.
pub fn seeds(count: u64) -> std::ops::Range<u64> {
    let Ok(range) = std::env::var("BATON_SEEDS") else { return 0..count };
    if let Some((first, count)) = range.split_once('+') {
        let first: u64 = first.parse().unwrap();
        return first..first + count.parse::<u64>().unwrap();
    }
    let (first, end) = range.split_once("..").expect("BATON_SEEDS is FIRST..END or FIRST+COUNT");
    first.parse().unwrap()..end.parse().unwrap()
}

/// The largest difference between two sets of outputs.
pub fn furthest(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| (a - b).abs()).fold(0.0, f32::max)
}

#[track_caller]
pub fn assert_near(got: impl Into<f64>, expected: impl Into<f64>, tolerance: f64) {
    let (got, expected) = (got.into(), expected.into());
    assert!((got - expected).abs() <= tolerance, "{got} is not within {tolerance} of {expected}");
}
