//! The example's library of phases, in a vessel of the test's own whose feed takes time to arrive.

use std::collections::VecDeque;

use baton_model::BatchState::*;
use fastrand::Rng;

use super::*;
use crate::rig::assert_near;

const EXAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/emulsion/line.toml");
const LIBRARY: &str = include_str!("../../../../../examples/emulsion/library.st");

const DOSE: &str = "program = 'DoseByWeight', bind = { Scale = 'KG', Valve = 'FEED' }";
const AMOUNT: &str = "Amount = 100, Expected = 350, Dribble = 20, Tolerance = 1, Preact = ";
const RAMP: &str = "program = 'RampAndSoak', bind = { Temperature = 'KG', Setpoint = 'TIC.SP' }";
const TRANSFER: &str = "program = 'Transfer', owns = ['FEED', 'INLET', 'PUMP'], \
    bind = { Source = 'SOURCE', Destination = 'KG', Outlet = 'FEED', Inlet = 'INLET', Pump = 'PUMP.CMD' }";
const ALL_OF_IT: &str = "Heel = 5, Dribble = 20, Expected = 10, Capacity = 500, Tolerance = 3";

fn try_line(phase: &str, with: &str) -> Result<Line, String> {
    let nodes = &UNIT[..UNIT.find("[[unit]]").unwrap()];
    let text = format!(
        "{nodes}[[unit]]
        name = 'K'
        gateways = ['g1']
        owns = ['STEAM']
        sensors = [{{ name = 'KG', span = [0, 1000], simulate = {{ start = 0 }} }}, {{ name = 'SOURCE', span = [0, 1000] }}]
        actuators = [{{ name = 'FEED', safe = 0 }}, {{ name = 'INLET', safe = 0 }}, {{ name = 'PUMP', safe = 0 }}, {{ name = 'STEAM', safe = 0 }}]
        motors = [{{ actuator = 'PUMP' }}]
        loops = [{{ name = 'TIC', pv = 'KG', actuator = 'STEAM', setpoint = 0, gain = 1 }}]
        phases = [{{ name = 'P', file = 'library.st', clock = [], {phase} }}]
        recipes = [{{ name = 'R', steps = [{{ name = 'P', with = {{ {with} }} }}] }}]"
    );
    try_parse(&text, &[("library.st", LIBRARY)])
}

/// A wide open feed gives it 10 kg a second.
struct Vessel {
    rig: Rig,
    kg: f32,
    source_kg: f32,
    /// What has left the valve in each of the last cycles.
    in_flight: VecDeque<f32>,
    /// The part of it that arrives, and what the scale has been zeroed by.
    arrives: f32,
    zero_kg: f32,
}

impl Vessel {
    fn starting(phase: &str, with: &str, kg: f32, lag: usize) -> Self {
        let (rig, in_flight) = (Rig::of(try_line(phase, with).unwrap()), vec![0.0; lag].into());
        let mut vessel = Self { rig, kg, source_kg: 200.0, in_flight, arrives: 1.0, zero_kg: 0.0 };
        vessel.run(2);
        vessel.rig.set("K-R.START", 1.0);
        vessel
    }

    fn run(&mut self, cycles: u32) {
        for _ in 0..cycles {
            let sent = self.rig.output("K-FEED") / 100.0;
            self.source_kg -= sent;
            self.in_flight.push_back(sent * self.arrives);
            self.kg += self.in_flight.pop_front().unwrap();
            self.rig.force("K-KG", self.kg - self.zero_kg);
            self.rig.force("K-SOURCE", self.source_kg);
            self.rig.run(0.1);
        }
    }

    fn answer(&mut self, words: &str, answer: f64) {
        let (line, asked) = record(&self.rig).pop().unwrap();
        assert!(matches!(&asked, Entry::Asked { text, .. } if text.contains(words)), "{asked:?}");
        self.rig.set_together(&[("K-BATCH.PROMPT", line as f64), ("K-BATCH.ANSWER", answer)], 0.0);
        self.run(5);
    }

    /// Whether it is held, and the record gives this output as the reason.
    fn is_held_as(&self, output: &str) -> bool {
        state(&self.rig) == Held && last_outputs(&self.rig)[output] == 1.0
    }
}

#[test]
fn a_dose_is_within_its_tolerance_and_on_record_through_holds_takeovers_and_blackouts() {
    for seed in crate::rig::seeds(60) {
        let mut dice = Rng::with_seed(seed);
        // One that is too large leaves the dose short, and that is topped up.
        let (lag, preact) = (dice.usize(..6), dice.choice([0.5, 1.0, 8.0]).unwrap());
        let mut vessel = Vessel::starting(DOSE, &format!("{AMOUNT}{preact}"), 300.0, lag);
        vessel.run(2);
        for _ in 0..12 {
            match dice.u8(..6) {
                0 => vessel.rig.set("K-BATCH.HOLD", 1.0),
                1 => vessel.rig.take_over(),
                2 => vessel.rig.restart(),
                _ => {}
            }
            vessel.run(dice.u32(3..15));
            resume(&mut vessel.rig);
            vessel.run(dice.u32(3..15));
        }
        vessel.run(400);
        assert_eq!(state(&vessel.rig), Complete, "seed {seed}");
        assert_near(f64::from(vessel.kg), 400.0, 1.0);
        assert_near(last_outputs(&vessel.rig)["Charged"], f64::from(vessel.kg) - 300.0, 0.01);
    }
}

#[test]
fn a_preact_allows_for_what_is_in_flight_and_without_one_the_excess_is_asked_about() {
    let on_or_off = "Amount = 100, Expected = 350, Dribble = 0, Tolerance = 1, Preact = ";
    let mut vessel = Vessel::starting(DOSE, &format!("{on_or_off}10"), 0.0, 10);
    vessel.run(200);
    assert_eq!((vessel.kg, state(&vessel.rig)), (100.0, Complete));

    for (answer, outcome) in [(0.0, Held), (1.0, Complete)] {
        let mut vessel = Vessel::starting(DOSE, &format!("{on_or_off}0"), 0.0, 10);
        vessel.run(200);
        vessel.answer("Too much", answer);
        assert_eq!((last_outputs(&vessel.rig)["Charged"], state(&vessel.rig)), (110.0, outcome));
    }
}

#[test]
fn a_dose_goes_onto_no_leftovers_and_takes_its_tare_once_they_are_gone() {
    let mut vessel = Vessel::starting(DOSE, &format!("{AMOUNT}0.5"), 400.0, 0);
    for _ in 0..2 {
        vessel.run(50);
        assert!(vessel.is_held_as("Occupied") && vessel.kg == 400.0);
        resume(&mut vessel.rig);
    }
    vessel.run(50);
    vessel.kg = 10.0;
    resume(&mut vessel.rig);
    vessel.run(8);
    vessel.rig.restart();
    vessel.run(20);
    resume(&mut vessel.rig);
    vessel.run(300);
    assert_eq!(state(&vessel.rig), Complete);
    assert_near(vessel.kg, 110.0, 1.0);
}

#[test]
fn a_dose_holds_if_nothing_arrives_or_its_scale_is_zeroed() {
    let mut vessel = Vessel::starting(DOSE, &format!("{AMOUNT}0.5"), 0.0, 0);
    vessel.arrives = 0.0;
    vessel.run(320);
    assert!(vessel.is_held_as("Stalled"));
    vessel.arrives = 1.0;
    resume(&mut vessel.rig);
    vessel.run(50);
    vessel.zero_kg = vessel.kg;
    vessel.run(200);
    assert!(vessel.is_held_as("Fell") && vessel.kg < 60.0);
}

#[test]
fn a_ramp_keeps_its_rate_begins_anew_after_a_hold_and_soaks_only_within_its_band() {
    let mut vessel = Vessel::starting(RAMP, "Target = 80, Rate = 60, Soak = 'T#10s'", 20.0, 0);
    vessel.run(300);
    assert_near(vessel.rig.get("K-TIC.SP"), 50.0, 0.7);
    vessel.rig.set("K-BATCH.HOLD", 1.0);
    vessel.kg = 40.0;
    vessel.run(100);
    resume(&mut vessel.rig);
    vessel.run(100);
    assert_near(vessel.rig.get("K-TIC.SP"), 50.0, 0.7);
    vessel.run(400);
    for (reading, cycles) in [(79.0, 60), (70.0, 100), (81.0, 39)] {
        vessel.kg = reading;
        vessel.run(cycles);
        assert_eq!((vessel.rig.get("K-TIC.SP"), state(&vessel.rig)), (80.0, Running));
    }
    vessel.run(3);
    assert_eq!((last_outputs(&vessel.rig)["Soaked"], state(&vessel.rig)), (10_000.0, Complete));
}

#[test]
fn a_transfer_fills_no_vessel_that_is_occupied_or_full() {
    let mut vessel = Vessel::starting(TRANSFER, ALL_OF_IT, 50.0, 3);
    vessel.run(50);
    assert!(vessel.is_held_as("Occupied") && vessel.source_kg == 200.0);
    vessel.kg = 2.0;
    resume(&mut vessel.rig);
    vessel.run(50);
    vessel.rig.restart();
    vessel.run(20);
    vessel.rig.set("K-PUMP.TRIP", 0.0);
    resume(&mut vessel.rig);
    vessel.run(50);
    assert_eq!(["K-PUMP", "K-INLET"].map(|it| vessel.rig.output(it)), [100.0; 2]);
    vessel.run(400);
    assert_eq!((state(&vessel.rig), vessel.rig.output("K-PUMP")), (Complete, 0.0));
    for output in ["Sent", "Received"] {
        assert_near(last_outputs(&vessel.rig)[output], 195.0, 0.2);
    }

    let mut vessel = Vessel::starting(TRANSFER, &ALL_OF_IT.replace("500", "100"), 0.0, 0);
    vessel.run(400);
    assert!(vessel.is_held_as("Full") && vessel.kg <= 101.0);
}

#[test]
fn a_transfer_holds_when_its_pump_trips_and_goes_on_once_that_is_reset() {
    let mut vessel = Vessel::starting(TRANSFER, ALL_OF_IT, 0.0, 0);
    vessel.run(30);
    vessel.rig.set("K-BATCH.HOLD", 1.0);
    vessel.run(10);
    resume(&mut vessel.rig);
    vessel.run(10);
    assert_eq!(state(&vessel.rig), Running);
    vessel.rig.set("K-PUMP.TRIP", 1.0);
    for _ in 0..2 {
        vessel.run(8);
        assert!(vessel.is_held_as("Stalled") && vessel.rig.output("K-INLET") == 0.0);
        resume(&mut vessel.rig);
    }
    vessel.run(8);
    vessel.rig.set("K-PUMP.TRIP", 0.0);
    vessel.run(2);
    resume(&mut vessel.rig);
    vessel.run(400);
    assert_eq!(state(&vessel.rig), Complete);
}

#[test]
fn a_transfer_holds_as_soon_as_its_scales_disagree_by_much_and_asks_about_a_little() {
    let mut vessel = Vessel::starting(TRANSFER, ALL_OF_IT, 0.0, 0);
    vessel.arrives = 0.0;
    vessel.run(400);
    assert!(vessel.is_held_as("Leaking") && vessel.source_kg > 170.0);

    let mut vessel = Vessel::starting(TRANSFER, ALL_OF_IT, 0.0, 0);
    vessel.arrives = 0.95;
    vessel.run(400);
    vessel.answer("Look for a leak", 1.0);
    assert_eq!(state(&vessel.rig), Complete);
}

#[test]
fn a_binding_that_names_nothing_is_refused() {
    for (from, to, words) in [
        ("Scale =", "Scales =", "has no external `Scales`; name one of: Scale, Valve"),
        ("'KG'", "'KGS'", "has no point or actuator `KGS`"),
        ("Valve =", "SCALE = 'SOURCE', Valve =", "bound twice"),
        ("DoseByWeight", "Dose", "there is no program `Dose`"),
    ] {
        let refusal =
            try_line(&DOSE.replace(from, to), &format!("{AMOUNT}1")).map(|_| ()).expect_err(to);
        assert!(refusal.contains(words), "{refusal}");
    }
}

#[test]
fn the_emulsion_line_is_at_rest_and_cooled_after_an_abort_at_any_moment() {
    let mut line = Line::load(EXAMPLE).unwrap();
    // The rig has no pairs.
    line.gateways.truncate(1);
    for seconds in (1..40).step_by(2) {
        let mut rig = Rig::of(line.clone());
        give(&mut rig, "R1-PVA.START", 1.0, seconds.into());
        assert_eq!(trains::state_of(&rig, "R1-BATCH"), Running, "after {seconds} s");
        give(&mut rig, "R1-BATCH.ABORT", 1.0, 0.2);
        for actuator in &line.actuators {
            assert_eq!(Some(rig.output(&actuator.name)), actuator.safe, "{}", actuator.name);
        }
    }
}
