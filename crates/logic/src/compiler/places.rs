//! Variables and their parts: where they are, and reading and writing them.

use super::emit::{Nature, Value};
use super::uses::NamedMember;
use super::*;
use crate::Scalar;
use crate::machine::{Binary, Op, TextFunction};
use crate::source::Noted;
use crate::syntax::{Class, Expression, Form};

#[derive(Clone)]
pub struct Place {
    pub ty: Type,
    pub at: Address,
    /// The address of the declared variable that it is part of.
    pub root: Address,
    /// The word that says how much further on it is, if that depends on an index or on what a call has passed.
    offset: Option<Address>,
    /// For a bit: the type of the whole, and the mask.
    bit: Option<(Scalar, u64)>,
    pub access: Access,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Free,
    Constant,
    /// It belongs to a function block, and is not one of its inputs.
    Private,
    /// A program's input. Every scan takes it from its point again, so an assignment would not last.
    Given,
    External(usize),
    /// A `VAR_IN_OUT`, or a part of one.
    Passed,
}

impl Place {
    pub fn new(ty: Type, at: Address, access: Access) -> Self {
        Self { ty, at, root: at, offset: None, bit: None, access }
    }

    /// The variable whose address is in this word.
    pub fn passed(ty: Type, word: Address) -> Self {
        Self { ty, at: 0, root: word, offset: Some(word), bit: None, access: Access::Passed }
    }

    pub fn is_a_bit(&self) -> bool {
        self.bit.is_some()
    }
}

impl<'a> Compiler<'a> {
    /// The names in an expression on its own are tags, of which `dP` and `DP` are two.
    pub fn key_of(&self, variable: &str) -> String {
        if self.is_lone { variable.into() } else { variable.to_ascii_uppercase() }
    }

    pub fn variable(&mut self, name: &Name<'_>) -> Option<Checked<Place>> {
        self.scope.get(&self.key_of(name.text)).cloned().or_else(|| self.global(name))
    }

    pub fn place(&mut self, expression: &'a Expression<'a>) -> Checked<Place> {
        let at = expression.at;
        self.nested(at, |it| match &expression.form {
            Form::Name(name) => it.variable(name).unwrap_or_else(|| it.undeclared(*name)),
            Form::Member(whole, name) => {
                let whole = it.place(whole)?;
                if matches!(whole.ty, Type::Scalar(_))
                    && let Some(bit) = it.number_of_a_bit(name)
                {
                    return it.bit(at, whole, bit);
                }
                let (ty, offset, is_private) = it.field(&whole.ty, *name)?;
                let is_input = !is_private;
                let is_private =
                    is_private && matches!(whole.access, Access::Free | Access::Passed);
                if let Type::Block(unit) = &whole.ty
                    && unit.has_statements
                {
                    let member = NamedMember { root: whole.root, unit: unit.number, at, is_input };
                    it.body.uses.named_members.push(member);
                }
                let access = if is_private { Access::Private } else { whole.access };
                Ok(Place { ty, at: whole.at + offset, access, ..whole })
            }
            Form::Element(array, index) => {
                let (array, position) = (it.place(array), it.whole(index));
                it.element(array?, index.at, &position?)
            }
            Form::Bit(whole, bit) => it.place(whole).and_then(|whole| it.bit(at, whole, *bit)),
            Form::Dereference => it.mistakes.note(at, "there are no pointers; use VAR_IN_OUT"),
            Form::Mistake => Err(Noted),
            _ => it.mistakes.note(at, "this must be a variable"),
        })
    }

    pub fn undeclared<T>(&mut self, name: Name<'_>) -> Checked<T> {
        let remedy = "declare it, in VAR_EXTERNAL if it is one of the unit's";
        self.mistakes.note(name.at, format!("there is no variable {name}; {remedy}"))
    }

    /// A place that is about to be written.
    pub fn target(&mut self, expression: &'a Expression<'a>) -> Checked<Place> {
        let place = self.place(expression)?;
        match place.access {
            Access::Constant => {
                self.mistakes.note(expression.at, "this is constant, and cannot be assigned")?
            }
            Access::Private => {
                self.mistakes.note(
                    expression.at,
                    "only a function block's inputs can be set from outside it",
                )?;
            }
            Access::Given => {
                let remedy =
                    "to change or clear it, make it one of the unit's `points`, in VAR_EXTERNAL";
                let problem = "only operators write a program's VAR_INPUT";
                self.mistakes.note(expression.at, format!("{problem}; {remedy}"))?;
            }
            Access::External(number) => self.externals[number].is_assigned = true,
            Access::Passed => self.body.uses.changes_an_argument = true,
            Access::Free => {}
        }
        self.body.uses.assigned.insert(place.root);
        Ok(place)
    }

    /// A member's type and offset, and whether it is for its function block alone to write.
    pub fn field(&mut self, whole: &Type, name: Name<'_>) -> Checked<(Type, u32, bool)> {
        let Some(field) = whole.fields().find(|it| it.is_called(name)) else {
            return self.mistakes.note(name.at, format!("{whole} has no member {name}"));
        };
        let is_private = matches!(whole, Type::Block(_)) && field.class != Class::Input;
        Ok((field.ty.clone().ok_or(Noted)?, field.offset, is_private))
    }

    fn element(&mut self, whole: Place, at: At, index: &Value) -> Checked<Place> {
        let Type::Array(array) = whole.ty.clone() else {
            return self.mistakes.note(at, format!("{} has no elements", whole.ty));
        };
        let (ty, low, count, stride) =
            (array.element.clone(), array.low, array.count, array.stride);
        if let Some(word) = self.known(index) {
            let position = word.wrapping_sub(low as u64);
            if position >= count.into() {
                return self
                    .mistakes
                    .note(at, format!("{} has no element {}", whole.ty, word as i64));
            }
            return Ok(Place { ty, at: whole.at + position as u32 * u32::from(stride), ..whole });
        }
        let offset = self.scratch(Scalar::Lint).at;
        self.body.at = at;
        self.emit(Op::Index { to: offset, index: index.at, low, count, stride });
        if let Some(b) = whole.offset {
            self.emit(Op::Binary { op: Binary::Add, on: Scalar::Lint, to: offset, a: offset, b });
        }
        Ok(Place { ty, offset: Some(offset), ..whole })
    }

    /// A constant may name a bit, as in `Status.Tripped`.
    fn number_of_a_bit(&mut self, name: &Name<'_>) -> Option<u64> {
        let Place { ty, at, access, .. } = self.variable(name)?.ok()?;
        let is_whole = matches!(ty, Type::Scalar(it) if it.is_integer());
        (is_whole && access == Access::Constant).then(|| self.image[at as usize])
    }

    fn bit(&mut self, at: At, whole: Place, bit: u64) -> Checked<Place> {
        match whole.ty {
            Type::Scalar(scalar) if scalar.is_integer() && bit < scalar.bits().into() => {
                Ok(Place { ty: Type::Scalar(Scalar::Bool), bit: Some((scalar, 1 << bit)), ..whole })
            }
            _ => self.mistakes.note(at, format!("{} has no bit {bit}", whole.ty)),
        }
    }

    pub fn load(&mut self, place: &Place) -> Checked<Value> {
        if let Some((scalar, mask)) = place.bit {
            let whole = self.load(&Place { ty: Type::Scalar(scalar), bit: None, ..*place })?;
            let mask = self.constant(scalar, mask);
            let masked = self.binary(Binary::And, scalar, &whole, &mask);
            return Ok(self.binary(Binary::Equal, scalar, &masked, &mask));
        }
        self.note_read(place);
        if place.offset.is_some() {
            let value = self.scratch_for(place.ty.clone())?;
            self.load_into(value.at, place);
            return Ok(value);
        }
        let nature =
            if place.access == Access::Constant { Nature::Constant } else { Nature::Variable };
        Ok(Value { ty: place.ty.clone(), at: place.at, nature, reckoned: None })
    }

    pub fn note_read(&mut self, place: &Place) {
        if let Access::External(number) = place.access {
            self.externals[number].is_read = true;
        }
        self.body.uses.read.insert(place.root);
    }

    /// Not for a bit.
    pub fn address_of(&mut self, place: &Place) -> Value {
        let first = self.constant(Scalar::Lint, place.at.into());
        let Some(at) = place.offset else { return first };
        let offset = Value::variable(Type::Scalar(Scalar::Lint), at);
        self.binary(Binary::Add, Scalar::Lint, &first, &offset)
    }

    /// Not for a bit.
    pub fn load_into(&mut self, to: Address, place: &Place) {
        let (from, words) = (place.at, place.ty.words());
        match place.offset {
            Some(offset) => self.emit(Op::Load { to, from, offset, words }),
            None => self.copy(to, from, words),
        }
    }

    /// The value has the place's type, or both are strings. It is not needed again.
    pub fn store(&mut self, place: &Place, value: &Value) -> Checked {
        if let Some((scalar, mask)) = place.bit {
            let place = Place { ty: Type::Scalar(scalar), bit: None, ..*place };
            let (old, others) = (self.load(&place)?, self.constant(scalar, scalar.wrap(!mask)));
            let (rest, mask) =
                (self.binary(Binary::And, scalar, &old, &others), self.constant(scalar, mask));
            let bit = self.binary(Binary::Multiply, scalar, value, &mask);
            let new = self.binary(Binary::Or, scalar, &rest, &bit);
            return self.store(&place, &new);
        }
        if !place.ty.is_same(&value.ty) {
            let fitted = self.scratch_for(place.ty.clone())?;
            self.text_op(TextFunction::Concat, &fitted, &[value]);
            return self.store(place, &fitted);
        }
        match place.offset {
            Some(offset) => self.emit(Op::Store {
                to: place.at,
                from: value.at,
                offset,
                words: place.ty.words(),
            }),
            None => self.put(place.at, value),
        }
        self.mark_assigned(place);
        Ok(())
    }

    pub fn mark_assigned(&mut self, place: &Place) {
        if let Some(&mark) = self.marks.get(&place.root) {
            let statement = self.constant(Scalar::Lint, self.code.ops.len() as u64 + 1);
            self.copy(mark, statement.at, 1);
        }
    }
}
