//! Expressions, and the conversions that need not be written.

use super::emit::{Jump, Nature, Value};
use super::operators::Logical;
use super::*;
use crate::Scalar;
use crate::machine::Text;
use crate::source::Noted;
use crate::syntax::{Expression, Form, Literal};

impl<'a> Compiler<'a> {
    pub fn expression(&mut self, expression: &'a Expression<'a>) -> Checked<Value> {
        self.unchecked(expression).map(|value| self.checked(&value))
    }

    /// The same, though it [may overflow](Value::may_overflow).
    pub fn unchecked(&mut self, expression: &'a Expression<'a>) -> Checked<Value> {
        let at = expression.at;
        self.nested(at, |it| match &expression.form {
            Form::Literal(literal) => it.literal(at, literal),
            Form::Typed(ty, value) => {
                let ty = it.named_type(*ty)?.ty;
                it.member_of(&ty, value).map_or_else(|| it.constant_of(value, &ty), Ok)
            }
            Form::Name(name) if it.variable(name).is_none() => it.lone_member(*name, expression),
            Form::Member(whole, member) if it.is_a_type(whole) => it.qualified(whole, *member),
            Form::Negate(operand) => it.unchecked(operand).and_then(|value| it.negate(at, &value)),
            Form::Not(operand) => it.unchecked(operand).and_then(|value| it.not(at, &value)),
            Form::Binary(operator, operands) => it.operation(at, *operator, operands),
            Form::Call(call) => match it.call(call)? {
                Some(result) => Ok(result),
                None => it.mistakes.note(at, "this call gives no value; make it a statement"),
            },
            _ => it.place(expression).and_then(|place| it.load(&place)),
        })
    }

    /// Where `ty` is wanted, a member of it needs no prefix even if other enumerations have one of that name.
    /// The value is [unchecked](Self::unchecked).
    pub fn expecting(&mut self, expression: &'a Expression<'a>, ty: &Type) -> Checked<Value> {
        let is_variable =
            matches!(&expression.form, Form::Name(name) if self.variable(name).is_some());
        let member = self.member_of(ty, expression).filter(|_| !is_variable);
        member.map_or_else(|| self.unchecked(expression), Ok)
    }

    pub fn value_of(&mut self, expression: &'a Expression<'a>, ty: &Type) -> Checked<Value> {
        let value = self.expecting(expression, ty)?;
        self.convert(expression.at, &value, ty)
    }

    pub fn whole(&mut self, expression: &'a Expression<'a>) -> Checked<Value> {
        self.value_of(expression, &Type::Scalar(Scalar::Lint))
    }

    /// Jumps that are taken if the condition `is` so. `AND` and `OR` stop once the answer is known.
    pub fn branch(&mut self, condition: &'a Expression<'a>, is: bool) -> Vec<Jump> {
        match &condition.form {
            Form::Not(inner) => self.branch(inner, !is),
            Form::Binary(operator, operands) if let Some(logical) = Logical::of(*operator) => {
                let early = self.branch(&operands[0], logical.decided_by);
                let mut jumps =
                    self.skippably(!logical.is_explicit, |it| it.branch(&operands[1], is));
                if logical.decided_by == is {
                    jumps.extend(early)
                } else {
                    self.land(early)
                }
                jumps
            }
            _ => {
                let value = self.value_of(condition, &Type::Scalar(Scalar::Bool));
                value.iter().map(|value| self.jump_if(value, is)).collect()
            }
        }
    }

    /// Whole numbers go into each other and into reals, and reals into each other. A string is left as it is.
    pub fn convert(&mut self, at: At, value: &Value, ty: &Type) -> Checked<Value> {
        let (from, into) = match (&value.ty, ty) {
            (Type::Text(_), Type::Text(_)) => return Ok(value.clone()),
            (Type::Enumeration(_), &Type::Scalar(into)) if into.is_integer() => {
                (Scalar::Dint, into)
            }
            (&Type::Scalar(from), &Type::Scalar(into)) => (from, into),
            (from, into) if from.is_same(into) => return Ok(value.clone()),
            (from, into) => {
                return self.mistakes.note(at, format!("this is {from}, where {into} is needed"));
            }
        };
        let literal = self.whole_literal(value);
        match literal {
            Some(whole) if into.is_integer() && !into.holds(whole) => {
                self.mistakes.note(at, format!("{whole} does not fit in {into}; use a wider type"))
            }
            Some(0 | 1) if into == Scalar::Bool => Ok(self.cast(value, from, into)),
            _ if from.is_integer() && into.is_number() => Ok(self.assignable(value, from, into)),
            _ if from == into || from.is_real() && into.is_real() => {
                Ok(self.cast(value, from, into))
            }
            _ => {
                let is_literal = value.nature == Nature::Literal;
                let what = if is_literal { "a plain number".into() } else { from.to_string() };
                self.mistakes.note(
                    at,
                    format!("this is {what}, where {into} is needed; convert it with TO_{into}"),
                )
            }
        }
    }

    pub fn whole_literal(&self, value: &Value) -> Option<i128> {
        match value.ty {
            Type::Scalar(scalar) if scalar.is_integer() && value.nature == Nature::Literal => {
                self.known(value).map(|word| scalar.whole(word))
            }
            _ => None,
        }
    }

    fn literal(&mut self, at: At, literal: &Literal) -> Checked<Value> {
        let (scalar, word) = match *literal {
            Literal::Whole(whole) if whole > i64::MAX as u64 => (Scalar::Ulint, whole),
            Literal::Whole(whole) => (Scalar::Lint, whole),
            Literal::Real(real) => (Scalar::Lreal, real.to_bits()),
            Literal::Of(scalar, word) => return Ok(self.constant(scalar, word)),
            Literal::Text(ref bytes) => return self.text_literal(at, bytes),
        };
        Ok(Value { nature: Nature::Literal, ..self.constant(scalar, word) })
    }

    fn text_literal(&mut self, at: At, bytes: &[u8]) -> Checked<Value> {
        let Ok(capacity) = u8::try_from(bytes.len()) else {
            return self.mistakes.note(at, "a string has at most 255 characters; split it up");
        };
        let at = self.allocate(at, &vec![0; Text::words(capacity) as usize])?;
        Text { at, capacity }.write(&mut self.image, bytes);
        Ok(Value { ty: Type::Text(capacity), at, nature: Nature::Constant, reckoned: None })
    }

    fn member_of(&mut self, ty: &Type, expression: &Expression<'_>) -> Option<Value> {
        let Form::Name(name) = expression.form else { return None };
        self.member_named(ty, name)
    }

    fn member_named(&mut self, ty: &Type, name: Name<'_>) -> Option<Value> {
        let Type::Enumeration(members) = ty else { return None };
        Some(Value {
            ty: ty.clone(),
            ..self.constant(Scalar::Dint, members.value_of(name.text)? as u64)
        })
    }

    fn lone_member(&mut self, name: Name<'a>, expression: &Expression<'_>) -> Checked<Value> {
        match self.names.members.get(&name.key()).map(Vec::as_slice) {
            Some(&[owner]) => self
                .named_type(owner)
                .and_then(|it| self.member_of(&it.ty, expression).ok_or(Noted)),
            Some(&[first, ..]) => {
                let remedy = format!("say which, as in {}#{}", first.text, name.text);
                self.mistakes.note(name.at, format!("several enumerations have {name}; {remedy}"))
            }
            _ => self.undeclared(name),
        }
    }

    fn is_a_type(&mut self, expression: &Expression<'_>) -> bool {
        let Form::Name(name) = &expression.form else { return false };
        self.names.types.contains_key(&name.key()) && self.variable(name).is_none()
    }

    /// `Phase.Idle`, as many systems write `Phase#Idle`.
    fn qualified(&mut self, owner: &Expression<'a>, member: Name<'_>) -> Checked<Value> {
        let Form::Name(owner) = owner.form else { return Err(Noted) };
        let ty = self.named_type(owner)?.ty;
        match self.member_named(&ty, member) {
            Some(value) => Ok(value),
            None => self.mistakes.note(member.at, format!("{owner} has no member {member}")),
        }
    }
}
