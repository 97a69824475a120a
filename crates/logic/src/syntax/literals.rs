//! Numbers, strings, durations and dates.

use winnow::combinator::{alt, fail, opt, preceded, repeat, terminated};
use winnow::prelude::*;
use winnow::token::{none_of, one_of, take_while};

use super::lexer::{Lexed, Literal, word};
use crate::Scalar;

/// A literal, or what is wrong with it.
type Read = Result<Literal, &'static str>;

const DAY_MS: f64 = 86_400_000.0;
pub const UNITS_MS: [(&str, u64); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("m", 60_000), ("s", 1_000), ("ms", 1)];

/// The literal that this text begins with.
pub fn leading_literal(mut text: &str) -> Option<Read> {
    literal(&mut text).ok()
}

/// The milliseconds of a literal such as `T#1h30m`, if that is the whole of this text.
pub fn milliseconds_of(text: &str) -> Option<f64> {
    match literal.parse(text) {
        Ok(Ok(Literal::Of(Scalar::Time, word))) => Some(Scalar::Time.number(word)),
        _ => None,
    }
}

pub fn days_of_months(year: u16) -> [u32; 12] {
    let is_leap = year.is_multiple_of(4) && year != 2100;
    [31, 28 + u32::from(is_leap), 31, 30, 31, 30, 31, 31, 30, 31, 30, 31]
}

pub fn literal(text: &mut &str) -> Lexed<Read> {
    alt((number, string, time_or_date)).parse_next(text)
}

fn digits<'a>(text: &mut &'a str) -> Lexed<&'a str> {
    (one_of('0'..='9'), take_while(0.., ('0'..='9', '_'))).take().parse_next(text)
}

fn decimal(text: &mut &str) -> Lexed<f64> {
    let decimal = (digits, opt(('.', digits))).take();
    decimal.verify_map(|it: &str| it.replace('_', "").parse().ok()).parse_next(text)
}

fn number(text: &mut &str) -> Lexed<Read> {
    const TOO_LARGE: &str = "this is not a number that any type can hold";
    let whole = |digits: &str, radix| u64::from_str_radix(&digits.replace('_', ""), radix);
    let radix = terminated(alt(("2".value(2), "8".value(8), "16".value(16))), '#');
    let based = (radix, take_while(1.., ('0'..='9', 'a'..='z', 'A'..='Z', '_')));
    let exponent = (one_of(['e', 'E']), opt(one_of(['+', '-'])), digits);
    let plain = (decimal, opt(exponent)).take().map(|it: &str| {
        if !it.contains(['.', 'e', 'E']) {
            return whole(it, 10).ok().map(Literal::Whole);
        }
        it.replace('_', "").parse().ok().filter(|it: &f64| it.is_finite()).map(Literal::Real)
    });
    let based = based.map(|(radix, digits)| whole(digits, radix).ok().map(Literal::Whole));
    alt((based, plain)).map(|number| number.ok_or(TOO_LARGE)).parse_next(text)
}

/// A character is one byte, of ISO 8859-1.
fn string(text: &mut &str) -> Lexed<Read> {
    let code = take_while(2, ('0'..='9', 'a'..='f', 'A'..='F'));
    let letter = none_of('\n').map(|it: char| match it.to_ascii_uppercase() {
        'L' | 'N' => Some(b'\n'),
        'P' => Some(b'\x0c'),
        'R' => Some(b'\r'),
        'T' => Some(b'\t'),
        '$' | '\'' => Some(it as u8),
        _ => None,
    });
    let escape = preceded('$', alt((code.map(|it| u8::from_str_radix(it, 16).ok()), letter)));
    let plain = none_of(['\'', '\n']).map(|it: char| u8::try_from(it).ok());
    let (bytes, end): (Vec<_>, _) =
        preceded('\'', (repeat(0.., alt((escape, plain))), opt('\''))).parse_next(text)?;
    Ok(match (bytes.into_iter().collect(), end) {
        (_, None) => Err("this string never ends; close it with ' on the same line"),
        (None, _) => {
            Err("a string holds only ISO 8859-1, and the escapes $$ $' $L $N $P $R $T and $0A")
        }
        (Some(bytes), _) => Ok(Literal::Text(bytes)),
    })
}

fn time_or_date(text: &mut &str) -> Lexed<Read> {
    let prefix = terminated(word, '#').parse_next(text)?.to_ascii_uppercase();
    let (scalar, value, remedy) = match prefix.as_str() {
        "T" | "TIME" => (
            Scalar::Time,
            duration(text),
            "write a TIME as in T#1h30m or T#250ms, in whole milliseconds",
        ),
        "D" | "DATE" => {
            (Scalar::Date, date(text), "write a DATE as in D#2030-12-31, from 1970 to 2105")
        }
        "TOD" | "TIME_OF_DAY" => {
            (Scalar::Tod, time_of_day(text), "write a TOD as in TOD#23:59:59.5")
        }
        "DT" | "DATE_AND_TIME" => {
            let both = (date, '-', time_of_day).map(|(s, _, ms)| s + ms / 1000.0).parse_next(text);
            (Scalar::Dt, both, "write a DT as in DT#2030-12-31-23:59:59, from 1970 to 2105")
        }
        _ => return fail(text),
    };
    let value = value.ok().filter(|&value| scalar.holds(value as i128));
    Ok(value.map(|value| Literal::Of(scalar, scalar.word(value))).ok_or(remedy))
}

/// In milliseconds.
fn duration(text: &mut &str) -> Lexed<f64> {
    let unit = take_while(1.., ('a'..='z', 'A'..='Z'))
        .verify_map(|unit: &str| UNITS_MS.iter().find(|(name, _)| name.eq_ignore_ascii_case(unit)));
    let part = (decimal, unit, opt('_')).map(|(count, (_, ms), _)| count * *ms as f64);
    let sum = repeat(1.., part).fold(|| 0.0, |sum, part| sum + part);
    // A time that is rounded may be none at all.
    let sum = sum.verify(|&ms: &f64| (ms - libm::rint(ms)).abs() < 1e-3);
    (opt('-'), sum).map(|(sign, ms): (_, f64)| sign.map_or(ms, |_| -ms)).parse_next(text)
}

/// In seconds since 1970.
fn date(text: &mut &str) -> Lexed<f64> {
    let part = || digits.parse_to::<u16>();
    let days = |(year, _, month, _, day): (u16, _, u16, _, u16)| {
        let months = days_of_months(year);
        let (past, rest) = months.split_at_checked(usize::from(month).checked_sub(1)?)?;
        let day = u32::from(day).checked_sub(1).filter(|day| Some(day) < rest.first())?;
        let years: u32 = (1970..year).flat_map(days_of_months).sum();
        (year >= 1970).then(|| years + past.iter().sum::<u32>() + day)
    };
    let days = (part(), '-', part(), '-', part()).verify_map(days).parse_next(text)?;
    Ok(f64::from(days) * DAY_MS / 1000.0)
}

/// In milliseconds since midnight.
fn time_of_day(text: &mut &str) -> Lexed<f64> {
    let parts = (decimal, preceded(':', decimal), opt(preceded(':', decimal)));
    let ms = parts.map(|(h, m, s)| ((h * 60.0 + m) * 60.0 + s.unwrap_or(0.0)) * 1000.0);
    ms.verify(|&ms| ms <= DAY_MS).parse_next(text)
}
