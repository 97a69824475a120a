//! A pair of gateways, judged by the log of their rack.

use std::ops::Range;

use baton_audit::Promise::{G4, G8, Writers};
use baton_audit::*;

use crate::story::*;

/// The places of the rack's actuators.
const VALVE: usize = 0;
const DOSE: usize = 1;

impl Story {
    /// g2 is the partner of g1, and g1 has written until 4 s.
    fn paired(end: u64) -> Self {
        let mut story = Self::watched(end);
        story.0.partners.insert("g2".into(), "g1".into());
        let wiring = Wiring {
            gateways: names(&GATEWAYS),
            actuators: names(&["FV", "DP"]),
            rests: [("DP".into(), vec![0.0])].into(),
            ..Wiring::default()
        };
        for log in story.0.logs.values_mut() {
            let LogEvent::Start { actuators, .. } = &mut log.records[0].event else { panic!() };
            actuators.clone_from(&wiring.actuators);
        }
        story.at_rack(0, DeviceEvent::Start(Box::new(wiring))).write_cycles("g1", 100..4001);
        story
    }

    fn at_rack(&mut self, ms: u64, event: DeviceEvent) -> &mut Self {
        let records = &mut self.0.devices.entry("rack".into()).or_default().records;
        records.push(DeviceRecord { t: at(ms), event });
        records.sort_by_key(|record| record.t);
        self
    }

    fn lands(&mut self, sender: &str, ms: u64, first: usize, values: &[f32]) -> &mut Self {
        let (from, gateway, values) = (sender.into(), None, values.into());
        self.at_rack(ms, DeviceEvent::Write { from, gateway, first, values, reads: 0 })
    }

    /// Each cycle moves the valve to another place.
    fn accept_cycle(&mut self, gateway: &str, cycle: u64) -> f32 {
        let (holder, valve) = ("a".into(), (cycle / 100 % 100) as f32);
        let values = vec![valve, 0.0];
        self.log(
            gateway,
            cycle,
            LogEvent::Cycle { epoch: 1, holder, cycle, input_age_ms: 1.0, values },
        );
        valve
    }

    fn write_cycles(&mut self, gateway: &str, span: Range<u64>) -> &mut Self {
        for ms in span.step_by(100) {
            let valve = self.accept_cycle(gateway, ms);
            self.lands(gateway, ms + 1, VALVE, &[valve]);
        }
        self
    }

    /// g1 accepts a dose of 600 ms at 1 s, opens it, and calls it done.
    fn dose(&mut self) -> &mut Self {
        let (holder, id, actuator) = ("a".into(), Name::from("d1"), "DP".into());
        let (value, duration_ms) = (80.0, 600);
        self.log(
            "g1",
            1010,
            LogEvent::Action { epoch: 1, holder, id: id.clone(), actuator, value, duration_ms },
        );
        self.lands("g1", 1011, DOSE, &[80.0]).log("g1", 1620, LogEvent::ActionDone { id })
    }

    fn longest_gap_ms(&self) -> u128 {
        self.0.judge().lines[0].longest_gap.as_ref().unwrap().length().as_millis()
    }
}

#[test]
fn a_pairs_gap_runs_from_one_writers_last_write_to_the_others_first() {
    let mut story = Story::paired(8000);
    story.fault(4050..8000, FaultKind::Down("g1".into())).write_cycles("g2", 4170..8000);
    for promise in [Writers, G4] {
        story.keeps(promise);
    }
    assert_eq!(story.0.judge().lines[0].faults[0].gap.as_ref().unwrap().length().as_millis(), 170);
}

#[test]
fn a_cycle_of_which_only_the_heartbeat_reached_the_rack_ends_no_gap() {
    let mut story = Story::paired(5000);
    story.accept_cycle("g1", 4100);
    story.lands("g1", 4101, 2, &[]).write_cycles("g1", 4200..5000);
    assert_eq!(story.longest_gap_ms(), 200);
}

#[test]
fn a_spare_that_does_not_take_over_breaks_g4_unless_it_is_cut_from_the_rack() {
    let stalled = || {
        let mut story = Story::paired(8000);
        story
            .fault(4050..8000, FaultKind::Stalled("g1".into()))
            .at_rack(7001, DeviceEvent::Watchdog);
        story
    };
    stalled().breaks(&[G4]);
    let report = stalled().cut(3000..8000, &["g2"], &["rack"]).0.judge();
    assert_eq!((report.is_clean(), report.lines[0].watchdog_trips), (true, 1));
}

#[test]
fn a_write_or_a_heartbeat_that_lands_after_the_partners_breaks_the_turns() {
    for (sender, values) in [("g1", &[40.0][..]), ("g1", &[]), ("10.0.0.9", &[1.0])] {
        let mut story = Story::paired(5000);
        story.write_cycles("g2", 4170..5000).lands(sender, 4200, VALVE, values).breaks(&[Writers]);
    }
}

#[test]
fn two_gateways_that_are_both_commanded_break_the_turns() {
    let mut story = Story::paired(5000);
    story.write_cycles("g1", 4100..5000).write_cycles("g2", 4150..5000).breaks(&[Writers]);
}

#[test]
fn only_the_gateway_that_opened_a_dose_may_close_it_out_of_its_turn() {
    let mut story = Story::paired(5000);
    story.dose().lands("g1", 1611, DOSE, &[0.0]).write_cycles("g2", 4170..5000);
    story.lands("g1", 4200, DOSE, &[0.0]).keeps(Writers);
    story.lands("g2", 2050, DOSE, &[0.0]).breaks(&[Writers]);
}

#[test]
fn a_dose_that_is_done_must_have_run_its_time_at_the_rack() {
    Story::paired(4000).dose().lands("g1", 1700, DOSE, &[0.0]).keeps(G8);
    for closed_at in [1200, 3410] {
        Story::paired(4000).dose().lands("g1", closed_at, DOSE, &[0.0]).breaks(&[G8]);
    }
    Story::paired(4000).dose().breaks(&[G8]);
    let mut tripped = Story::paired(4000);
    tripped
        .dose()
        .at_rack(1150, DeviceEvent::Watchdog)
        .lands("g1", 1611, DOSE, &[0.0])
        .breaks(&[G8]);
}

#[test]
fn a_dose_opens_once_and_its_partner_does_not_run_it() {
    for (sender, ms) in [("g1", 1650), ("g2", 4200)] {
        let mut story = Story::paired(5000);
        story.dose().lands("g1", 1611, DOSE, &[0.0]).write_cycles("g2", 4170..5000);
        story.lands(sender, ms, DOSE, &[80.0]).breaks(&[G8]);
    }
}

#[test]
fn a_paired_lines_return_to_its_home_is_no_needless_takeover() {
    let mut story = Story::paired(30_000);
    story.fault(4050..7000, FaultKind::Down("a".into())).drive_at("g1", "b", 2, 4120..15_000);
    story.drive_at("g1", "a", 3, 15_020..20_000).drive_at("g1", "b", 4, 20_020..30_000);
    assert_eq!(story.0.judge().lines[0].needless_takeovers, [at(20_020)]);
}
