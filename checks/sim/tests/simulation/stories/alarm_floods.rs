//! A flood of alarms, trips or orders makes no command too large to arrive.

use fastrand::Rng;

use super::*;

const ALARM: &str = "alarms = [{ name = 'XA', when = 'T1-TE > 90', text = 'Upset' }]";
const MOTOR: &str = "actuators = [{ name = 'M', safe = 'hold', rest = 100 }]
    motors = [{ actuator = 'M', command = 'run', interlocks = ['T1-TE > 90'] }]";
const INTERLOCKING_ALARM: &str = "actuators = [{ name = 'M', safe = 'hold', rest = 100 }]
    alarms = [{ name = 'XA', when = 'T1-TE > 90', text = 'Upset' }]
    motors = [{ actuator = 'M', command = 'run', interlocks = ['XA.ACTIVE = 1'] }]";

/// A line with so many more units behind G1.
fn cold_with_units(units: usize, tables: &str, seed: u64) -> Story {
    let text =
        format!("[[unit]]\nname = 'U{{0001..{units:04}}}'\ngateways = ['g1']\n{tables}\n[[copy]]");
    let amendments = &*vec![("[[copy]]", &*text.leak())].leak();
    Story::seeded(Setup { amendments, ..Setup::default() }, seed)
}

/// The same, once it is driven.
fn with_units(units: usize, tables: &str, seed: u64) -> Story {
    let mut story = cold_with_units(units, tables, seed);
    story.world.set_sensor("T1-TE", 50.0);
    story.wait(5_000);
    story.forget();
    story
}

/// So many units watch one sensor, which takes this reading.
fn flood(units: usize, tables: &str, reading: f32, outcome: (&str, f64)) {
    surge(units, tables, |story| story.world.set_sensor("T1-TE", reading), outcome);
}

/// Something befalls so many units while 10% of datagrams are lost. No gap may last 2 s,
/// and in the end the last unit's point must have this value.
fn surge(
    units: usize,
    tables: &str,
    upset: impl Fn(&mut Story) + Sync,
    (point, value): (&str, f64),
) {
    let gaps = over_seeds(6, |seed| {
        let mut story = with_units(units, tables, seed);
        let lossy = story.inject(Fault::Network(Conditions::LOSSY));
        story.wait(2_000);
        upset(&mut story);
        story.wait(15_000);
        let gap = story.gap();
        story.heal(lossy);
        story.wait(5_000);
        assert_eq!(story.value_at(A, &format!("U{units:04}-{point}")), Some(value));
        gap
    });
    assert!(gaps.iter().all(|&gap| gap < ms(2_000)), "{units} units: {gaps:?}");
}

#[test]
fn a_flood_of_alarms_on_a_lossy_network_stops_output_for_under_two_seconds() {
    for (alarms, reading) in [(600, 95.0), (900, 95.0), (2_000, 95.0), (2_000, f32::NAN)] {
        flood(alarms, ALARM, reading, ("XA.ACTIVE", 1.0));
    }
}

#[test]
fn an_interlock_that_trips_hundreds_of_motors_stops_output_for_under_two_seconds() {
    for motors in [100, 200, 400, 700] {
        flood(motors, MOTOR, 95.0, ("M.TRIP", 10.0));
    }
}

#[test]
fn hundreds_of_alarms_that_each_trip_a_motor_stop_output_for_under_two_seconds() {
    for units in [80, 400] {
        flood(units, INTERLOCKING_ALARM, 95.0, ("M.TRIP", 10.0));
    }
}

#[test]
fn one_write_that_gives_hundreds_of_orders_stops_output_for_under_two_seconds() {
    const STANDING_ALARM: &str = "alarms = [{ name = 'XA', when = 'T1-TE < 90', text = 'Low' }]";
    let orders = [
        (1_000, STANDING_ALARM, ("XA.ACKED", 1.0)),
        (1_000, STANDING_ALARM, ("XA.SHELVE", 2.0)),
        (400, MOTOR, ("M.CMD", 0.0)),
        (400, MOTOR, ("M.TRIP", 1.0)),
    ];
    for (units, tables, (point, value)) in orders {
        let names: Vec<_> = (1..=units).map(|unit| format!("U{unit:04}-{point}")).collect();
        let batch: Vec<_> = names.iter().map(|name| (name.as_str(), value)).collect();
        surge(units, tables, |story| _ = story.order(A, &batch), (point, value));
    }
}

/// The same as a [`flood`], with no loss, but with a round trip of over a cycle.
fn flood_on_a_slow_network(units: usize, tables: &str) {
    let mut story = with_units(units, tables, 0);
    story.inject(Fault::Delay(Links { from: vec![G1], to: vec![A, B, C], only: None }, ms(120)));
    story.wait(2_000);
    story.world.set_sensor("T1-TE", 95.0);
    story.wait(8_000);
    assert!(story.gap() < ms(2_000), "output stopped for {:?}", story.gap());
    assert_eq!(story.value_at(A, &format!("U{units:04}-M.TRIP")), Some(10.0));
}

#[test]
fn trips_that_follow_a_surge_of_alarms_before_it_is_confirmed_make_no_command_too_large() {
    flood_on_a_slow_network(1_000, INTERLOCKING_ALARM);
}

#[test]
fn thousands_of_trips_on_a_slow_network_stop_output_for_under_two_seconds() {
    flood_on_a_slow_network(3_900, MOTOR);
}

/// Nothing in the readings repeats, so this is the surge that shrinks least on its way.
#[test]
fn as_many_alarms_as_a_file_may_have_trip_their_motors_in_time_each_on_a_noisy_sensor() {
    const UNITS: usize = baton_model::Line::MOST_WATCHED_ALARMS;
    const TABLES: &str = "actuators = [{ name = 'M', safe = 'hold', rest = 100 }]
        sensors = [{ name = 'TE', span = [0, 100] }]
        alarms = [{ name = 'XA', when = 'TE > 90', on_delay_s = 0, text = 'Upset' }]
        motors = [{ actuator = 'M', command = 'run', interlocks = ['XA.ACTIVE = 1'] }]";
    over_seeds(4, |seed| {
        let (mut story, mut noise) = (cold_with_units(UNITS, TABLES, seed), Rng::with_seed(seed));
        let mut read_for = |story: &mut Story, cycles, about: f32| {
            for _ in 0..cycles {
                for unit in 1..=UNITS {
                    story.world.set_sensor(&format!("U{unit:04}-TE"), about + 4.0 * noise.f32());
                }
                story.wait(100);
            }
        };
        let running =
            |story: &mut Story| story.outputs(G1).iter().filter(|&&it| it == 100.0).count();
        read_for(&mut story, 30, 50.0);
        let networks = [Conditions::LOSSY, Conditions::congested(230_000.0)];
        story.inject(Fault::Network(networks[seed as usize % 2]));
        read_for(&mut story, 10, 50.0);
        assert_eq!(running(&mut story), UNITS);
        read_for(&mut story, 20, 95.0);
        assert_eq!(running(&mut story), 0, "seed {seed}");
    });
}

/// A line that is driven, with 12,800 more inputs behind G1. As one message, one scan in 100 would arrive at 10% loss.
fn with_many_inputs(seed: u64) -> Story {
    with_units(400, &many_inputs(), seed)
}

/// The tables of a unit with 32 of them.
fn many_inputs() -> String {
    let interlocks: Vec<_> = (1..=32).map(|nth| format!("'TE{nth:02} > 99'")).collect();
    format!(
        "sensors = [{{ name = 'TE{{01..32}}', span = [0, 100] }}]
        actuators = [{{ name = 'M', safe = 0 }}]
        motors = [{{ actuator = 'M', interlocks = [{}] }}]",
        interlocks.join(", ")
    )
}

#[test]
fn a_gateway_with_nearly_as_many_inputs_as_a_file_may_have_is_driven_on_a_lossy_network() {
    let mut story = with_many_inputs(0);
    story.wait(500);
    assert!(story.gap() < ms(200));
    story.inject(Fault::Network(Conditions::LOSSY));
    story.wait(15_000);
    assert!(story.gap() < ms(2_000), "output stopped for {:?}", story.gap());
}

#[test]
fn a_large_gateway_is_driven_through_a_lossy_takeover_and_sends_no_spares_once_the_loss_is_over() {
    over_seeds(3, |seed| {
        let mut story = with_many_inputs(seed);
        let bytes_in_a_second = |story: &mut Story| {
            story.world.take_traffic(Plane::Lease);
            story.wait(1_000);
            story.world.take_traffic(Plane::Lease).bytes
        };
        let before = bytes_in_a_second(&mut story);
        let holder = story.holder().unwrap();
        let lossy = story.inject(Fault::Network(Conditions::LOSSY));
        story.kill(&[holder]);
        story.wait(3_000);
        story.heal(lossy);
        story.wait(4_000);
        assert!(story.gap() < ms(2_000), "output stopped for {:?}", story.gap());
        assert!(bytes_in_a_second(&mut story) < before * 9 / 8);
    });
}

#[test]
fn while_it_is_starting_there_its_sensor_still_trips_a_motor_behind_another_gateway() {
    const REMOTE: &str = "[[unit]]\nname = 'R'\ngateways = ['g2']
        actuators = [{ name = 'M', safe = 0 }]
        motors = [{ actuator = 'M', interlocks = ['T1-TE > 90'] }]";
    let delays = over_seeds(4, |seed| {
        let mut story = with_units(400, &format!("{}\n{REMOTE}", many_inputs()), seed);
        let runs = |story: &mut Story| story.value_at(A, "R-M.STATE") == Some(1.0);
        story.order(A, &[("R-M.CMD", 1.0)]);
        story.within(1_000, runs);
        story.inject(Fault::Network(Conditions::LOSSY));
        story.restart(&[G1]);
        story.wait(300);
        story.world.set_sensor("T1-TE", 95.0);
        story.within(5_000, |story| story.outputs(G2).last() == Some(&0.0))
    });
    assert!(delays.iter().all(|delay| (ms(1)..ms(1_000)).contains(delay)), "{delays:?}");
}
