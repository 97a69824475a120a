//! Values as strings, and strings as values.

use winnow::ascii::digit1;
use winnow::combinator::opt;
use winnow::prelude::*;

use super::Cause;
use super::arithmetic::exactly;
use crate::Scalar;
use crate::syntax::{Literal, UNITS_MS, days_of_months, leading_literal};

const DAY_S: u64 = 86_400;

/// A time or a date is written as its literal.
pub fn print(scalar: Scalar, word: u64) -> String {
    match scalar {
        Scalar::Bool => if word == 0 { "FALSE" } else { "TRUE" }.into(),
        Scalar::Real => format!("{:?}", scalar.number(word) as f32),
        Scalar::Lreal => format!("{:?}", scalar.number(word)),
        Scalar::Time => format!("T#{}", duration(word as i64)),
        Scalar::Date => format!("D#{}", date(word as u32)),
        Scalar::Tod => format!("TOD#{}", time_of_day(word)),
        Scalar::Dt => format!("DT#{}-{}", date(word as u32), time_of_day(word % DAY_S * 1000)),
        _ => scalar.whole(word).to_string(),
    }
}

fn duration(ms: i64) -> String {
    if ms == 0 {
        return "0ms".into();
    }
    let (mut text, mut left) = (String::from(if ms < 0 { "-" } else { "" }), ms.unsigned_abs());
    for (unit, length) in UNITS_MS {
        if left >= length {
            text += &format!("{}{unit}", left / length);
        }
        left %= length;
    }
    text
}

fn date(seconds: u32) -> String {
    let (mut year, mut days) = (1970, seconds / DAY_S as u32);
    loop {
        for (month, length) in (1..).zip(days_of_months(year)) {
            if days < length {
                return format!("{year}-{month:02}-{:02}", days + 1);
            }
            days -= length;
        }
        year += 1;
    }
}

fn time_of_day(ms: u64) -> String {
    let whole = format!("{:02}:{:02}:{:02}", ms / 3_600_000, ms / 60_000 % 60, ms / 1000 % 60);
    if ms.is_multiple_of(1000) { whole } else { format!("{whole}.{:03}", ms % 1000) }
}

/// A number ends where something else begins, as in `12.5 kg`. With none at all, it is 0.
pub fn parse(scalar: Scalar, bytes: &[u8]) -> Result<u64, Cause> {
    let text = String::from_iter(bytes.iter().copied().map(char::from));
    let text = text.trim();
    if scalar == Scalar::Bool {
        return Ok((text == "1" || text.eq_ignore_ascii_case("TRUE")).into());
    }
    let sign = if text.starts_with('-') { -1 } else { 1 };
    let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
    if scalar.is_real() {
        // A nought before it makes a literal of `.5`.
        let padded =
            if unsigned.starts_with('.') { format!("0{unsigned}") } else { unsigned.into() };
        return match leading_literal(&padded) {
            Some(Ok(Literal::Real(real))) => Ok(scalar.word(f64::from(sign) * real)),
            Some(Ok(Literal::Whole(whole))) => Ok(scalar.word(f64::from(sign) * whole as f64)),
            Some(Err(_)) => Err(Cause::OutOfRange),
            _ => Ok(0),
        };
    }
    match leading_literal(unsigned) {
        Some(Ok(Literal::Whole(whole))) => exactly(scalar, i128::from(sign) * i128::from(whole)),
        Some(Ok(Literal::Real(_))) => exactly(scalar, whole_part(text).ok_or(Cause::OutOfRange)?),
        Some(Ok(Literal::Of(own, word))) if own == scalar => Ok(word),
        Some(Err(_)) => Err(Cause::OutOfRange),
        _ => Ok(0),
    }
}

fn whole_part(mut text: &str) -> Option<i128> {
    let sign = opt(winnow::token::one_of(['-', '+']));
    let whole: winnow::Result<i128> = (sign, digit1).take().parse_to().parse_next(&mut text);
    whole.ok()
}
