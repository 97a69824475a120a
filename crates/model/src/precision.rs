//! The one precision at which values are compared.

/// A measured or computed value, which has 32 bits, as the decimal that it is shown as.
///
/// Limits, written points and the constants of a program have 64 bits. Widened bit for bit, a reading
/// of 21.3 would be 21.2999992, and so less than a limit of 21.3, and never equal to it.
pub fn as_shown(reading: f32) -> f64 {
    /// Higher powers of ten are not exact, so a division by one would not give the nearest number.
    const MOST_DECIMALS: usize = 22;
    let exact = f64::from(reading);
    let powers = std::iter::successors(Some(1.0), |power| Some(power * 10.0));
    let mut decimals = powers.take(MOST_DECIMALS + 1).map(|power| (exact * power).round() / power);
    decimals.find(|&decimal| decimal as f32 == reading).unwrap_or(exact)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_of_up_to_six_digits_equals_the_limit_that_is_typed_for_it() {
        for digits in (-999_999..=999_999).step_by(97) {
            for exponent in -12..=1 {
                let typed: f64 = format!("{digits}e{exponent}").parse().unwrap();
                assert_eq!(as_shown(typed as f32), typed);
            }
        }
    }

    #[test]
    fn no_reading_becomes_another() {
        for reading in (0..u32::MAX).step_by(65_521).map(f32::from_bits) {
            assert!(as_shown(reading) as f32 == reading || reading.is_nan(), "{reading}");
        }
    }
}
