//! No number of alarms makes a command too large to arrive.

use super::*;

/// A line with so many alarms behind G1, all on one sensor, which reads 50.
fn with_alarms(alarms: usize, seed: u64) -> Story {
    let units = format!(
        "[[unit]]\nname = 'U{{0001..{alarms:04}}}'\ngateways = ['g1']\n\
         alarms = [{{ name = 'XA', when = 'T1-TE > 90', text = 'Upset' }}]\n[[copy]]"
    );
    let amendments = vec![("[[copy]]", &*units.leak())].leak();
    let mut story = Story::seeded(Setup { amendments, ..Setup::default() }, seed);
    story.world.set_sensor("T1-TE", 50.0);
    story.wait(5_000);
    story
}

#[test]
fn a_flood_of_alarms_on_a_lossy_network_stops_output_for_under_two_seconds() {
    for (alarms, reading) in [(600, 95.0), (900, 95.0), (2_000, 95.0), (2_000, f32::NAN)] {
        let gaps = over_seeds(6, |seed| {
            let mut story = with_alarms(alarms, seed);
            let lossy = story.inject(Fault::Network(Conditions::LOSSY));
            story.wait(2_000);
            story.forget();
            story.world.set_sensor("T1-TE", reading);
            story.wait(15_000);
            let gap = story.gap();
            story.heal(lossy);
            story.wait(5_000);
            assert_eq!(story.value_at(A, &format!("U{alarms:04}-XA.ACTIVE")), Some(1.0));
            gap
        });
        assert!(gaps.iter().all(|&gap| gap < ms(2_000)), "{alarms} alarms: {gaps:?}");
    }
}
