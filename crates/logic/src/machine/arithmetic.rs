//! Operations on one or two words. The compiler folds constants with the same code.
//!
//! `+ - * /` and the square root are exact in IEEE 754, even when a `REAL` goes by way of 64 bits. The
//! other functions come from `libm`, which is plain Rust, and not from the system.

use std::cmp::Ordering;

use super::Cause;
use crate::Scalar;

/// What a logarithm or a power costs beyond an addition, in instructions.
const SLOW: i64 = 20;
/// Beyond this, taking the whole turns out of an angle needs many digits of π.
const LARGE_ANGLE: f64 = 1e6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumString)]
#[strum(serialize_all = "UPPERCASE")]
pub enum Unary {
    #[strum(disabled)]
    Negate,
    #[strum(disabled)]
    IsNoNumber,
    /// These two are applied on the type that they give.
    #[strum(disabled)]
    FromBcd,
    #[strum(disabled)]
    ToBcd,
    /// From this type to the one that it is applied on, which must hold the value.
    #[strum(disabled)]
    Fit(Scalar),
    #[strum(disabled)]
    RoundHalfAway,
    Not,
    Abs,
    Trunc,
    Sqrt,
    Ln,
    Log,
    Exp,
    Sin,
    Cos,
    Tan,
    Asin,
    Acos,
    Atan,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Binary {
    Add,
    Subtract,
    /// Of two times that may be readings of a clock of 32 bits.
    SubtractReadings,
    Multiply,
    Divide,
    Modulo,
    Power,
    Atan2,
    And,
    Or,
    Xor,
    ShiftLeft,
    ShiftRight,
    RotateLeft,
    RotateRight,
    Equal,
    Unequal,
    Less,
    AtMost,
    Min,
    Max,
}

impl Unary {
    #[inline]
    pub fn extra_cost(self, on: Scalar, a: u64) -> i64 {
        match self {
            Self::Negate | Self::IsNoNumber | Self::Not | Self::Abs | Self::Fit(_) => 0,
            Self::Sin | Self::Cos | Self::Tan if on.number(a).abs() > LARGE_ANGLE => SLOW * 5,
            _ => SLOW,
        }
    }

    #[inline]
    pub fn apply(self, on: Scalar, a: u64) -> Result<u64, Cause> {
        let function = match self {
            Self::Not => return Ok(on.wrap(!a)),
            Self::IsNoNumber => return Ok(on.number(a).is_nan().into()),
            Self::FromBcd => return exactly(on, with_same_digits(a, 16, 10)?),
            Self::ToBcd => return exactly(on, with_same_digits(a, 10, 16)?),
            Self::Fit(from) => return exactly(on, from.whole(a)),
            Self::Negate if on == Scalar::Time => return exactly(on, -on.whole(a)),
            Self::Negate if !on.is_real() => return Ok(on.wrap(a.wrapping_neg())),
            Self::Abs if !on.is_real() => return exactly(on, on.whole(a).abs()),
            Self::Negate => |a: f64| -a,
            Self::Abs => libm::fabs,
            Self::RoundHalfAway => libm::round,
            Self::Trunc => libm::trunc,
            Self::Sqrt => libm::sqrt,
            Self::Ln => libm::log,
            Self::Log => libm::log10,
            Self::Exp => libm::exp,
            Self::Sin => libm::sin,
            Self::Cos => libm::cos,
            Self::Tan => libm::tan,
            Self::Asin => libm::asin,
            Self::Acos => libm::acos,
            Self::Atan => libm::atan,
        };
        Ok(on.word(function(on.number(a))))
    }
}

impl Binary {
    /// Whether its result is a `BOOL`, whatever it is applied to.
    pub fn is_comparison(self) -> bool {
        matches!(self, Self::Equal | Self::Unequal | Self::Less | Self::AtMost)
    }

    /// The slow ones take more from what is `left` of the budget.
    #[inline(always)]
    pub fn apply(self, on: Scalar, a: u64, b: u64, left: &mut i64) -> Result<u64, Cause> {
        match on {
            Scalar::Real => self.on_reals(Scalar::Real, a, b, left),
            Scalar::Lreal => self.on_reals(Scalar::Lreal, a, b, left),
            Scalar::Time => self.on_times(a, b),
            _ => self.on_wholes(on, a, b),
        }
    }

    #[inline(always)]
    fn on_reals(self, on: Scalar, a: u64, b: u64, left: &mut i64) -> Result<u64, Cause> {
        let (x, y) = (on.number(a), on.number(b));
        Ok(on.word(match self {
            Self::Add => x + y,
            Self::Subtract => x - y,
            Self::Multiply => x * y,
            Self::Divide => (y != 0.0).then(|| x / y).ok_or(Cause::DivisionByZero)?,
            Self::Power | Self::Min | Self::Max if x.is_nan() || y.is_nan() => f64::NAN,
            Self::Power | Self::Atan2 => {
                *left -= SLOW;
                if self == Self::Power { libm::pow(x, y) } else { libm::atan2(x, y) }
            }
            _ => return Ok(self.by_order(x.partial_cmp(&y).ok_or(Cause::NotANumber)?, a, b)),
        }))
    }

    fn on_times(self, a: u64, b: u64) -> Result<u64, Cause> {
        const TURN: i128 = 1 << 32;
        let (x, y) = (Scalar::Time.whole(a), Scalar::Time.whole(b));
        let has_wrapped = x - y < -TURN / 2 && x >= -TURN / 2 && y < TURN;
        let result = match self {
            Self::Add => x + y,
            Self::SubtractReadings if has_wrapped => x - y + TURN,
            Self::Subtract | Self::SubtractReadings => x - y,
            Self::Multiply => x * y,
            _ => return self.on_wholes(Scalar::Time, a, b),
        };
        exactly(Scalar::Time, result)
    }

    #[inline(always)]
    fn on_wholes(self, on: Scalar, a: u64, b: u64) -> Result<u64, Cause> {
        Ok(on.wrap(match self {
            Self::Add => a.wrapping_add(b),
            Self::Subtract => a.wrapping_sub(b),
            Self::Multiply => a.wrapping_mul(b),
            Self::Divide if b == 0 => return Err(Cause::DivisionByZero),
            // The standard says so.
            Self::Modulo if b == 0 => 0,
            Self::Divide if on.is_signed() && b as i64 == -1 => return exactly(on, -on.whole(a)),
            Self::Divide if on.is_signed() => (a as i64 / b as i64) as u64,
            Self::Modulo if on.is_signed() => (a as i64).wrapping_rem(b as i64) as u64,
            Self::Divide => a / b,
            Self::Modulo => a % b,
            Self::And => return Ok(a & b),
            Self::Or => return Ok(a | b),
            Self::Xor => return Ok(a ^ b),
            Self::Equal => return Ok((a == b).into()),
            Self::ShiftLeft => (u128::from(a) << b.min(64)) as u64,
            Self::ShiftRight => (on.whole(a) >> b.min(64)) as u64,
            Self::RotateLeft => rotate_left(on, a, b),
            Self::RotateRight => rotate_left(on, a, b.wrapping_neg()),
            _ => return Ok(self.by_order(on.whole(a).cmp(&on.whole(b)), a, b)),
        }))
    }

    #[inline(always)]
    fn by_order(self, order: Ordering, a: u64, b: u64) -> u64 {
        match self {
            Self::Equal => order.is_eq().into(),
            Self::Unequal => order.is_ne().into(),
            Self::Less => order.is_lt().into(),
            Self::AtMost => order.is_le().into(),
            Self::Min if order.is_gt() => b,
            Self::Max if order.is_lt() => b,
            _ => a,
        }
    }
}

/// The word for a number that must not wrap.
pub fn exactly(on: Scalar, whole: i128) -> Result<u64, Cause> {
    if on.holds(whole) { Ok(whole as u64) } else { Err(Cause::OutOfRange) }
}

/// The number that has the same digits in another radix. They must be decimal digits.
fn with_same_digits(mut word: u64, from: u64, into: i128) -> Result<i128, Cause> {
    let (mut result, mut weight) = (0, 1);
    while word != 0 {
        let digit = word % from;
        if digit > 9 {
            return Err(Cause::OutOfRange);
        }
        result += i128::from(digit) * weight;
        (word, weight) = (word / from, weight * into);
    }
    Ok(result)
}

fn rotate_left(on: Scalar, word: u64, count: u64) -> u64 {
    let bits = on.bits();
    let shifted = (u128::from(word) & ((1 << bits) - 1)) << (count % u64::from(bits));
    (shifted | shifted >> bits) as u64
}
