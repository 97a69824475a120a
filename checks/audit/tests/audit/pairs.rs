//! G12, and the gaps and doses of a pair, from its device's log.

use std::ops::Range;

use baton_audit::*;

use crate::story::{Story, at, names};

const ACTUATORS: [&str; 3] = ["valve", "pump", "heater"];
const END: u64 = 20_000;

/// g1 and g2 are a pair, on a rack whose pump takes doses.
fn pair() -> Story {
    let mut story = Story::watched(END);
    for log in story.0.logs.values_mut() {
        let LogEvent::Start { actuators, .. } = &mut log.records[0].event else { panic!() };
        *actuators = names(&ACTUATORS);
    }
    let wiring = Wiring {
        line: "line".into(),
        device: "rack".into(),
        gateways: names(&["g1", "g2"]),
        actuators: names(&ACTUATORS),
        rests: [("pump".into(), vec![0.0])].into(),
    };
    story
        .0
        .push_device("rack", DeviceRecord { t: at(0), event: DeviceEvent::Start(wiring.into()) });
    story
}

impl Story {
    fn write_rack(&mut self, gateway: &str, ms: u64, first: usize, values: &[f32]) -> &mut Self {
        let (from, gateway, values) = ("10.0.0.1".into(), Some(gateway.into()), values.to_vec());
        let event = DeviceEvent::Write { from, gateway, first, values };
        self.0.push_device("rack", DeviceRecord { t: at(ms), event });
        self.0.devices.get_mut("rack").unwrap().records.sort_by_key(|record| record.t);
        self
    }

    /// Each command reaches the rack a millisecond after it was accepted.
    fn drive_rack(&mut self, gateway: &str, span: Range<u64>, pump: f32) -> &mut Self {
        for ms in span.clone().step_by(100) {
            self.write_rack(gateway, ms + 1, 0, &[50.0, pump, 20.0]);
        }
        self.drive_at(gateway, "a", 1, span)
    }

    fn dose(&mut self, gateway: &str, id: &str, ms: u64) -> &mut Self {
        let (holder, id, actuator) = ("a".into(), id.into(), "pump".into());
        let event =
            LogEvent::Action { epoch: 1, holder, id, actuator, value: 80.0, duration_ms: 2000 };
        self.log(gateway, ms, event)
    }
}

#[test]
fn a_switch_keeps_g12_and_its_gap_is_measured_at_the_device_though_the_writer_is_down() {
    let mut story = pair();
    story.drive_rack("g1", 0..5000, 0.0).drive_rack("g2", 5080..END, 0.0);
    story.fault(4950..END, FaultKind::Down("g1".into())).keeps(Promise::G12);
    assert_eq!(story.0.output_gap(at(4950), at(4950)).unwrap().length().as_millis(), 180);
}

#[test]
fn one_writer_alone_does_not_exercise_g12_and_its_idle_partner_owes_no_cycles() {
    pair().drive_rack("g1", 0..END, 0.0).has(Promise::G12, Status::NotExercised);
}

#[test]
fn a_frozen_writers_last_command_landing_after_its_partners_first_breaks_g12() {
    let mut story = pair();
    story.drive_rack("g1", 0..5000, 0.0).drive_rack("g2", 5080..END, 0.0);
    story.write_rack("g1", 8000, 0, &[50.0, 0.0, 20.0]);
    story.fault(4950..8000, FaultKind::Stalled("g1".into())).breaks(&[Promise::G12]);
}

#[test]
fn even_a_heartbeat_from_the_idle_partner_breaks_g12() {
    pair().drive_rack("g1", 0..END, 0.0).write_rack("g2", 7050, 3, &[]).breaks(&[Promise::G12]);
}

#[test]
fn two_partners_that_are_both_commanded_break_g12() {
    pair().drive_rack("g1", 0..END, 0.0).drive_rack("g2", 5050..5250, 0.0).breaks(&[Promise::G12]);
}

#[test]
fn commands_that_are_accepted_and_never_reach_the_device_break_g4() {
    let mut story = pair();
    story.drive_rack("g1", 0..5000, 0.0).drive_at("g1", "a", 1, 5000..9000);
    story.drive_rack("g1", 9000..END, 0.0).breaks(&[Promise::G4]);
}

#[test]
fn a_partner_that_does_not_step_in_breaks_g4_unless_it_is_cut_from_the_device() {
    let mut story = pair();
    story.drive_rack("g1", 0..5000, 0.0).fault(4950..END, FaultKind::Down("g1".into()));
    story.breaks(&[Promise::G4]);
    story.cut(1000..END + 1, &["g2"], &["rack"]).has(Promise::G4, Status::NotExercised);
}

fn switched_during_a_dose() -> Story {
    let mut story = pair();
    story.drive_rack("g1", 0..5000, 0.0).dose("g1", "first", 5000).drive_rack(
        "g1",
        5000..5500,
        80.0,
    );
    story
}

#[test]
fn a_deposed_writer_may_end_its_own_dose_but_not_its_partners() {
    let mut story = switched_during_a_dose();
    story.drive_rack("g2", 5580..9080, 0.0).write_rack("g1", 5600, 1, &[0.0]);
    story.dose("g2", "second", 9080).drive_rack("g2", 9080..11_080, 80.0);
    story.drive_rack("g2", 11_080..END, 0.0).keeps(Promise::G12);
    story.write_rack("g1", 10_000, 1, &[0.0]).breaks(&[Promise::G8, Promise::G12]);
}

#[test]
fn a_partner_that_carries_a_dose_on_breaks_g8() {
    let mut story = switched_during_a_dose();
    story
        .drive_rack("g2", 5580..6080, 80.0)
        .drive_rack("g2", 6080..END, 0.0)
        .breaks(&[Promise::G8]);
}

#[test]
fn a_dose_that_is_reopened_after_a_switch_there_and_back_breaks_g8() {
    let mut story = switched_during_a_dose();
    story.drive_rack("g2", 5580..6000, 0.0).drive_rack("g1", 6100..6500, 80.0);
    story.drive_rack("g1", 6500..END, 0.0).breaks(&[Promise::G8]);
}
