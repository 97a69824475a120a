//! A condition on another block's point does not trust what a dead device was last told.

use crate::rig::Rig;

fn watching(condition: &str) -> Rig {
    Rig::unit(&format!(
        "actuators = [{{ name = 'FEED', safe = 0, rest = 100 }}, {{ name = 'MIXER', safe = 0, rest = 100 }},
                      {{ name = 'V', safe = 0, rest = 60 }}, {{ name = 'DP', safe = 0, actions = true, interlocks = ['{condition}'] }}]
         loops = [{{ name = 'OUTER', pv = 'S2', cascade = 'C', setpoint = 50, gain = 1 }},
                  {{ name = 'C', pv = 'S1', actuator = 'V', setpoint = 50, gain = 1, derivative_s = 1 }}]
         motors = [{{ actuator = 'FEED', command = 'run', interlocks = ['{condition}'] }}, {{ actuator = 'MIXER', command = 'run' }}]"
    ))
}

#[test]
fn an_interlock_on_a_block_whose_device_is_lost_trips_after_two_seconds() {
    for (condition, dies) in
        [("MIXER.STATE != 1", "T-MIXER"), ("C.OUT < 10", "T-V"), ("OUTER.OUT < 10", "T-V")]
    {
        let mut rig = watching(condition);
        rig.lose(dies, true);
        rig.run(1.5);
        assert_eq!((rig.output("T-FEED"), &rig.last[0].interlocked[..]), (100.0, &[3][..]));
        rig.run(1.0);
        assert_eq!((rig.output("T-FEED"), rig.get("T-FEED.TRIP")), (0.0, 50.0), "{condition}");
    }
}

#[test]
fn an_interlock_on_the_output_of_a_loop_that_has_faulted_trips() {
    let mut rig = watching("C.OUT < 10");
    rig.force("T-S1", 3e38);
    rig.run(2.5);
    assert_eq!(rig.get("T-FEED.TRIP"), 50.0);
}

#[test]
fn other_gateways_are_not_told_what_a_block_on_a_lost_device_does() {
    let mut rig = watching("S3 > 80");
    for is_lost in [true, false] {
        for actuator in ["T-MIXER", "T-V"] {
            rig.lose(actuator, is_lost);
        }
        rig.run(0.1);
        let told = |name| rig.sections[0].read(&rig.last[0].state, rig.id(name)).is_some();
        assert_eq!(["T-MIXER.STATE", "T-C.OUT"].map(told), [!is_lost; 2]);
    }
}
