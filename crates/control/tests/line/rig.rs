//! A holder, its gateways and its points, reduced to what control can tell apart.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_control::batch::Recorder;
use baton_control::panel::Panel;
use baton_control::{
    Aged, Carry, Journal, Readback, Sample, Section, Settings, State, Step, Stepped,
};
use baton_model::{
    BootId, Contents, CopyId, Epoch, Force, ForcePhase, ForceSlot, GatewayId, Io, Issued, Line,
    LocalTime, Mode, PointId, PointKind, Rank, Reply, Serial, Setting, Stamp, Subject, Update,
};
use baton_plant::{Options, Simulator, generate};

pub struct Rig {
    pub line: Line,
    /// Whether what control asks to have saved is lost on the way.
    pub loses_saves: bool,
    /// The last that were.
    pub lost_saves: Vec<Reply>,
    /// Whether the holder has yet to know that it has every saved write.
    pub may_lack_saves: bool,
    /// How many batches control has asked to have saved.
    pub batches: usize,
    /// What each gateway's last step gave.
    pub last: Vec<Stepped>,
    /// The size of each gateway's last patch.
    pub patch_bytes: Vec<usize>,
    /// Actuators whose devices are out of reach, by id.
    pub lost: BTreeSet<u16>,
    /// How old the readings from behind another gateway are.
    pub remote_age: Duration,
    pub sections: Vec<Section>,
    cycles: u64,
    counter: u64,
    epoch: Epoch,
    gateways: Vec<Gateway>,
    settings: Vec<Settings>,
    journal: Journal,
    recorder: Recorder,
    /// Each point's saved version, with when it was issued.
    saved: BTreeMap<PointId, (Setting, Option<Issued>)>,
    computed: BTreeMap<PointId, f32>,
    readings: std::collections::HashMap<PointId, f32>,
    /// Sensors that read a given value whatever the process does.
    forced: BTreeMap<PointId, f32>,
}

struct Gateway {
    process: Simulator,
    life: u64,
    born: u64,
    upsets: u32,
    /// Whether it has yet to report where its outputs stand, and that they are in the safe state.
    is_upset: bool,
    is_safe: bool,
}

impl Rig {
    /// The generated line, with few monitoring sensors, after a second of control.
    pub fn new() -> Self {
        Self::edited(&[])
    }

    /// The same, with parts of its file replaced.
    pub fn edited(edits: &[(&str, &str)]) -> Self {
        Self::of(Line::parse("line.toml", &text_with(edits)).unwrap())
    }

    /// Changes to a revision that is the generated line with these edits.
    pub fn revise(&mut self, edits: &[(&str, &str)]) {
        self.revise_files([(Contents::LINE_FILE.to_owned(), text_with(edits))].into());
    }

    pub fn revise_files(&mut self, files: BTreeMap<String, String>) {
        let new = Line::draft("line.toml", &Contents { files, ..self.line.next() }).unwrap();
        let old = std::mem::replace(&mut self.line, new);
        for id in self.line.roster().gateway_ids() {
            let state = &mut self.last[id.index()].state;
            *state = Carry::between(&old, &self.line, id).apply(state);
            self.sections[id.index()] = Section::new(&self.line, id);
            self.gateways[id.index()].process.revise(&self.line, id).unwrap();
        }
        self.settings = self.sections.iter().map(Settings::new).collect();
        self.journal.revise(&self.line);
        self.recorder.revise(&self.line);
        self.saved.clone().into_iter().for_each(|(id, (it, issued))| self.tell(id, it, issued));
    }

    /// From now on every input reads what it does now, whatever the process and its noise do.
    pub fn hold_process_still(&mut self) {
        self.forced.extend(&self.readings);
    }

    pub fn of(line: Line) -> Self {
        let ids = line.roster().gateway_ids();
        let gateway = |id: GatewayId| {
            let process = Simulator::new(&line, id, id.0.into());
            Gateway { process, life: 0, born: 0, upsets: 0, is_upset: true, is_safe: false }
        };
        let mut rig = Self {
            loses_saves: false,
            lost_saves: Vec::new(),
            may_lack_saves: false,
            batches: 0,
            last: Vec::new(),
            patch_bytes: vec![0; line.gateways.len()],
            lost: BTreeSet::new(),
            remote_age: Duration::ZERO,
            sections: ids.clone().map(|id| Section::new(&line, id)).collect(),
            cycles: 0,
            counter: 0,
            epoch: Epoch::NONE,
            gateways: ids.map(gateway).collect(),
            settings: Vec::new(),
            journal: Journal::of(&line).unwrap(),
            recorder: Recorder::new(&line),
            saved: BTreeMap::new(),
            computed: BTreeMap::new(),
            readings: Default::default(),
            forced: BTreeMap::new(),
            line,
        };
        rig.restart();
        rig.run(1.0);
        rig
    }

    pub fn id(&self, name: &str) -> PointId {
        self.line.catalog.find(name).unwrap_or_else(|| panic!("there is no point {name}"))
    }

    pub fn value(&self, id: PointId) -> f64 {
        match self.line.catalog.kind(id) {
            PointKind::Written => {
                self.saved.get(&id).map_or(self.line.catalog.initial(id), |it| it.0.value)
            }
            PointKind::Computed => self.computed[&id].into(),
            PointKind::Measured(_) => {
                (*self.forced.get(&id).or(self.readings.get(&id)).unwrap_or(&f32::NAN)).into()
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
        self.counter += 1;
        let setting = Setting { rank: Rank::new(self.counter, 0), value, ..Setting::default() };
        // The rig's gateways share one clock, and restart together.
        let stamp = self.stamp(GatewayId(0), self.cycles - u64::from(cycles(ago_s)));
        self.save(id, setting, Some(Issued::after(stamp)));
    }

    pub fn set(&mut self, name: &str, value: f64) {
        self.write(self.id(name), value);
    }

    pub fn force(&mut self, sensor: &str, reading: f32) {
        self.forced.insert(self.id(sensor), reading);
    }

    pub fn release(&mut self, sensor: &str) {
        self.forced.remove(&self.id(sensor));
    }

    /// Saves an engineer's force of a sensor or an actuator, or a bypass.
    pub fn impose(&mut self, name: &str, value: f64, seconds: f64) -> ForceSlot {
        let line = &self.line;
        let actuator = line.actuator_named(name).map(|id| &line.actuators[id.index()]);
        let interlock = line.interlocks().find(|it| it.name == name);
        let (subject, gateway) = match (actuator, interlock) {
            (Some(actuator), _) => (Subject::Output(actuator.key), actuator.gateway),
            (_, Some(interlock)) => (interlock.subject(), interlock.gateway),
            _ => match line.catalog.kind(self.id(name)) {
                PointKind::Measured(gateway) => (Subject::Input(self.id(name)), gateway),
                _ => panic!("{name} cannot be forced"),
            },
        };
        let until = Issued::after(self.stamp(gateway, self.cycles + u64::from(cycles(seconds))));
        let words =
            Force { subject, phase: ForcePhase::Asked, value, until: [until; 2] }.to_words();
        let slot = ForceSlot::all_of(gateway).find(|it| self.value(it.words()[0]) == 0.0).unwrap();
        self.counter += 1;
        for (id, value) in slot.words().into_iter().zip(words) {
            self.save(
                id,
                Setting { rank: Rank::new(self.counter, 0), value, ..Setting::default() },
                None,
            );
        }
        slot
    }

    /// As it is saved.
    pub fn phase(&self, slot: ForceSlot) -> ForcePhase {
        Force::of_words(slot.words().map(|id| self.value(id))).unwrap().phase
    }

    /// Every actuator's position, by id.
    pub fn outputs(&self) -> Vec<f32> {
        self.gateways.iter().flat_map(|gateway| gateway.process.outputs()).copied().collect()
    }

    pub fn output(&self, actuator: &str) -> f32 {
        self.outputs()[self.line.actuator_named(actuator).unwrap().index()]
    }

    pub fn run(&mut self, seconds: f64) {
        for _ in 0..cycles(seconds) {
            self.cycles += 1;
            self.line.roster().gateway_ids().for_each(|gateway| self.cycle(gateway));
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
        self.journal = Journal::of(&self.line).unwrap();
        self.recorder = Recorder::new(&self.line);
        self.saved.clone().into_iter().for_each(|(id, (it, issued))| self.tell(id, it, issued));
        self.journal.begin(self.line.alarms.iter().map(|alarm| {
            let at = alarm.gateway.index();
            (alarm.key, self.settings[at].alarm_state(&self.sections[at], alarm))
        }));
        self.journal.resume();
        self.recorder.resume();
        self.computed.clear();
    }

    /// Every node restarts: only the saved writes are left, and the devices' outputs.
    pub fn restart(&mut self) {
        self.restart_gateways();
        let blank = |section: &Section| Stepped {
            state: section.blank(),
            interlocked: Vec::new(),
            faulted: Vec::new(),
        };
        self.last = self.sections.iter().map(blank).collect();
        self.take_over();
    }

    /// The gateways restart under a holder that keeps its states.
    pub fn restart_gateways(&mut self) {
        for gateway in &mut self.gateways {
            (gateway.life, gateway.born, gateway.is_upset) = (gateway.life + 1, self.cycles, true);
            gateway.is_safe = false;
        }
    }

    pub fn state(&mut self, gateway: usize) -> &mut State {
        &mut self.last[gateway].state
    }

    fn stamp(&self, gateway: GatewayId, cycles: u64) -> Stamp {
        let time = LocalTime::default() + self.line.timing.cycle * cycles as u32;
        Stamp::new(BootId(self.gateways[gateway.index()].life), time)
    }

    fn save(&mut self, id: PointId, setting: Setting, issued: Option<Issued>) {
        if self.saved.get(&id).is_none_or(|(saved, _)| saved.place() < setting.place()) {
            self.saved.insert(id, (setting, issued));
            self.tell(id, setting, issued);
        }
    }

    fn tell(&mut self, id: PointId, setting: Setting, issued: Option<Issued>) {
        let issued = issued.map(|issued| Update::Issued(id, setting.rank, issued));
        for update in [Update::Value(id, setting)].into_iter().chain(issued) {
            self.journal.update(update);
            self.recorder.update(update);
            for (settings, section) in self.settings.iter_mut().zip(&self.sections) {
                settings.update(section, &self.line.catalog, update);
            }
        }
    }

    fn cycle(&mut self, gateway: GatewayId) {
        self.scan(gateway);
        let (at, mut step) = (gateway.index(), self.step(gateway));
        let section = &self.sections[at];
        step.records = self.recorder.tell(section, &self.last[at].state, !self.may_lack_saves);
        let next = section.step(&self.last[at].state, &step);
        self.patch_bytes[at] = next.state.since(&self.last[at].state).bytes();
        let Gateway { process, is_upset, is_safe, .. } = &mut self.gateways[at];
        process.write(&next.state.outputs(section.actuators()));
        (*is_upset, *is_safe) = (false, false);
        let shown = section.shown(&next.state).into_iter();
        self.computed.extend(shown.map(|it| (it.point, it.value.unwrap_or(f32::NAN))));

        let time = Duration::from_secs(1_800_000_000) + self.line.timing.cycle * self.cycles as u32;
        let mut replies = self.settings[at].unsaved(section, &next.state, Serial::default());
        self.journal.note(section, &next.state, Some(time));
        replies.extend(self.journal.enter(self.epoch));
        replies.extend(self.recorder.replies((section, &next.state), self.epoch, Some(time), true));
        self.last[at] = next;
        self.batches += usize::from(!replies.is_empty());
        if self.loses_saves {
            self.lost_saves = std::mem::take(&mut replies);
        }
        self.save_replies(replies);
    }

    pub fn save_replies(&mut self, replies: Vec<Reply>) {
        for Reply { rank, serial, values } in replies {
            values
                .into_iter()
                .for_each(|(id, value)| self.save(id, Setting { rank, serial, value }, None));
        }
    }

    fn step(&self, id: GatewayId) -> Step {
        let (at, config) = (id.index(), &self.line.gateways[id.index()]);
        let (gateway, section) = (&self.gateways[at], &self.sections[at]);
        let positions = || config.actuators.clone().zip(0..);
        let readback = Readback {
            outputs: gateway.process.outputs().to_vec(),
            safe: positions().filter(|_| gateway.is_safe).map(|(_, at)| at).collect(),
        };
        let remote = |(point, keeper): (_, GatewayId)| {
            let value = match self.line.catalog.kind(point) {
                PointKind::Computed => {
                    self.sections[keeper.index()].read(&self.last[keeper.index()].state, point)
                }
                _ => Some(self.value(point)),
            };
            Some(Aged { value: value.map(|value| value as f32), age: self.remote_age })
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
                upsets: gateway.upsets,
                readback: gateway.is_upset.then_some(readback),
                is_new: gateway.life == 1,
            },
            sample_age: Duration::ZERO,
            downtime: Duration::ZERO,
            remote: section.remote_points().map(remote).collect(),
            offers: self.settings[at].offers(section, &self.last[at].state, false),
            records: Vec::new(),
            is_confirmed: true,
            epoch: self.epoch,
        }
    }

    fn scan(&mut self, gateway: GatewayId) {
        let mut changed = Vec::new();
        self.gateways[gateway.index()].process.scan(&mut changed);
        self.readings.extend(changed);
    }

    fn go_safe(&mut self, id: GatewayId) {
        let gateway = &mut self.gateways[id.index()];
        let positions = self.line.actuators_of(id).iter().zip(gateway.process.outputs());
        gateway
            .process
            .write(&positions.map(|(a, &now)| a.safe.unwrap_or(now)).collect::<Vec<_>>());
        (gateway.upsets, gateway.is_upset, gateway.is_safe) = (gateway.upsets + 1, true, true);
    }
}

fn text_with(edits: &[(&str, &str)]) -> String {
    let options = Options { points: 0, sensor_rate: 0, ..Options::default() };
    edits.iter().fold(generate(&options), |text, (from, to)| {
        assert!(text.contains(from), "the line has no `{from}`");
        text.replace(from, to)
    })
}

fn cycles(seconds: f64) -> u32 {
    (seconds * 10.0).round() as u32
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
