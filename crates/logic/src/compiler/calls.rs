//! Calls of functions and function blocks.

use super::emit::Value;
use super::places::Access;
use super::types::Field;
use super::uses::SkippableCall;
use super::*;
use crate::Scalar::Ulint;
use crate::machine::{Binary, Op};
use crate::source::Noted;
use crate::syntax::{Argument, Call, Class, Expression, Form};

/// One parameter of a call.
struct Passing {
    at: At,
    parameter: Place,
    way: Way,
}

enum Way {
    In(Value),
    Out(Place),
    /// A bit has no address, so a `stand_in` is passed for it.
    InOut {
        target: Place,
        address: Value,
        stand_in: Option<Value>,
    },
}

impl<'a> Compiler<'a> {
    /// A variable may have the name of a function, as `Hour` often has.
    pub fn call(&mut self, call: &'a Call<'a>) -> Checked<Option<Value>> {
        if let Form::Name(name) = call.callee.form
            && !matches!(self.variable(&name), Some(Ok(Place { ty: Type::Block(_), .. }) | Err(_)))
        {
            return match self.names.units.get(&name.key()) {
                Some(&unit) if unit.kind == UnitKind::Function => {
                    self.unit(unit).and_then(|unit| self.invoke(&unit, None, call))
                }
                Some(_) => self
                    .mistakes
                    .note(name.at, format!("{name} is not a function; call an instance of it")),
                None => self.builtin(name, &call.arguments).map(Some),
            };
        }
        let instance = self.target(&call.callee)?;
        match instance.ty.clone() {
            Type::Block(unit) => self.invoke(&unit, Some(instance), call),
            ty => self.mistakes.note(call.callee.at, format!("{ty} cannot be called")),
        }
    }

    /// Every argument is worked out before the frame is touched, since one may call the same function.
    fn invoke(
        &mut self,
        unit: &Unit,
        instance: Option<Place>,
        call: &'a Call<'a>,
    ) -> Checked<Option<Value>> {
        let given = self.match_arguments(unit, call)?;
        let passings: Vec<_> =
            given.iter().map(|(field, it)| self.passing(unit, field, it)).collect();
        let passings = passings.into_iter().collect::<Checked<Vec<_>>>()?;
        self.body.at = call.callee.at;
        for instance in instance.iter() {
            self.load_into(unit.frame, instance);
        }
        for field in
            unit.fields.iter().filter(|it| given.iter().all(|(given, _)| given.name != it.name))
        {
            self.omitted(unit, field, call.callee.at)?;
        }
        for passing in passings.iter().rev() {
            self.pass_in(passing)?;
            if let (Some(instance), Way::InOut { target, .. }) = (&instance, &passing.way) {
                self.follow_into_the_frame(unit, instance, target, passing.parameter.at);
            }
        }
        self.emit(Op::Call(unit.entry()));
        if let Some(calls) = self.calls.get_mut(self.body.number) {
            calls.push((unit.number, call.callee.at));
        }
        if self.body.is_skippable {
            let has_outputs = passings.iter().any(|it| matches!(it.way, Way::Out(_)));
            let call = SkippableCall { callee: unit.number, at: call.callee.at, has_outputs };
            self.body.uses.skippable_calls.push(call);
        }
        if let Some(instance) = instance {
            self.body.uses.called.insert(instance.root);
            self.store(&instance, &Value::variable(instance.ty.clone(), unit.frame))?;
        }
        // What the body has assigned came first, and the outputs are assigned after it.
        let (outputs, others): (Vec<_>, _) =
            passings.iter().partition(|it| matches!(it.way, Way::Out(_)));
        for passing in others.into_iter().chain(outputs) {
            self.pass_back(passing)?;
        }
        unit.fields
            .iter()
            .find(|it| it.class == Class::Result)
            .map(|it| self.result(unit, it))
            .transpose()
    }

    fn result(&mut self, unit: &Unit, field: &Field) -> Checked<Value> {
        let result = self.scratch_for(field.ty.clone().ok_or(Noted)?)?;
        self.copy(result.at, unit.frame + field.offset, field.words);
        Ok(result)
    }

    /// An instance keeps an input from its last call. A function's has its initial value.
    fn omitted(&mut self, unit: &Unit, field: &Field, at: At) -> Checked {
        match (field.class, unit.kind) {
            (Class::InOut, _) => self
                .mistakes
                .note(at, format!("`{}` needs `{}`; pass it", unit.name, field.name))?,
            (Class::Input, UnitKind::Function) => {
                self.copy(unit.frame + field.offset, unit.default_of(field.offset), field.words);
            }
            _ => {}
        }
        Ok(())
    }

    fn match_arguments<'u>(
        &mut self,
        unit: &'u Unit,
        call: &'a Call<'a>,
    ) -> Checked<Vec<(&'u Field, &'a Argument<'a>)>> {
        let goes_in = |field: &&Field| matches!(field.class, Class::Input | Class::InOut);
        let (mut in_order, mut given) =
            (unit.fields.iter().filter(goes_in), Vec::<(&Field, _)>::new());
        let takes = format!("`{}` takes {} arguments", unit.name, in_order.clone().count());
        for argument in &call.arguments {
            let Some(name) = argument.name else {
                let field = in_order
                    .next()
                    .map_or_else(|| self.mistakes.note(argument.value.at, &takes), Ok);
                let field = field?;
                if given.iter().any(|(other, _)| other.name == field.name) {
                    return self
                        .mistakes
                        .note(argument.value.at, "this follows a named argument; name it too");
                }
                given.push((field, argument));
                continue;
            };
            let fits = |field: &&Field| {
                if argument.is_output { field.class == Class::Output } else { goes_in(field) }
            };
            match unit.fields.iter().filter(fits).find(|it| it.is_called(name)) {
                Some(field) if given.iter().all(|(other, _)| other.name != field.name) => {
                    given.push((field, argument))
                }
                Some(_) => self.mistakes.add(name.at, format!("{name} is given twice; remove one")),
                None => {
                    let what = if argument.is_output { "output" } else { "input" };
                    self.mistakes.add(name.at, format!("`{}` has no {what} {name}", unit.name));
                }
            }
        }
        let is_positional =
            !call.arguments.is_empty() && call.arguments.iter().all(|it| it.name.is_none());
        if is_positional && unit.kind == UnitKind::Function && in_order.next().is_some() {
            return self
                .mistakes
                .note(call.callee.at, takes + "; give them all, or name those that you give");
        }
        Ok(given)
    }

    fn passing(
        &mut self,
        unit: &Unit,
        field: &Field,
        argument: &'a Argument<'a>,
    ) -> Checked<Passing> {
        let (at, ty) = (argument.value.at, field.ty.clone().ok_or(Noted)?);
        let way = match field.class {
            Class::Input => Way::In(self.value_of(&argument.value, &ty)?),
            Class::InOut => self.by_address(field, &ty, &argument.value)?,
            _ => {
                let target = self.target(&argument.value)?;
                self.body.uses.called.insert(target.root);
                Way::Out(target)
            }
        };
        Ok(Passing { at, parameter: Place::new(ty, unit.frame + field.offset, Access::Free), way })
    }

    fn by_address(
        &mut self,
        field: &Field,
        ty: &Type,
        argument: &'a Expression<'a>,
    ) -> Checked<Way> {
        let target = self.target(argument)?;
        if !target.ty.is_same(ty) {
            let problem =
                format!("this is {}, but `{}` must be exactly {ty}", target.ty, field.name);
            return self.mistakes.note(argument.at, problem);
        }
        self.note_read(&target);
        self.body.uses.called.insert(target.root);
        if !target.is_a_bit() {
            return Ok(Way::InOut { address: self.address_of(&target), target, stand_in: None });
        }
        let (bit, stand_in) = (self.load(&target)?, self.scratch(Scalar::Bool));
        self.put(stand_in.at, &bit);
        let address = self.constant(Scalar::Lint, stand_in.at.into());
        Ok(Way::InOut { target, address, stand_in: Some(stand_in) })
    }

    fn pass_in(&mut self, Passing { parameter, way, .. }: &Passing) -> Checked {
        match way {
            Way::In(value) => self.store(parameter, value)?,
            Way::Out(_) => {}
            Way::InOut { address, .. } => {
                self.copy(parameter.at, address.at, 1);
                if let Some(&mark) = self.marks.get(&parameter.at) {
                    let no = self.constant(Scalar::Bool, 0);
                    self.copy(mark, no.at, 1);
                }
            }
        }
        Ok(())
    }

    /// An instance runs in its block's frame. If the address in `word` is of a part of it, that must go there too.
    fn follow_into_the_frame(
        &mut self,
        unit: &Unit,
        instance: &Place,
        target: &Place,
        word: Address,
    ) {
        let is_either_passed = [instance, target].iter().any(|it| it.access == Access::Passed);
        if instance.root != target.root && !is_either_passed {
            return;
        }
        let (address, first) =
            (Value::variable(Type::Scalar(Ulint), word), self.address_of(instance));
        let offset = self.binary(Binary::Subtract, Ulint, &address, &first);
        let [words, frame] =
            [instance.ty.words(), unit.frame].map(|it| self.constant(Ulint, it.into()));
        let is_inside = self.binary(Binary::Less, Ulint, &offset, &words);
        let outside = self.jump_if(&is_inside, false);
        self.emit(Op::Binary { op: Binary::Add, on: Ulint, to: word, a: frame.at, b: offset.at });
        self.land([outside]);
    }

    fn pass_back(&mut self, Passing { at, parameter, way }: &Passing) -> Checked {
        match way {
            Way::In(_) => {}
            Way::Out(target) => {
                let value =
                    self.load(parameter).and_then(|it| self.convert(*at, &it, &target.ty))?;
                self.store(target, &value)?;
            }
            // Merely to pass a valve is no assignment, and must not keep it open.
            Way::InOut { target, stand_in, .. } => {
                let Some(&at) = self.marks.get(&parameter.at) else { return Ok(()) };
                let mark = Value::variable(Type::Scalar(Scalar::Bool), at);
                let unassigned = self.jump_if(&mark, false);
                match stand_in {
                    Some(stand_in) => self.store(target, stand_in)?,
                    None => self.mark_assigned(target),
                }
                self.land([unassigned]);
            }
        }
        Ok(())
    }
}
