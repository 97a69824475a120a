//! Arithmetic on whole numbers, and when its result is cut.
//!
//! OpenPLC and controllers of 32 bits work in 32 bits, and those of 64 bits in 64. So a sum or a product is
//! worked out in 64. It is cut where all of them cut it, and anywhere else it is a fault if it has outgrown 32.

use super::emit::{Nature, Value};
use super::operators::{promoted, scalar_of};
use super::*;
use crate::Scalar::*;
use crate::machine::{Binary, Op, Unary};

/// What an operation's result has beside the type that it was worked out in.
#[derive(Clone, Copy)]
pub struct Reckoned {
    /// The bits of its widest operand. The standard gives the result as many.
    width: u32,
    overflow: Overflow,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Overflow {
    None,
    /// Its word may be beyond its type, which has 32 bits.
    Possible,
    /// It is the difference of two readings of a counter or a clock, which is right across their wrap.
    /// What is added to that or taken from it must wrap too, as in `Delay - Now + Start`.
    Meant,
}

impl Value {
    pub fn may_overflow(&self) -> bool {
        self.overflow() == Overflow::Possible
    }

    fn overflow(&self) -> Overflow {
        self.reckoned.map_or(Overflow::None, |it| it.overflow)
    }

    /// The type of its word.
    fn held_as(&self) -> Option<Scalar> {
        if self.may_overflow() { Some(Lint) } else { scalar_of(&self.ty) }
    }
}

impl Compiler<'_> {
    /// How many bits the standard gives it. A literal has as few as hold it.
    pub fn width(&self, value: &Value) -> u32 {
        if let Some(whole) = self.whole_literal(value) {
            let narrow = [Sint, Usint, Int, Uint, Dint, Udint];
            return narrow.into_iter().find(|it| it.holds(whole)).unwrap_or(Lint).bits();
        }
        match value.reckoned {
            Some(reckoned) => reckoned.width,
            None => scalar_of(&value.ty).map_or(0, Scalar::bits),
        }
    }

    pub fn as_wide_as<'v>(
        &self,
        result: Value,
        operands: impl IntoIterator<Item = &'v Value>,
    ) -> Value {
        if !matches!(result.ty, Type::Scalar(it) if it.is_integer()) {
            return result;
        }
        let width = operands.into_iter().map(|it| self.width(it)).max().unwrap_or(0);
        Value { reckoned: Some(Reckoned { width, overflow: result.overflow() }), ..result }
    }

    /// For any use on which systems would differ after an overflow.
    pub fn checked(&mut self, value: &Value) -> Value {
        match value.ty {
            Type::Scalar(own) if value.may_overflow() => {
                let checked = self.fitted(value, own);
                self.as_wide_as(checked, [value])
            }
            _ => value.clone(),
        }
    }

    /// For a use that takes only its low bits.
    pub fn cut(&mut self, value: &Value) -> Value {
        let (&Type::Scalar(own), true) = (&value.ty, value.may_overflow()) else {
            return value.clone();
        };
        let cut = match self.maker_of(value) {
            Some(Op::Binary { on, .. }) => {
                *on = own;
                Value::variable(value.ty.clone(), value.at)
            }
            _ => self.cast(value, Lint, own),
        };
        self.as_wide_as(cut, [value])
    }

    /// The same number in another type. It is a fault if that cannot hold it.
    pub fn fitted(&mut self, value: &Value, into: Scalar) -> Value {
        let from = value.held_as().unwrap_or(into);
        let (least, greatest) = from.range();
        if !from.is_integer() || !into.is_integer() || into.holds(least) && into.holds(greatest) {
            return self.cast(value, from, into);
        }
        self.unary(Unary::Fit(from), into, value)
    }

    /// As an assignment takes it. Every system cuts a result to the width of its operands, as in `N := N + 1`.
    /// None compiles an assignment to a narrower type, so no program counts on a cut there.
    pub fn assignable(&mut self, value: &Value, from: Scalar, into: Scalar) -> Value {
        if !into.is_integer() || into.bits() > 32 {
            let value = self.checked(value);
            self.cast(&value, from, into)
        } else if self.width(value) <= into.bits() {
            let value = self.cut(value);
            self.cast(&value, from, into)
        } else {
            self.fitted(value, into)
        }
    }

    /// A sum, a difference or a product of two whole numbers, which have `common` as their type.
    pub fn reckon(&mut self, op: Binary, common: Scalar, a: &Value, b: &Value) -> Option<Value> {
        let on = promoted(common);
        if on.bits() > 32 {
            let [a, b] = [a, b].map(|it| self.checked(it));
            return self.combine(op, on, &a, &b);
        }
        let is_a_reading = |it: &Value| {
            let is_alike = matches!(it.ty, Type::Scalar(own) if own.range() == on.range());
            is_alike && it.nature == Nature::Variable && it.reckoned.is_none()
        };
        let has_wrapped = [a, b].iter().any(|it| it.overflow() == Overflow::Meant);
        if op == Binary::Subtract && is_a_reading(a) && is_a_reading(b)
            || op != Binary::Multiply && has_wrapped && !a.may_overflow() && !b.may_overflow()
        {
            let reckoned = Some(Reckoned { width: 32, overflow: Overflow::Meant });
            return Some(Value { reckoned, ..self.binary(op, on, a, b) });
        }
        let ([least_a, most_a], [least_b, most_b]) = (self.bounds(a)?, self.bounds(b)?);
        let extremes = [(least_a, least_b), (least_a, most_b), (most_a, least_b), (most_a, most_b)];
        let extremes = extremes.map(|(x, y)| match op {
            Binary::Add => x + y,
            Binary::Subtract => x - y,
            _ => x * y,
        });
        if extremes.iter().all(|&it| on.holds(it)) {
            return Some(self.binary(op, on, a, b));
        }
        Some(self.in_64_bits(op, on, a, b))
    }

    /// `A * B / 65535` of two `UINT`s is meant exactly, though the product is no `DINT`.
    pub fn divide(&mut self, op: Binary, on: Scalar, a: &Value, b: &Value) -> Value {
        let (is_of_narrow_numbers, b) = (a.may_overflow() && self.width(a) < 32, self.checked(b));
        if is_of_narrow_numbers && on == Dint {
            return self.in_64_bits(op, on, a, &b);
        }
        let a = if is_of_narrow_numbers { a.clone() } else { self.checked(a) };
        self.combine_exactly(op, on, &a, &b)
    }

    fn in_64_bits(&mut self, op: Binary, ty: Scalar, a: &Value, b: &Value) -> Value {
        let reckoned = Some(Reckoned { width: 32, overflow: Overflow::Possible });
        Value { ty: Type::Scalar(ty), reckoned, ..self.binary(op, Lint, a, b) }
    }

    fn bounds(&self, value: &Value) -> Option<[i128; 2]> {
        let scalar = value.held_as()?;
        Some(match self.known(value) {
            Some(word) => [scalar.whole(word); 2],
            None => scalar.range().into(),
        })
    }
}
