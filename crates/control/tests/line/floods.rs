//! In a flood alarms take turns, so that a patch stays small. None is lost, and no interlock waits.

use std::time::Duration;

use baton_control::AlarmState::{self, Normal, Returned, Shelved, Unacknowledged};
use baton_model::GatewayId;
use rustix::time::{ClockId, clock_gettime};

use crate::rig::Rig;

const ALARMS: usize = 2_000;
/// Three datagrams.
const LARGEST_PATCH: usize = 3_500;

/// So many alarms on `S1`, and after them one that trips a motor.
fn with_alarms(delays: &str) -> Rig {
    Rig::unit(&format!(
        "actuators = [{{ name = 'M', safe = 0, rest = 100 }}]
         motors = [{{ actuator = 'M', command = 'run', interlocks = ['Z-LAST.ACTIVE = 1'] }}]
         [[unit]]\nname = 'U{{0001..{ALARMS}}}'\ngateways = ['g1']
         alarms = [{{ name = 'XA', when = 'T-S1 > 90', text = 'Upset'{delays} }}]
         [[unit]]\nname = 'Z'\ngateways = ['g1']
         alarms = [{{ name = 'LAST', when = 'T-S2 > 90', on_delay_s = 0, text = 'Trip' }}]"
    ))
}

fn read_for(rig: &mut Rig, reading: f32, cycles: usize) {
    rig.force("T-S1", reading);
    for _ in 0..cycles {
        rig.run(0.1);
        assert!(rig.patch_bytes[0] < LARGEST_PATCH, "{} bytes", rig.patch_bytes[0]);
    }
}

fn count(rig: &Rig, state: AlarmState) -> usize {
    let panel = rig.panel();
    rig.line.alarms[..ALARMS].iter().filter(|alarm| panel.state(alarm) == state).count()
}

#[test]
fn a_patch_stays_small_while_alarms_rise_and_clear_or_their_sensor_fails() {
    for reading in [95.0, f32::NAN] {
        let mut rig = with_alarms("");
        read_for(&mut rig, reading, 120);
        assert_eq!(count(&rig, Unacknowledged), ALARMS);
        read_for(&mut rig, 50.0, 120);
        assert_eq!(count(&rig, Returned), ALARMS);
    }
}

#[test]
fn an_alarm_that_comes_and_goes_before_its_turn_is_raised_if_it_outlasted_its_delay() {
    let excursions = [("", 11, Returned), ("", 9, Normal), (", on_delay_s = 0", 1, Returned)];
    for (delays, cycles, state) in excursions {
        let mut rig = with_alarms(delays);
        read_for(&mut rig, 95.0, cycles);
        read_for(&mut rig, 50.0, 200);
        assert_eq!(count(&rig, state), ALARMS, "{cycles} cycles");
    }
}

#[test]
fn alarms_that_chatter_keep_no_other_waiting_for_ever() {
    let mut rig = with_alarms(", on_delay_s = 0, off_delay_s = 0");
    for _ in 0..50 {
        for reading in [95.0, 50.0] {
            read_for(&mut rig, reading, 1);
        }
    }
    assert_eq!(count(&rig, Normal), 0);
}

#[test]
fn an_interlock_on_an_alarm_does_not_wait_for_the_flood() {
    let mut rig = with_alarms(", on_delay_s = 0");
    rig.force("T-S2", 95.0);
    read_for(&mut rig, 95.0, 2);
    assert_eq!(rig.output("T-M"), 0.0);
}

#[test]
fn an_order_to_shelve_does_not_wait_for_the_flood() {
    let mut rig = with_alarms(", on_delay_s = 0");
    read_for(&mut rig, 95.0, 1);
    rig.set("U2000-XA.SHELVE", 1.0);
    read_for(&mut rig, 95.0, 1);
    assert!(rig.get("U2000-XA.SHELVED") > 0.0 && count(&rig, Shelved) == 1);
}

#[test]
fn no_interlock_waits_when_five_hundred_alarms_with_interlocks_rise_together() {
    let mut rig = Rig::unit(
        "[[unit]]\nname = 'U{001..500}'\ngateways = ['g1']
         actuators = [{ name = 'M', safe = 0, rest = 100 }]
         alarms = [{ name = 'XA', when = 'T-S1 > 90', on_delay_s = 0, text = 'Trip' }]
         motors = [{ actuator = 'M', command = 'run', interlocks = ['XA.ACTIVE = 1'] }]",
    );
    assert_eq!(rig.outputs(), [100.0; 500]);
    rig.force("T-S1", 95.0);
    rig.run(0.2);
    assert_eq!(rig.outputs(), [0.0; 500]);
}

#[test]
fn no_interlock_waits_when_as_many_alarms_rise_as_a_file_may_have() {
    let most = baton_model::Line::MOST_WATCHED_ALARMS;
    let mut rig = Rig::unit(&format!(
        "[[unit]]\nname = 'U{{0001..{most}}}'\ngateways = ['g1']
         actuators = [{{ name = 'M', safe = 0, rest = 100 }}]
         alarms = [{{ name = 'XA', when = 'T-S1 > 90', on_delay_s = 0, text = 'Trip' }}]
         motors = [{{ actuator = 'M', command = 'run', interlocks = ['XA.ACTIVE = 1'] }}]",
    ));
    assert_eq!(rig.outputs(), vec![100.0; most]);
    rig.force("T-S1", 95.0);
    rig.run(0.2);
    assert_eq!(rig.outputs(), vec![0.0; most]);
}

/// Only this thread's processor time is compared, so that neither the machine's speed nor its load counts.
#[test]
fn a_start_with_as_many_standing_alarms_as_a_file_may_have_costs_only_a_few_ordinary_steps() {
    let units = baton_model::Line::MOST_ALARMS / 2;
    let mut rig = Rig::unit(&format!(
        "[[unit]]\nname = 'U{{0001..{units}}}'\ngateways = ['g1']
         alarms = [{{ name = 'XA', when = 'T-S1 > 90', text = 'Upset' }},
                   {{ name = 'XB', when = 'T-S1 > 90', text = 'Upset' }}]"
    ));
    // No alarm waits for its turn at a start.
    rig.force("T-S1", 95.0);
    rig.restart();
    rig.run(0.1);
    assert!(rig.line.alarms.iter().all(|alarm| rig.value(alarm.active) == 1.0));

    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    // The mean of many, since some machines count in coarse ticks.
    let cost = |rig: &mut Rig, tries: u32| {
        let (step, state) = (rig.step(GatewayId(0)), rig.state(0).clone());
        let began = used();
        for _ in 0..tries {
            rig.sections[0].step(&state, &step);
        }
        (used() - began) / tries
    };
    let ordinary = cost(&mut rig, 100);
    rig.restart();
    let first = cost(&mut rig, 5);
    // It takes about 10 times as long, and 3,000 if each alarm searches through every setting.
    assert!(first < ordinary * 400, "a first step took {first:?}, and another {ordinary:?}");
}
