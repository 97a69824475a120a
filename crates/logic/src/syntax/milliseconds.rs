//! `TIME_TO_REAL`, `INT_TO_TIME` and their kin count in milliseconds here, as in CODESYS and TwinCAT. In OpenPLC
//! they count in seconds. So each is taken only where the text shows that milliseconds are meant.

use std::collections::BTreeSet;

use super::declarations::STARTS;
use super::lexer::{Literal, Token};
use crate::Scalar;
use crate::source::At;

type Tokens<'a> = [(Token<'a>, At)];

/// The places of the conversions in one file that might mean seconds.
pub fn doubtful_conversions(tokens: &Tokens<'_>) -> BTreeSet<At> {
    let begins_a_unit = |token: &Token<'_>| STARTS.iter().any(|start| token.is(start));
    let units = Vec::from_iter(tokens.chunk_by(|_, (next, _)| !begins_a_unit(next)));
    let mut doubtful = BTreeSet::new();
    // OpenPLC has no `TIME()`, so a library that builds its clock on that was not written for it.
    if units.iter().any(|unit| unit[0].0.is("FUNCTION") && calls(unit, "TIME")) {
        return doubtful;
    }
    for unit in units {
        if calls(unit, "TIME") || calls(unit, "CYCLE_TIME") {
            continue;
        }
        for statement in unit.split(|(token, _)| token.is(";")) {
            let scaling = Scaling::of(statement);
            for (token, at) in statement {
                let Token::Word(name) = token else { continue };
                let is_doubtful = match sides(name) {
                    Some((Scalar::Time | Scalar::Tod, into)) => into.is_number() && !scaling.down,
                    Some((from, Scalar::Time | Scalar::Tod)) => from.is_number() && !scaling.up,
                    _ => false,
                };
                if is_doubtful {
                    doubtful.insert(*at);
                }
            }
        }
    }
    doubtful
}

fn calls(unit: &Tokens<'_>, function: &str) -> bool {
    unit.array_windows().any(|[(name, _), (next, _)]| name.is(function) && next.is("("))
}

fn sides(name: &str) -> Option<(Scalar, Scalar)> {
    let name = name.to_ascii_uppercase();
    let (from, into) = name.split_once("_TO_")?;
    Some((from.parse().ok()?, into.parse().ok()?))
}

/// Whether a statement multiplies, or divides, by some thousands.
#[derive(Default)]
struct Scaling {
    up: bool,
    down: bool,
}

impl Scaling {
    fn of(statement: &Tokens<'_>) -> Self {
        let is_thousands = |number: f64| number >= 1000.0 && number % 1000.0 == 0.0;
        let mut scaling = Self::default();
        for (position, (token, _)) in statement.iter().enumerate() {
            let number = match *token {
                Token::Literal(Literal::Whole(whole)) => whole as f64,
                Token::Literal(Literal::Real(real)) => real,
                _ => continue,
            };
            // Look past the type of `REAL#1000.0`.
            let is_at = |back: usize, symbol: &str| {
                position.checked_sub(back).is_some_and(|at| statement[at].0.is(symbol))
            };
            let back = if is_at(1, "#") { 3 } else { 1 };
            let comes_first = statement.get(position + 1).is_some_and(|(next, _)| next.is("*"));
            if is_at(back, "/") {
                scaling.down |= is_thousands(number);
            } else if is_at(back, "*") || comes_first {
                scaling.up |= is_thousands(number);
                scaling.down |= number == 0.001;
            }
        }
        scaling
    }
}
