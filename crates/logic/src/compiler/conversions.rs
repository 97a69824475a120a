//! The functions that convert between types, and `SIZEOF`.

use super::declarations::USUAL_CAPACITY;
use super::emit::{Nature, Value};
use super::operators::scalar_of;
use super::*;
use crate::Scalar::*;
use crate::machine::{Binary, TextFunction, Unary};
use crate::syntax::{Expression, Form, Operator};

/// What a function's name asks for, as `INT_TO_REAL`, `TO_REAL` or `WORD_BCD_TO_UINT` does.
#[derive(Clone, Copy)]
pub struct Conversion {
    /// It is `None` if the name gives none, and for a string.
    from: Option<Scalar>,
    into: Target,
    /// What is done on the way, if one side is a decimal digit to each four bits.
    bcd: Option<Unary>,
}

#[derive(Clone, Copy)]
enum Target {
    Scalar(Scalar),
    Text,
}

impl Conversion {
    pub fn named(key: &str) -> Option<Self> {
        let (from, into) = match key.split_once("_TO_") {
            Some((from, into)) => (Some(from), into),
            None => (None, key.strip_prefix("TO_")?),
        };
        let mut bcd = None;
        let from = match from {
            None | Some("STRING" | "ANY" | "ANY_NUM") => None,
            Some("BCD") => {
                bcd = Some(Unary::FromBcd);
                None
            }
            Some(name) if let Some(name) = name.strip_suffix("_BCD") => {
                bcd = Some(Unary::FromBcd);
                Some(name.parse::<Scalar>().ok()?)
            }
            Some(name) => Some(name.parse().ok()?),
        };
        let into = match into {
            "STRING" => Target::Text,
            "BCD" => {
                bcd = Some(Unary::ToBcd);
                Target::Scalar(Scalar::string_of_bits(from?.bits()))
            }
            name if let Some(name) = name.strip_prefix("BCD_") => {
                bcd = Some(Unary::ToBcd);
                Target::Scalar(name.parse().ok()?)
            }
            name => Target::Scalar(name.parse().ok()?),
        };
        Some(Self { from, into, bcd })
    }

    /// Whether it keeps no more than so many bits of a whole number.
    fn cuts_to(self, bits: u32) -> bool {
        let is_narrow =
            matches!(self.into, Target::Scalar(it) if it.is_integer() && it.bits() <= bits);
        is_narrow && self.bcd.is_none()
    }

    /// Whether OpenPLC has it too, and counts seconds in it.
    fn counts_time(self) -> bool {
        match (self.from, self.into) {
            (Some(Time | Tod), Target::Scalar(other))
            | (Some(other), Target::Scalar(Time | Tod)) => other.is_number(),
            _ => false,
        }
    }
}

impl<'a> Compiler<'a> {
    /// Gives `None` if it does not apply to such a value.
    pub fn conversion(
        &mut self,
        function: Name<'_>,
        conversion: Conversion,
        written: &Expression<'_>,
        value: &Value,
    ) -> Checked<Option<Value>> {
        self.refuse_if_seconds_may_be_meant(function, conversion, written)?;
        self.body.at = function.at;
        let dialect = self.dialect_at(function.at);
        if let (Some(Dialect::OpenPlc), Some(from), Target::Scalar(into)) =
            (dialect, conversion.from, conversion.into)
            && conversion.counts_time()
        {
            let value = self.checked(value);
            let value = self.argument_as(from, conversion, written, &value)?;
            return Ok(self.in_seconds(&value, into));
        }
        let value = match conversion.into {
            // A time has room for `Days * 86400000`.
            Target::Scalar(Time)
                if value.may_overflow() && conversion.from.is_none_or(Scalar::is_integer) =>
            {
                return Ok(Some(self.between_scalars(value, Lint, Time)));
            }
            _ if conversion.cuts_to(32) => self.cut(value),
            _ => self.checked(value),
        };
        let value = match conversion.from {
            Some(from) => self.argument_as(from, conversion, written, &value)?,
            None => value,
        };
        if let Some(op) = conversion.bcd {
            return Ok(self.bcd(op, &value, conversion.into));
        }
        if let Type::Scalar(from) = value.ty {
            self.refuse_if_systems_differ(function, from, conversion.into)?;
        }
        let (function, gives) = match (&value.ty, conversion.into) {
            (Type::Text(_), Target::Scalar(into)) => {
                (TextFunction::Parse(into), Type::Scalar(into))
            }
            (Type::Enumeration(_), Target::Text) => {
                let problem = "some systems give a member's name here, and others its number";
                return self.mistakes.note(function.at, format!("{problem}; write DINT_TO_STRING"));
            }
            (&Type::Scalar(from), Target::Text) => {
                (TextFunction::Print(from), Type::Text(USUAL_CAPACITY))
            }
            (&Type::Scalar(from), Target::Scalar(into))
                if dialect == Some(Dialect::Codesys)
                    && from.is_real()
                    && !into.is_real()
                    && into != Bool =>
            {
                let rounded = self.unary(Unary::RoundHalfAway, from, &value);
                return Ok(Some(self.between_scalars(&rounded, from, into)));
            }
            (ty, Target::Scalar(into)) if let Some(from) = scalar_of(ty) => {
                return Ok(Some(self.between_scalars(&value, from, into)));
            }
            _ => return Ok(None),
        };
        let result = self.scratch_for(gives)?;
        self.text_op(function, &result, &[&value]);
        Ok(Some(result))
    }

    fn refuse_if_systems_differ(
        &mut self,
        function: Name<'_>,
        from: Scalar,
        into: Target,
    ) -> Checked {
        let is_decimal =
            matches!(self.dialect_at(function.at), Some(Dialect::Baton | Dialect::Codesys));
        match into {
            Target::Scalar(into) if from.is_real() && into.is_integer() => {
                self.need_a_dialect(function.at, "how a half is rounded")
            }
            Target::Text if matches!(from, Byte | Word | Dword | Lword) && !is_decimal => {
                let problem = format!(
                    "{function} gives decimal digits here, and hexadecimal ones in OpenPLC"
                );
                self.mistakes
                    .note(function.at, format!("{problem}; write ULINT_TO_STRING for decimal ones"))
            }
            _ => Ok(()),
        }
    }

    fn refuse_if_seconds_may_be_meant(
        &mut self,
        function: Name<'_>,
        conversion: Conversion,
        argument: &Expression<'_>,
    ) -> Checked {
        let gives_a_time = matches!(conversion.into, Target::Scalar(Time | Tod));
        if !conversion.counts_time()
            || self.dialect_at(function.at).is_some()
            || seconds::calls_the_clock(argument)
            || gives_a_time && seconds::is_in_units(argument)
            || !gives_a_time && self.body.call_that_gives_units == Some(function.at)
        {
            return Ok(());
        }
        let key = function.key();
        let plain = key.split_once("_TO_").map_or(&*key, |(_, into)| into);
        self.mistakes.note(
            function.at,
            format!(
                "{function} counts in milliseconds here and in CODESYS, but in seconds in OpenPLC; \
                 write TO_{plain}, and scale by 1000 if seconds are meant, \
                 or begin the file with {{attribute 'CODESYS'}}, {{attribute 'OpenPLC'}} or {{attribute 'Baton'}}"
            ),
        )
    }

    /// `Raw * 100` was worked out in 32 bits, and `INT_TO_REAL` must not first cut that to 16.
    fn argument_as(
        &mut self,
        named: Scalar,
        conversion: Conversion,
        written: &Expression<'_>,
        value: &Value,
    ) -> Checked<Value> {
        let own = match value.ty {
            Type::Scalar(own) if own.is_integer() && named.is_integer() => own,
            _ => return self.convert(written.at, value, &Type::Scalar(named)),
        };
        if value.nature == Nature::Literal {
            return self.convert(written.at, value, &Type::Scalar(named));
        }
        if own.bits() <= named.bits() || conversion.cuts_to(named.bits()) {
            return Ok(self.cast(value, own, named));
        }
        // A difference that does not fit may be a counter's, which is meant to wrap. Some systems wrap it, and some do not.
        if matches!(written.form, Form::Binary(Operator::Subtract, _)) {
            self.fitted(value, named);
        } else if !named.is_signed() {
            self.fitted(value, Ulint);
        }
        Ok(value.clone())
    }

    /// Between a time and a number of seconds. A whole number gets only the whole seconds.
    fn in_seconds(&mut self, value: &Value, into: Scalar) -> Option<Value> {
        let on = if into.is_real() || scalar_of(&value.ty)?.is_real() { Lreal } else { Time };
        let op = if into.is_number() { Binary::Divide } else { Binary::Multiply };
        let thousand = self.constant(Lint, 1000);
        let scaled = self.combine(op, on, value, &thousand)?;
        Some(self.cast(&scaled, on, into))
    }

    fn between_scalars(&mut self, value: &Value, from: Scalar, into: Scalar) -> Value {
        let is_32_bits = |scalar: Scalar| scalar.is_integer() && scalar.bits() == 32;
        let result = self.cast(value, from, into);
        // In CODESYS a time has no sign, so this would be one of several weeks.
        if into == Time && (from.is_real() || from.is_integer() && from.is_signed()) {
            self.unary(Unary::Fit(Time), Ulint, &result);
        }
        if result.nature == Nature::Variable {
            if from == Time && is_32_bits(into) {
                self.body.uses.narrowed_times.push(self.code.ops.len() - 1);
            }
            self.body.uses.widens_a_time |= is_32_bits(from) && into == Time;
        }
        result
    }

    fn bcd(&mut self, op: Unary, value: &Value, into: Target) -> Option<Value> {
        match (scalar_of(&value.ty)?, into) {
            (from, Target::Scalar(into)) if from.is_integer() && into.is_integer() => {
                let bits = match op {
                    Unary::FromBcd => self.cast(value, from, Scalar::string_of_bits(from.bits())),
                    _ => value.clone(),
                };
                Some(self.unary(op, into, &bits))
            }
            _ => None,
        }
    }

    /// In bytes, as CODESYS 3 and TwinCAT 3 lay a variable out.
    pub fn size_of(&mut self, argument: &'a Expression<'a>) -> Checked<Value> {
        let ty = match argument.form {
            Form::Name(name) if self.variable(&name).is_none() => self.named_type(name)?.ty,
            _ => self.place(argument)?.ty,
        };
        let Some(size) = Size::of(&ty) else {
            let problem = "each system gives a function block or an enumeration a size of its own";
            return self.mistakes.note(argument.at, format!("{problem}; use a constant"));
        };
        Ok(Value { nature: Nature::Literal, ..self.constant(Lint, size.bytes) })
    }
}

struct Size {
    bytes: u64,
    alignment: u64,
}

impl Size {
    fn of(ty: &Type) -> Option<Self> {
        match ty {
            Type::Scalar(scalar) => {
                let bytes = if *scalar == Time { 4 } else { scalar.bits().div_ceil(8).into() };
                Some(Self { bytes, alignment: bytes })
            }
            Type::Text(capacity) => Some(Self { bytes: u64::from(*capacity) + 1, alignment: 1 }),
            Type::Array(array) => {
                let element = Self::of(&array.element)?;
                Some(Self { bytes: element.bytes * u64::from(array.count), ..element })
            }
            Type::Structure(fields) => {
                let (mut bits, mut alignment) = (0_u64, 1);
                for field in fields.iter() {
                    if field.is_a_bit {
                        bits += 1;
                        continue;
                    }
                    let member = Self::of(field.ty.as_ref()?)?;
                    let aligned_to = member.alignment.min(field.packing.map_or(8, u64::from));
                    bits = bits.next_multiple_of(aligned_to * 8) + member.bytes * 8;
                    alignment = alignment.max(aligned_to);
                }
                Some(Self { bytes: bits.div_ceil(8).next_multiple_of(alignment), alignment })
            }
            Type::Enumeration(_) | Type::Block(_) => None,
        }
    }
}
