//! The exothermic stirred-tank reactor of Henson and Seborg, "Nonlinear Process Control" (1997).
//!
//! With its jacket at 300 K it has three steady states, and the middle one is unstable: without
//! control, an error there doubles every 15 s.

const VOLUME_L: f64 = 100.0;
const FEED_L_PER_MIN: f64 = 100.0;
const DILUTION_PER_MIN: f64 = FEED_L_PER_MIN / VOLUME_L;
const FEED_MOL_PER_L: f64 = 1.0;
const FEED_KELVIN: f64 = 350.0;
const ACTIVATION_KELVIN: f64 = 8750.0;
const FREQUENCY_PER_MIN: f64 = 7.2e10;
const HEAT_CAPACITY_J_PER_L_K: f64 = 1000.0 * 0.239;
const HEATING_K_L_PER_MOL: f64 = 5e4 / HEAT_CAPACITY_J_PER_L_K;
const COOLING_PER_MIN: f64 = 5e4 / (VOLUME_L * HEAT_CAPACITY_J_PER_L_K);

/// The most of the monomer that may react in one step of the integration. During a runaway a
/// cycle is too long a step.
const LARGEST_CONVERSION: f64 = 0.05;
/// Far above any runaway that the feed can fuel. It bounds the work for an absurd jacket.
const HOTTEST_KELVIN: f64 = 600.0;

/// What is in the reactor.
#[derive(Clone, Copy, Debug)]
pub struct Contents {
    pub mol_per_l: f64,
    pub kelvin: f64,
}

impl Contents {
    /// Advances by the midpoint method.
    pub fn step(&mut self, jacket_kelvin: f64, seconds: f64) {
        let mut minutes_left = seconds / 60.0;
        while minutes_left > 0.0 {
            let minutes = minutes_left.min(LARGEST_CONVERSION / self.rate_per_min());
            let midpoint = self.moved(*self, jacket_kelvin, minutes / 2.0);
            *self = self.moved(midpoint, jacket_kelvin, minutes);
            minutes_left -= minutes;
        }
    }

    fn rate_per_min(self) -> f64 {
        FREQUENCY_PER_MIN * (-ACTIVATION_KELVIN / self.kelvin).exp()
    }

    /// Where `minutes` of the balances that hold `at` some state would take this one.
    fn moved(self, at: Self, jacket_kelvin: f64, minutes: f64) -> Self {
        let reaction = at.rate_per_min() * at.mol_per_l;
        let monomer = DILUTION_PER_MIN * (FEED_MOL_PER_L - at.mol_per_l) - reaction;
        let heat = DILUTION_PER_MIN * (FEED_KELVIN - at.kelvin)
            + HEATING_K_L_PER_MOL * reaction
            + COOLING_PER_MIN * (jacket_kelvin - at.kelvin);
        Self {
            mol_per_l: self.mol_per_l + monomer * minutes,
            kelvin: (self.kelvin + heat * minutes).clamp(1.0, HOTTEST_KELVIN),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIDDLE: Contents = Contents { mol_per_l: 0.5, kelvin: 350.0 };

    /// The state after each cycle of 100 ms.
    fn run(mut contents: Contents, jacket_kelvin: f64, seconds: usize) -> Vec<Contents> {
        let step = |_| {
            contents.step(jacket_kelvin, 0.1);
            contents
        };
        (0..seconds * 10).map(step).collect()
    }

    #[track_caller]
    fn assert_ends_at(states: &[Contents], mol_per_l: f64, kelvin: f64) {
        let end = states[states.len() - 1];
        assert!((end.mol_per_l - mol_per_l).abs() < 1e-4, "{end:?}");
        assert!((end.kelvin - kelvin).abs() < 1e-2, "{end:?}");
    }

    #[test]
    fn it_settles_at_the_published_stable_states() {
        let cold = Contents { mol_per_l: 1.0, kelvin: 300.0 };
        assert_ends_at(&run(cold, 300.0, 1200), 0.877_252_946, 324.475_443);
        assert_ends_at(&run(MIDDLE, 290.0, 1200), 0.95194, 312.656);
    }

    #[test]
    fn it_balances_at_the_published_unstable_states() {
        for (mol_per_l, kelvin) in [(0.49992, 350.0055), (0.20876, 369.7049)] {
            assert_ends_at(&run(Contents { mol_per_l, kelvin }, 300.0, 20), mol_per_l, kelvin);
        }
    }

    #[test]
    fn it_leaves_the_middle_state_at_the_published_rate() {
        let start = |kelvin| run(Contents { mol_per_l: 0.49992, kelvin }, 300.0, 150);
        let (a, b) = (start(350.0055), start(350.005_501));
        let apart = |cycle: usize| b[cycle].kelvin - a[cycle].kelvin;
        let pole_per_min = 2.0 * (apart(1199) / apart(899)).ln();
        assert!((pole_per_min - 2.83).abs() < 0.03, "{pole_per_min}");
    }

    #[test]
    fn with_a_warm_jacket_it_runs_away_and_then_cycles_as_published() {
        let kelvins: Vec<_> = run(MIDDLE, 305.0, 1800).iter().map(|state| state.kelvin).collect();
        let highest = |from: usize| kelvins[from..].iter().copied().fold(0.0, f64::max);
        let lowest = kelvins[12_000..].iter().copied().fold(f64::MAX, f64::min);
        for (got, published) in [(highest(0), 441.4), (highest(12_000), 405.5), (lowest, 362.5)] {
            assert!((got - published).abs() < 0.5, "{got} for {published}");
        }
    }
}
