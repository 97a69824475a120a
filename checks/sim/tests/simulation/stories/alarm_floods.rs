//! No number of alarms or trips makes a command too large to arrive.

use super::*;

const ALARM: &str = "alarms = [{ name = 'XA', when = 'T1-TE > 90', text = 'Upset' }]";
const MOTOR: &str = "actuators = [{ name = 'M', safe = 'hold', rest = 100 }]
    motors = [{ actuator = 'M', command = 'run', interlocks = ['T1-TE > 90'] }]";

/// So many units behind G1 watch one sensor, which takes this reading while 10% of datagrams are
/// lost. No gap may last 2 s, and in the end the last unit's point must have this value.
fn flood(units: usize, tables: &str, reading: f32, (point, value): (&str, f64)) {
    let text =
        format!("[[unit]]\nname = 'U{{0001..{units:04}}}'\ngateways = ['g1']\n{tables}\n[[copy]]");
    let amendments = &*vec![("[[copy]]", &*text.leak())].leak();
    let gaps = over_seeds(6, |seed| {
        let mut story = Story::seeded(Setup { amendments, ..Setup::default() }, seed);
        story.world.set_sensor("T1-TE", 50.0);
        story.wait(5_000);
        story.forget();
        let lossy = story.inject(Fault::Network(Conditions::LOSSY));
        story.wait(2_000);
        story.world.set_sensor("T1-TE", reading);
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
fn so_does_an_interlock_that_trips_hundreds_of_motors() {
    for motors in [100, 200, 400, 700] {
        flood(motors, MOTOR, 95.0, ("M.TRIP", 10.0));
    }
}
