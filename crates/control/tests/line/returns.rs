//! No valve moves unasked when something returns to control: random strategies, through overlapping interruptions.
//!
//! `BATON_SEEDS=1000..9000` runs other seeds.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::time::Duration;

use baton_model::Line;
use fastrand::Rng;

use crate::rig::{Rig, seeds};

const UNITS: [&str; 2] = ["A", "B"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Absence {
    TakenOut,
    Blind,
    Tracking,
    Forced,
    Lost,
    Deaf,
}

/// A valve and its loops. Its flow is its position.
#[derive(Debug, Default)]
struct Branch {
    is_far: bool,
    absences: BTreeSet<Absence>,
    /// Whether an operator, a watchdog or the safe state has had it since it last controlled.
    has_left: bool,
}

struct Story {
    rig: Rig,
    dice: Rng,
    /// The loop above them all. In automatic it is at its setpoint, and so asks for no move.
    top: &'static str,
    is_auto: bool,
    branches: Vec<Branch>,
    demand: f32,
    log: String,
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut dice = Rng::with_seed(seed);
        let (is_cascade, is_auto) = (dice.u8(..4) == 0, dice.u8(..4) == 0);
        let top = "name = 'M', pv = 'PT', setpoint = 50, gain = 1, integral_s = 5";
        let mut text = String::from(
            "name = 'test'
            copy = [{ name = 'a', address = '127.0.0.1' }, { name = 'b', address = '127.0.0.2' }, { name = 'c', address = '127.0.0.3' }]
            gateway = [{ name = 'g1', address = '127.0.0.4', simulate = true }, { name = 'g2', address = '127.0.0.5', simulate = true }]\n",
        );
        let mut unit = |name, is_far, loops: &str| {
            let gateway = if is_far { "g2" } else { "g1" };
            text += &format!(
                "[[unit]]\nname = '{name}'\ngateways = ['{gateway}']\nloops = [{loops}]
                sensors = [{{ name = 'FT', span = [0, 100] }}, {{ name = 'PT', span = [0, 100] }}, {{ name = 'OFF', span = [0, 1] }}]
                actuators = [{{ name = 'V', safe = 0 }}]\n"
            );
        };
        unit("H", false, &if is_cascade { String::new() } else { format!("{{ {top} }}") });
        unit("SPARE", true, "");
        let mut branches = Vec::new();
        for name in &UNITS[..if is_cascade { 1 } else { dice.usize(1..=2) }] {
            let is_far = !is_cascade && dice.bool();
            unit(name, is_far, &loops(&mut dice, is_cascade.then_some(top)));
            branches.push(Branch { is_far, ..Branch::default() });
        }
        let line = Line::parse("line.toml", &text).unwrap_or_else(|it| panic!("{it}"));
        let (mut rig, top) = (Rig::unstarted(line), if is_cascade { "A-M" } else { "H-M" });
        rig.force("H-PT", 50.0);
        let log = format!("seed {seed}, in automatic: {is_auto}\n{text}");
        let mut story = Self { rig, dice, top, is_auto, branches, demand: 0.0, log };
        story.run(40);
        story.rig.set(&format!("{top}.MODE"), 0.0);
        story.order(40.0);
        story.settle();
        story.rig.set(&format!("{top}.MODE"), is_auto.into());
        story.settle();
        story
    }

    fn order(&mut self, output: f32) {
        self.rig.set(&format!("{}.MAN", self.top), output.into());
        let is_cut_off = |it: &Branch| it.absences.last() >= Some(&Absence::Lost);
        if self.branches.iter().any(|it| !it.has_left)
            && (output < self.demand
                || !self.present().is_empty()
                || !self.branches.iter().any(is_cut_off))
        {
            self.demand = output;
        }
    }

    fn act(&mut self) {
        use Absence::*;
        let (at, position) = (self.dice.usize(..self.branches.len()), self.dice.u8(1..20) * 5);
        let (deed, position, valve) =
            (self.dice.u8(..22), position.into(), format!("{}-V", UNITS[at]));
        writeln!(self.log, "{:?}: deed {deed}, {valve}, {position}", self.branches).unwrap();
        let (mut stayed, absences) = (self.present(), self.branches[at].absences.clone());
        match deed {
            // The rig would move the valve, though it is out of reach.
            2 if absences.contains(&Lost) => {}
            0..6 => {
                let it = [TakenOut, Blind, Tracking, Forced, Lost, Deaf][usize::from(deed)];
                self.set(at, it, !absences.contains(&it), position);
            }
            6 if self.rig.output(&valve) > 1.0 => {
                self.set(at, Lost, false, 0.0);
                self.rig.find(&valve, 0.0);
                self.branches[at].has_left = true;
                stayed.retain(|&it| it != at);
            }
            7 => {
                self.rig.coast(5.0);
                [Rig::take_over, Rig::restart][self.dice.usize(..2)](&mut self.rig);
                for it in self.branches.iter_mut() {
                    it.has_left = true;
                }
                stayed.clear();
            }
            8..11 if !self.is_auto => self.order(position),
            _ => {
                if let Some(it) = self.dice.choice(absences) {
                    self.set(at, it, false, 0.0);
                }
            }
        }
        self.run(1);
        self.rig.forces.retain(|it| it.phase.is_open());
        for (branch, unit) in self.branches.iter_mut().zip(UNITS) {
            if !self.rig.forces.iter().any(|it| it.subject.starts_with(unit)) {
                branch.absences.remove(&Forced);
            }
        }
        let present = self.present();
        let leads =
            |at: &usize| !stayed.contains(at) && (self.is_auto || self.branches[*at].has_left);
        if present.iter().all(leads) {
            // Of two that come back together, either may be first.
            let stands = Vec::from_iter(present.iter().map(|&at| self.valve(at)));
            if matches!(stands[..], [a, b] if a != b) {
                self.run(40);
            }
            let chosen = self.rig.get(&format!("{}.OUT", self.top)) as f32;
            let nearest = stands.into_iter().min_by_key(|it| (it - chosen).abs() as u8);
            self.demand = nearest.unwrap_or(self.demand);
        }
        self.settle();
    }

    fn set(&mut self, at: usize, absence: Absence, is_so: bool, position: f32) {
        let (rig, tag) = (&mut self.rig, |name| format!("{}-{name}", UNITS[at]));
        match absence {
            Absence::TakenOut if is_so => {
                rig.set_together(&[(&tag("F.MODE"), 0.0), (&tag("F.MAN"), position.into())], 0.0);
                self.branches[at].has_left = true;
            }
            Absence::TakenOut => rig.set(&tag("F.MODE"), 2.0),
            Absence::Forced if is_so => rig.impose(&tag("V"), position, 20_000.0),
            Absence::Forced => rig.forces.retain(|it| *it.subject != tag("V")),
            Absence::Lost => rig.lose(&tag("V"), is_so),
            Absence::Deaf => rig.remote_age = Duration::from_secs(if is_so { 9 } else { 0 }),
            Absence::Blind | Absence::Tracking => {}
        }
        for (nth, it) in self.branches.iter_mut().enumerate() {
            if if absence == Absence::Deaf { it.is_far } else { nth == at } {
                _ = if is_so { it.absences.insert(absence) } else { it.absences.remove(&absence) };
            }
        }
    }

    /// Each valve that is under control goes to the demand, and nowhere else. The others stand still.
    fn settle(&mut self) {
        let (present, all) = (self.present(), 0..self.branches.len());
        let from = Vec::from_iter(all.clone().map(|at| self.valve(at)));
        for cycle in (0..300).rev() {
            self.run(1);
            for at in all.clone() {
                let to = if present.contains(&at) { self.demand } else { from[at] };
                let (from, is) = (if cycle == 0 { to } else { from[at] }, self.valve(at));
                assert!(
                    (from.min(to) - 0.5..from.max(to) + 0.5).contains(&is),
                    "{}{}'s valve is at {is}, on its way from {from} to {to}",
                    self.log,
                    UNITS[at]
                );
            }
        }
        for at in present {
            self.branches[at].has_left = false;
        }
    }

    fn run(&mut self, cycles: u32) {
        for _ in 0..cycles {
            for (at, (branch, unit)) in self.branches.iter().zip(UNITS).enumerate() {
                let is = |it| branch.absences.contains(&it);
                let flow = if is(Absence::Blind) { f32::NAN } else { self.valve(at) };
                for (name, it) in
                    [("FT", flow), ("PT", 50.0), ("OFF", is(Absence::Tracking).into())]
                {
                    self.rig.force(&format!("{unit}-{name}"), it);
                }
            }
            self.rig.run(0.1);
        }
    }

    fn present(&self) -> Vec<usize> {
        (0..self.branches.len()).filter(|&at| self.branches[at].absences.is_empty()).collect()
    }

    fn valve(&self, at: usize) -> f32 {
        self.rig.output(&format!("{}-V", UNITS[at]))
    }
}

/// A flow loop, perhaps with a loop above it and a contented override, under this `outer` loop or else the master.
fn loops(dice: &mut Rng, outer: Option<&str>) -> String {
    let tracked = [0, 100][dice.usize(..2)];
    let mut all = vec![format!(
        "name = 'F', pv = 'FT', actuator = 'V', setpoint = 0, gain = 0.1, integral_s = 0.1, track = {{ when = ['OFF > 0.5'], output = {tracked} }}"
    )];
    let has_override = dice.u8(..3) == 0;
    all[0] += if has_override { ", select_low = ['O']" } else { "" };
    let middle = "name = 'C', pv = 'FT', setpoint = 0, gain = 0.4, integral_s = 1";
    match dice.u8(..4) {
        0 => all.push(format!("{middle}, cascade = 'F'")),
        1 => {
            all[0] += ", master = 'C'";
            all.push(middle.into());
        }
        _ => {}
    }
    match outer {
        Some(it) => all.push(format!("{it}, cascade = '{}'", ["F", "C"][all.len() - 1])),
        None => *all.last_mut().unwrap() += ", master = 'H-M'",
    }
    all.extend(
        has_override
            .then(|| "name = 'O', pv = 'PT', setpoint = 90, gain = 2, integral_s = 1".into()),
    );
    Vec::from_iter(all.iter().map(|it| format!("{{ {it} }}"))).join(", ")
}

#[test]
fn a_valve_goes_only_where_it_was_asked_to_whatever_has_interrupted_its_loops() {
    for seed in seeds(40) {
        let mut story = Story::new(seed);
        for _ in 0..50 {
            story.act();
        }
    }
}
