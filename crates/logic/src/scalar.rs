//! The elementary types, each of which fills one word.

/// An elementary type.
///
/// A whole number is kept extended to 64 bits, and a real as its own bits. Every NaN is made the same
/// one, since processors differ in which they give.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::EnumString, strum::Display, strum::IntoStaticStr,
)]
#[strum(ascii_case_insensitive, serialize_all = "UPPERCASE")]
#[allow(missing_docs, reason = "these are the standard's names")]
pub enum Scalar {
    Bool,
    Sint,
    Int,
    Dint,
    Lint,
    Usint,
    Uint,
    Udint,
    Ulint,
    Byte,
    Word,
    Dword,
    Lword,
    Real,
    Lreal,
    /// Milliseconds, signed. Its 48 bits hold 4,000 years, and an `f64` holds each of its values.
    Time,
    /// Seconds since 1970.
    Date,
    /// Milliseconds since midnight.
    #[strum(to_string = "TOD", serialize = "TIME_OF_DAY")]
    Tod,
    /// Seconds since 1970.
    #[strum(to_string = "DT", serialize = "DATE_AND_TIME")]
    Dt,
}

use Scalar::*;

use crate::Cause;

const DAY_S: u64 = 86_400;

impl Scalar {
    /// How many bits it has.
    #[inline]
    pub fn bits(self) -> u32 {
        match self {
            Bool => 1,
            Sint | Usint | Byte => 8,
            Int | Uint | Word => 16,
            Dint | Udint | Dword | Real | Date | Tod | Dt => 32,
            Time => 48,
            Lint | Ulint | Lword | Lreal => 64,
        }
    }

    /// Whether it is `REAL` or `LREAL`.
    #[inline]
    pub fn is_real(self) -> bool {
        matches!(self, Real | Lreal)
    }

    /// The least and the greatest value of any type but a real.
    pub fn range(self) -> (i128, i128) {
        let count = 1_i128 << self.bits();
        if self.is_signed() { (-count / 2, count / 2 - 1) } else { (0, count - 1) }
    }

    /// The number that a word stands for.
    #[inline]
    pub fn number(self, word: u64) -> f64 {
        match self {
            Real => f32::from_bits(word as u32).into(),
            Lreal => f64::from_bits(word),
            _ if self.is_signed() => word as i64 as f64,
            _ => word as f64,
        }
    }

    /// The word for the nearest value. A half goes to the even neighbour, and NaN to zero.
    #[inline]
    pub fn word(self, number: f64) -> u64 {
        match self {
            Real if number.is_nan() => f32::NAN.to_bits().into(),
            Lreal if number.is_nan() => f64::NAN.to_bits(),
            Real => (number as f32).to_bits().into(),
            Lreal => number.to_bits(),
            _ => self.nearest_whole(number),
        }
    }

    fn nearest_whole(self, number: f64) -> u64 {
        let (least, greatest) = self.range();
        (libm::rint(number) as i128).clamp(least, greatest) as u64
    }

    #[inline]
    pub(crate) fn is_signed(self) -> bool {
        matches!(self, Sint | Int | Dint | Lint | Time)
    }

    /// Strings of bits count too.
    pub(crate) fn is_integer(self) -> bool {
        !matches!(self, Bool | Real | Lreal | Time | Date | Tod | Dt)
    }

    /// The narrowest that has so many.
    pub(crate) fn string_of_bits(count: u32) -> Self {
        match count {
            ..=8 => Byte,
            9..=16 => Word,
            17..=32 => Dword,
            _ => Lword,
        }
    }

    pub(crate) fn is_number(self) -> bool {
        self.is_integer() || self.is_real()
    }

    pub(crate) fn holds(self, whole: i128) -> bool {
        let (least, greatest) = self.range();
        (least..=greatest).contains(&whole)
    }

    #[inline]
    pub(crate) fn whole(self, word: u64) -> i128 {
        if self.is_signed() { (word as i64).into() } else { word.into() }
    }

    /// Keeps the bits that the type has.
    #[inline]
    pub(crate) fn wrap(self, word: u64) -> u64 {
        let spare = u64::BITS - self.bits();
        if self.is_signed() {
            ((word << spare) as i64 >> spare) as u64
        } else {
            word << spare >> spare
        }
    }

    /// Whether it is `TIME`, or one of the types of dates.
    fn is_temporal(self) -> bool {
        matches!(self, Time | Date | Tod | Dt)
    }

    /// Between whole numbers it wraps, as on every system. Systems differ on a real or a time that does not fit.
    pub(crate) fn try_convert(self, word: u64, to: Self) -> Result<u64, Cause> {
        if self.is_real() && !to.is_real() && self.number(word).is_nan() {
            return Err(Cause::NotANumber);
        }
        if to.is_temporal() || to.is_integer() && (self.is_real() || self == Time) {
            let whole = if self.is_real() {
                libm::rint(self.number(word)) as i128
            } else {
                self.whole(word)
            };
            if !to.holds(whole) {
                return Err(Cause::OutOfRange);
            }
        }
        Ok(self.convert(word, to))
    }

    pub(crate) fn convert(self, word: u64, to: Self) -> u64 {
        match (self, to) {
            (_, Bool) => (self.number(word) != 0.0).into(),
            (Dt, Date) => word - word % DAY_S,
            (Dt, Tod) => word % DAY_S * 1000,
            _ if self.is_real() || to.is_real() => to.word(self.number(word)),
            _ => to.wrap(word),
        }
    }
}
