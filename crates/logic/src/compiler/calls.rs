//! Calls of functions and function blocks.

use super::emit::{Nature, Value};
use super::places::Access;
use super::types::Field;
use super::*;
use crate::machine::Op;
use crate::source::Noted;
use crate::syntax::{Argument, Call, Class, Form};

/// One parameter of a call: what goes in, and where its value goes afterwards.
struct Passing {
    at: At,
    parameter: Place,
    value: Option<Value>,
    target: Option<Place>,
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
        instance.iter().for_each(|instance| self.load_into(unit.frame, instance));
        for field in
            unit.fields.iter().filter(|it| given.iter().all(|(given, _)| given.name != it.name))
        {
            self.omitted(unit, field, call.callee.at)?;
        }
        for Passing { parameter, value, .. } in passings.iter().rev() {
            value.iter().try_for_each(|value| self.store(parameter, value))?;
            if let Some(&mark) = self.marks.get(&parameter.at) {
                let no = self.constant(Scalar::Bool, 0);
                self.copy(mark, no.at, 1);
            }
        }
        self.emit(Op::Call(unit.entry()));
        if let Some(calls) = self.calls.get_mut(self.body.number) {
            calls.push((unit.number, call.callee.at));
        }
        if let Some(instance) = instance {
            self.store(
                &instance,
                &Value { ty: instance.ty.clone(), at: unit.frame, nature: Nature::Variable },
            )?;
        }
        for Passing { at, parameter, target, .. } in &passings {
            let Some(target) = target else { continue };
            // To hand back what was passed is no assignment, and must not keep a valve open.
            let ty = Type::Scalar(Scalar::Bool);
            let mark = self.marks.get(&parameter.at);
            let mark = mark.map(|&at| Value { ty, at, nature: Nature::Variable });
            let unassigned = mark.map(|mark| self.jump_if(&mark, false));
            let value = self.load(parameter).and_then(|it| self.convert(*at, &it, &target.ty))?;
            self.store(target, &value)?;
            self.land(unassigned);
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
            match unit.fields.iter().filter(fits).find(|it| it.name.eq_ignore_ascii_case(name.text))
            {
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
        let target =
            (field.class != Class::Input).then(|| self.target(&argument.value)).transpose()?;
        let value = match (field.class, &target) {
            (Class::InOut, Some(target)) if !target.ty.is_same(&ty) => {
                return self.mistakes.note(
                    at,
                    format!("this is {}, but `{}` must be exactly {ty}", target.ty, field.name),
                );
            }
            (Class::InOut, Some(target)) => Some(self.load(target)?),
            (_, Some(_)) => None,
            (_, None) => Some(self.value_of(&argument.value, &ty)?),
        };
        Ok(Passing {
            at,
            parameter: Place::new(ty, unit.frame + field.offset, Access::Free),
            value,
            target,
        })
    }
}
