//! Operators: which type an operation is done in, and what it gives.

use super::emit::{Nature, Value};
use super::*;
use crate::Scalar::{self, *};
use crate::machine::{Binary, TextFunction, Unary};
use crate::syntax::{Expression, Form, Literal, Operator};

const DAY_MS: u64 = 86_400_000;

/// An operator that need not work out its second operand.
pub struct Logical {
    /// The value of the first that decides it.
    pub decided_by: bool,
    /// Whether every system skips the second then.
    pub is_explicit: bool,
}

impl Logical {
    pub fn of(operator: Operator) -> Option<Self> {
        let decided_by = match operator {
            Operator::And | Operator::AndThen => false,
            Operator::Or | Operator::OrElse => true,
            _ => return None,
        };
        Some(Self {
            decided_by,
            is_explicit: matches!(operator, Operator::AndThen | Operator::OrElse),
        })
    }
}

impl<'a> Compiler<'a> {
    pub fn operation(
        &mut self,
        at: At,
        operator: Operator,
        [left, right]: &'a [Expression<'a>; 2],
    ) -> Checked<Value> {
        let a = self.unchecked(left).inspect_err(|_| _ = self.expression(right))?;
        if let Some(Logical { decided_by, is_explicit }) = Logical::of(operator)
            && (a.nature == Nature::Variable || is_explicit)
            && matches!(a.ty, Type::Scalar(Bool))
        {
            let result = self.scratch(Bool);
            self.put(result.at, &a);
            let decided = self.jump_if(&result, decided_by);
            let b = self.skippably(!is_explicit, |it| it.value_of(right, &a.ty))?;
            self.put(result.at, &b);
            self.land([decided]);
            return Ok(result);
        }
        // In a lone expression, names that differ only in case are two tags.
        let is_one = !self.is_lone && is_same(left, right);
        let a = if is_one && operator.is_bitwise() { self.cut(&a) } else { a };
        let b = if is_one { a.clone() } else { self.expecting(right, &a.ty)? };
        let [a, b] = [self.adapted(left, &a, &b.ty), self.adapted(right, &b, &a.ty)];
        self.operate(at, operator, &a, &b)
    }

    /// `NOT 16#FF` and `SEL(G, 0.7, 0.9)` have no more of a type than their literals, so they too take the other's.
    fn adapted(&mut self, written: &Expression<'_>, value: &Value, other: &Type) -> Value {
        let (Some(own), &Type::Scalar(other)) = (scalar_of(&value.ty), other) else {
            return value.clone();
        };
        match &written.form {
            Form::Not(operand) if other.is_integer() => match operand.form {
                Form::Literal(Literal::Whole(bits)) if other.holds(bits.into()) => {
                    self.constant(other, other.wrap(!bits))
                }
                _ => value.clone(),
            },
            Form::Call(_) if (own, other) == (Lreal, Real) && is_one_of_literals(written) => {
                self.cast(value, own, other)
            }
            _ => value.clone(),
        }
    }

    pub fn operate(&mut self, at: At, operator: Operator, a: &Value, b: &Value) -> Checked<Value> {
        self.body.at = at;
        if self.is_lone && operator == Operator::Divide && self.may_leave_a_remainder(a, b) {
            let remedy = "give one a decimal point, as in 9.0 / 5";
            let problem = "a division of whole numbers would drop the remainder";
            return self.mistakes.note(at, format!("{problem}; {remedy}"));
        }
        let [a, b] = &[a, b].map(|it| match operator {
            _ if operator.is_bitwise() => self.cut(it),
            _ if operator.is_a_comparison() => self.checked(it),
            _ => it.clone(),
        });
        let result = match operator {
            Operator::Or | Operator::OrElse => self.bitwise(Binary::Or, a, b),
            Operator::Xor => self.bitwise(Binary::Xor, a, b),
            Operator::And | Operator::AndThen => self.bitwise(Binary::And, a, b),
            Operator::Equal => self.compare(Binary::Equal, a, b),
            Operator::Unequal => self.compare(Binary::Unequal, a, b),
            Operator::Less => self.compare(Binary::Less, a, b),
            Operator::AtMost => self.compare(Binary::AtMost, a, b),
            Operator::Greater => self.compare(Binary::Less, b, a),
            Operator::AtLeast => self.compare(Binary::AtMost, b, a),
            Operator::Add => self.arithmetic(Binary::Add, a, b),
            Operator::Subtract => self.arithmetic(Binary::Subtract, a, b),
            Operator::Multiply => self.arithmetic(Binary::Multiply, a, b),
            Operator::Divide => self.arithmetic(Binary::Divide, a, b),
            Operator::Modulo => self.arithmetic(Binary::Modulo, a, b),
            Operator::Power => self.arithmetic(Binary::Power, a, b),
        };
        let Some(result) = result else {
            let [a, b] = [a, b].map(|it| self.settled(it));
            return self
                .mistakes
                .note(at, format!("{operator} does not apply to {a} and {b}; convert one"));
        };
        if operator == Operator::Subtract {
            self.check_difference(at, [a, b], &result)?;
        }
        let result = self.as_the_dialects_time(at, result);
        let result = self.as_wide_as(result, [a, b]);
        let is_plain = matches!(result.ty, Type::Scalar(it) if it.is_number());
        let stays_literal = is_plain && result.nature == Nature::Constant;
        Ok(Value {
            nature: if stays_literal { a.nature.max(b.nature) } else { result.nature },
            ..result
        })
    }

    fn may_leave_a_remainder(&self, a: &Value, b: &Value) -> bool {
        let literals = self.whole_literal(a).zip(self.whole_literal(b));
        self.common(a, b).is_some_and(Scalar::is_integer)
            && literals.is_none_or(|(a, b)| a.checked_rem(b) != Some(0))
    }

    pub fn negate(&mut self, at: At, value: &Value) -> Checked<Value> {
        let on = match value.ty {
            Type::Scalar(Ulint) if value.nature == Nature::Literal => Lint,
            Type::Scalar(it) if it.is_integer() && value.nature != Nature::Literal => {
                let zero = Value { nature: Nature::Literal, ..self.constant(Lint, 0) };
                return self.operate(at, Operator::Subtract, &zero, value);
            }
            Type::Scalar(it) if it.is_number() || it == Time => it,
            _ => return self.mistakes.note(at, format!("{} cannot be negative", value.ty)),
        };
        Ok(Value { nature: value.nature, ..self.unary(Unary::Negate, on, value) })
    }

    pub fn not(&mut self, at: At, value: &Value) -> Checked<Value> {
        match self.settled(value) {
            Type::Scalar(on) if on == Bool || on.is_integer() => {
                let bits = self.cut(value);
                let result = self.unary(Unary::Not, on, &bits);
                Ok(self.as_wide_as(result, [value]))
            }
            ty => self.mistakes.note(at, format!("NOT does not apply to {ty}")),
        }
    }

    /// The type of a value that meets no other.
    pub fn settled(&self, value: &Value) -> Type {
        let fitting = |whole| [Dint, Udint, Lint].into_iter().find(|it| it.holds(whole));
        self.whole_literal(value).and_then(fitting).map_or(value.ty.clone(), Type::Scalar)
    }

    /// The narrowest type for both, except that a real wins, and so does an unsigned type of 32 bits or more.
    pub fn common(&self, a: &Value, b: &Value) -> Option<Scalar> {
        let (x, y) = (self.beside(a, b)?, self.beside(b, a)?);
        let (narrow, wide) = if x.bits() < y.bits() { (x, y) } else { (y, x) };
        Some(match (x, y) {
            _ if x == y => x,
            _ if !x.is_number() || !y.is_number() => return None,
            (Lreal, _) | (_, Lreal) => Lreal,
            (Real, _) | (_, Real) => Real,
            _ if x.is_signed() == y.is_signed() => wide,
            _ if wide.bits() < 32 => Dint,
            _ if wide.bits() == narrow.bits() && wide.is_signed() => narrow,
            _ => wide,
        })
    }

    /// A literal takes the other's type if it can.
    fn beside(&self, value: &Value, other: &Value) -> Option<Scalar> {
        let (own, its) = (scalar_of(&value.ty)?, scalar_of(&other.ty)?);
        if value.nature != Nature::Literal || other.nature == Nature::Literal {
            return Some(own);
        }
        match self.whole_literal(value) {
            _ if its.is_real() => Some(its),
            Some(whole) if (its.is_integer() || its == Bool) && its.holds(whole) => Some(its),
            Some(whole) if its.is_signed() && !Dint.holds(whole) => Some(own),
            _ => scalar_of(&self.settled(value)),
        }
    }

    /// Converts both, and then operates.
    pub fn combine(&mut self, op: Binary, on: Scalar, a: &Value, b: &Value) -> Option<Value> {
        let a = self.cast(a, scalar_of(&a.ty)?, on);
        let b = self.cast(b, scalar_of(&b.ty)?, on);
        Some(self.binary(op, on, &a, &b))
    }

    /// The same, for an operation whose result would be wrong if a negative number lost its sign.
    pub fn combine_exactly(&mut self, op: Binary, on: Scalar, a: &Value, b: &Value) -> Value {
        let [a, b] = [a, b].map(|it| self.fitted(it, on));
        self.binary(op, on, &a, &b)
    }

    fn bitwise(&mut self, op: Binary, a: &Value, b: &Value) -> Option<Value> {
        let on = self.common(a, b).filter(|&on| on == Bool || on.is_integer())?;
        self.combine(op, on, a, b)
    }

    fn compare(&mut self, op: Binary, a: &Value, b: &Value) -> Option<Value> {
        match (&a.ty, &b.ty) {
            (Type::Text(_), Type::Text(_)) => {
                let (order, zero) = (self.scratch(Lint), self.constant(Lint, 0));
                self.text_op(TextFunction::Compare, &order, &[a, b]);
                Some(self.binary(op, Lint, &order, &zero))
            }
            (Type::Enumeration(x), Type::Enumeration(y)) if x != y => None,
            _ => match self.common(a, b)? {
                // `X <> X` asks whether it is a number, and so cannot fault.
                on if on.is_real()
                    && a.at == b.at
                    && a.ty.is_same(&b.ty)
                    && matches!(op, Binary::Equal | Binary::Unequal) =>
                {
                    let is_none =
                        Value { ty: Type::Scalar(Bool), ..self.unary(Unary::IsNoNumber, on, a) };
                    Some(if op == Binary::Equal {
                        self.unary(Unary::Not, Bool, &is_none)
                    } else {
                        is_none
                    })
                }
                on @ (Ulint | Lword) => self.compare_unsigned(op, on, a, b),
                // So that -1 is less than any UDINT.
                on => self.combine(op, if on.is_integer() { Lint } else { on }, a, b),
            },
        }
    }

    /// No type holds both a `ULINT` and a negative number, so the sign is looked at apart.
    fn compare_unsigned(&mut self, op: Binary, on: Scalar, a: &Value, b: &Value) -> Option<Value> {
        let mut result = self.combine(op, on, a, b)?;
        for (value, is_first) in [(a, true), (b, false)] {
            if scalar_of(&value.ty)?.is_signed() {
                let zero = self.constant(Lint, 0);
                let holds_if_negative = op == Binary::Unequal || op != Binary::Equal && is_first;
                let (join, sign) = match holds_if_negative {
                    true => (Binary::Or, self.binary(Binary::Less, Lint, value, &zero)),
                    false => (Binary::And, self.binary(Binary::AtMost, Lint, &zero, value)),
                };
                result = self.binary(join, Bool, &result, &sign);
            }
        }
        Some(result)
    }

    pub fn arithmetic(&mut self, op: Binary, a: &Value, b: &Value) -> Option<Value> {
        use Binary::{Add, Divide, Modulo, Multiply, Subtract};
        match (op, self.common(a, b).filter(|on| on.is_number())) {
            (Add | Subtract | Multiply, Some(on)) if on.is_integer() => self.reckon(op, on, a, b),
            (Modulo, Some(on)) if on.is_real() => None,
            (Divide | Modulo, Some(on)) => Some(self.divide(op, promoted(on), a, b)),
            (_, common) => {
                let [a, b] = &[a, b].map(|it| self.checked(it));
                let Some(on) = common else { return self.with_times(op, a, b) };
                self.combine(op, if on.is_real() { on } else { Lreal }, a, b)
            }
        }
    }

    fn with_times(&mut self, op: Binary, a: &Value, b: &Value) -> Option<Value> {
        use Binary::{Add, Divide, Modulo, Multiply, Subtract};
        let thousand = self.constant(Lint, 1000);
        let (result, gives) = match (op, scalar_of(&a.ty)?, scalar_of(&b.ty)?) {
            (Add | Subtract | Modulo, Time, Time) | (Subtract, Tod, Tod) => {
                return self.combine(op, Time, a, b);
            }
            (Add | Subtract, Tod, Time) => {
                // With a day more, and no whole days in the time, the sum is never negative.
                let day = self.constant(Lint, DAY_MS);
                let (later, part) =
                    (self.binary(Add, Lint, a, &day), self.binary(Modulo, Lint, b, &day));
                let sum = self.binary(op, Lint, &later, &part);
                (self.binary(Modulo, Lint, &sum, &day), Tod)
            }
            (Multiply | Divide, Time, factor) | (Multiply, factor, Time) if factor.is_number() => {
                (self.combine(op, if factor.is_real() { Lreal } else { Time }, a, b)?, Time)
            }
            (Add | Subtract, Dt, Time) => {
                let seconds = self.binary(Divide, Lint, b, &thousand);
                (self.binary(op, Lint, a, &seconds), Dt)
            }
            (Subtract, Dt, Dt) | (Subtract, Date, Date) => {
                let seconds = self.binary(op, Lint, a, b);
                (self.binary(Multiply, Lint, &seconds, &thousand), Time)
            }
            _ => return None,
        };
        Some(self.cast(&result, scalar_of(&result.ty)?, gives))
    }
}

fn is_one_of_literals(written: &Expression<'_>) -> bool {
    match &written.form {
        Form::Literal(literal) => matches!(literal, Literal::Whole(_) | Literal::Real(_)),
        Form::Negate(operand) => is_one_of_literals(operand),
        Form::Call(call) if let Form::Name(name) = call.callee.form => {
            let selectors = match &*name.key() {
                "SEL" | "MUX" => 1,
                "MIN" | "MAX" | "MOVE" => 0,
                _ => return false,
            };
            call.arguments.iter().skip(selectors).all(|it| is_one_of_literals(&it.value))
        }
        _ => false,
    }
}

pub fn scalar_of(ty: &Type) -> Option<Scalar> {
    match *ty {
        Type::Scalar(scalar) => Some(scalar),
        Type::Enumeration(_) => Some(Dint),
        _ => None,
    }
}

/// Arithmetic is done in at least 32 bits, as on most controllers, so `Count * 1000 / 60` is right for an `INT`.
pub fn promoted(scalar: Scalar) -> Scalar {
    if scalar.bits() < 32 { Dint } else { scalar }
}

/// Whether both are written alike, and call nothing. They then have one value, by which `X <> X` is known.
pub fn is_same(a: &Expression<'_>, b: &Expression<'_>) -> bool {
    match (&a.form, &b.form) {
        (Form::Literal(a), Form::Literal(b)) => a == b,
        (Form::Name(a), Form::Name(b)) => a.key() == b.key(),
        (Form::Member(a, x), Form::Member(b, y)) | (Form::Typed(x, a), Form::Typed(y, b)) => {
            x.key() == y.key() && is_same(a, b)
        }
        (Form::Element(a, x), Form::Element(b, y)) => is_same(x, y) && is_same(a, b),
        (Form::Negate(a), Form::Negate(b)) => is_same(a, b),
        (Form::Binary(x, a), Form::Binary(y, b)) => {
            x == y && is_same(&a[1], &b[1]) && is_same(&a[0], &b[0])
        }
        _ => false,
    }
}
