//! Judges what a batch keeps going between its steps, and what a hold's phase does with that. Each must be as was
//! asked, and not only off while it has no owner.

use std::collections::{BTreeMap, BTreeSet};

use baton_control::MotorState;

use super::plant::{SERVICES, Wish};
use super::*;

/// For so many cycles after it begins to run, a batch or a phase may still be giving its orders.
const SETTLING: u32 = 4;

#[derive(Default)]
pub struct Services {
    batch: f64,
    /// Those that a fault or a person has taken from the batch, so that they may be off.
    upset: BTreeSet<&'static str>,
    /// The same for the hold's phase, since the batch began.
    ever_upset: BTreeSet<&'static str>,
    /// The motors that a person has stopped, which only a step may start again.
    pub stopped: BTreeSet<&'static str>,
    pub is_stop_fresh: bool,
    /// The jacket's setpoint, if a person has given one since the last step did.
    pub setpoint: Option<f64>,
    /// Whether the jacket has been forced in this batch. A loop in manual stays where that leaves it.
    was_forced: bool,
    /// Which of the two steps that set them are complete.
    complete: [bool; 2],
    /// For how many cycles the batch has run, and the hold's phase has.
    running: u32,
    keeping: u32,
    scans: f64,
    /// How often each has been judged.
    pub judged: [u64; 2],
}

impl Services {
    pub fn note_upset(&mut self, actuator: &'static str) {
        self.upset.insert(actuator);
        self.ever_upset.insert(actuator);
    }
}

impl Story {
    pub(super) fn judge_services(&mut self) {
        self.note_settings();
        self.services.is_stop_fresh = false;
        for motor in [STIRRER, "K-FAN", PUMP] {
            let state = MotorState::of(self.rig.get(&format!("{motor}.STATE")));
            if state == Some(MotorState::Tripped) || self.is_silent {
                self.services.note_upset(motor);
            }
        }
        for actuator in AT_THE_RACK {
            if self.is_forced(actuator) {
                self.services.note_upset(actuator);
            }
        }
        self.services.was_forced |= self.is_forced(JACKET);
        // A resume moves nothing until it is saved.
        let is_saved = !self.rig.loses_saves || self.services.running > SETTLING;
        let is_running = state(&self.rig) == Running && is_saved && !self.is_silent;
        let (scans, services) = (self.shown("K-KEEP.Scans"), &mut self.services);
        services.running = if is_running { services.running + 1 } else { 0 };
        services.keeping = if scans > services.scans { services.keeping + 1 } else { 0 };
        services.scans = scans;
        if services.running > SETTLING {
            self.judge_the_batchs();
        }
        if self.services.keeping > SETTLING && !self.is_silent && self.state_of("K-KEEP") == Running
        {
            self.judge_the_holds();
        }
    }

    fn note_settings(&mut self) {
        let number = self.rig.get("K-BATCH.NUMBER");
        if number != self.services.batch {
            self.services =
                Services { batch: number, judged: self.services.judged, ..Services::default() };
        }
        for number in 0..2 {
            let is_complete = BatchState::of(self.shown(&self.plant.setter(number))) == Complete;
            let services = &mut self.services;
            if is_complete == std::mem::replace(&mut services.complete[number], is_complete) {
                continue;
            }
            services.running = 0;
            // After a rollback it is only recalled.
            if !is_complete || state(&self.rig) != Running {
                continue;
            }
            for &(actuator, wish) in &self.plant.settings[number] {
                // A stop in the same cycle outranks the step's order.
                let is_just_stopped =
                    self.services.stopped.remove(actuator) && self.services.is_stop_fresh;
                if !self.is_silent && !is_just_stopped {
                    self.services.upset.remove(actuator);
                }
                if matches!(wish, Wish::Controls(_)) {
                    self.services.setpoint = None;
                }
            }
        }
    }

    /// While the batch runs, each is as its complete steps last asked, whatever has happened in its holds.
    fn judge_the_batchs(&mut self) {
        let mut wishes = BTreeMap::from(SERVICES.map(|actuator| (actuator, Wish::At(0.0))));
        for (settings, is_complete) in self.plant.settings.iter().zip(self.services.complete) {
            if is_complete {
                wishes.extend(settings.iter().copied());
            }
        }
        for (actuator, wish) in wishes {
            let wish = match wish {
                _ if self.services.stopped.contains(actuator) => Wish::At(0.0),
                Wish::Controls(asked) => Wish::Controls(self.services.setpoint.unwrap_or(asked)),
                wish => wish,
            };
            let may_be_off = self.services.upset.contains(actuator);
            let is_right = self.is_as_wished(actuator, wish, may_be_off);
            self.check(is_right, || format!("under the batch {actuator} is not {wish:?}"));
        }
        self.services.judged[0] += 1;
    }

    /// While the hold's phase works, each is as that asks, whatever the paused steps do.
    fn judge_the_holds(&mut self) {
        for &(actuator, wish) in &self.plant.in_a_hold {
            let may_be_off = self.services.ever_upset.contains(actuator);
            let is_right = match (actuator, wish) {
                // Their readings have a say.
                ("K-FV" | "K-CV" | "K-XV" | "K-YV", _) => true,
                (_, Wish::Controls(_)) if self.services.setpoint.is_some() => true,
                _ => self.is_as_wished(actuator, wish, may_be_off),
            };
            self.check(is_right, || format!("in the hold {actuator} is not {wish:?}"));
        }
        self.services.judged[1] += 1;
    }

    fn is_as_wished(&self, actuator: &str, wish: Wish, may_be_off: bool) -> bool {
        let output = self.rig.output(actuator);
        match wish {
            _ if self.is_forced(actuator) || self.is_revised || !self.is_owned(actuator) => true,
            Wish::At(_) if actuator == JACKET && self.services.was_forced => true,
            Wish::At(percent) => output == percent || may_be_off && output == 0.0,
            // The loop's points show only what is saved.
            Wish::Controls(_) if self.rig.loses_saves => true,
            Wish::Controls(setpoint) => {
                let is_in_auto = self.rig.get("K-TIC.MODE") == Mode::Auto.value();
                (is_in_auto || may_be_off && output == 0.0) && self.rig.get("K-TIC.SP") == setpoint
            }
        }
    }
}
