//! What CODESYS, TwinCAT and OpenPLC each do in their own way. A file that names none of them may not rely on it.

use super::emit::{Nature, Value};
use super::*;
use crate::Scalar::{Lint, Time};
use crate::machine::Binary;

/// The standard blocks that would run differently for more than one scan.
const DISPUTED_BLOCKS: [(&str, &str); 2] = [
    ("F_TRIG", "whether F_TRIG fires in its first scan"),
    ("CTU", "whether a counter stops at PV"),
];

impl Compiler<'_> {
    /// Refuses this place, unless its file names a system. `what` is that on which they differ.
    pub fn need_a_dialect(&mut self, at: At, what: &str) -> Checked {
        if at.file >= self.sources.len() || self.dialect_at(at).is_some() {
            return Ok(());
        }
        self.mistakes.note(
            at,
            format!(
                "systems differ on {what}; begin the file with {{attribute 'Baton'}} if it was written for Baton, \
                 or else with {{attribute 'CODESYS'}}, {{attribute 'TwinCAT'}} or {{attribute 'OpenPLC'}}"
            ),
        )
    }

    pub fn check_standard_block(&mut self, name: Name<'_>) -> Checked {
        match DISPUTED_BLOCKS.iter().find(|(family, _)| name.key().starts_with(family)) {
            Some((_, what)) => self.need_a_dialect(name.at, what),
            None => Ok(()),
        }
    }

    /// Nothing is later than the clock, so no time since then is negative.
    pub fn check_difference(
        &mut self,
        at: At,
        [from, less]: [&Value; 2],
        result: &Value,
    ) -> Checked {
        let is_of_times = [from, less].iter().all(|it| matches!(it.ty, Type::Scalar(Time)));
        let is_since = from.at == machine::CLOCK && less.nature == Nature::Variable;
        let is_known = self.known(result).is_some_and(|word| Time.whole(word) >= 0);
        if !is_of_times || is_since || is_known {
            return Ok(());
        }
        self.need_a_dialect(at, "whether a difference of times can be negative")
    }

    /// A `TIME` of CODESYS has 32 bits, and no sign.
    pub fn as_the_dialects_time(&mut self, at: At, value: Value) -> Value {
        let is_a_time = matches!(value.ty, Type::Scalar(Time));
        if !is_a_time || self.dialect_at(at) != Some(Dialect::Codesys) {
            return value;
        }
        let bits = self.constant(Lint, u32::MAX.into());
        Value { ty: value.ty.clone(), ..self.binary(Binary::And, Lint, &value, &bits) }
    }
}
