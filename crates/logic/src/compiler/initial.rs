//! Initial values, and other expressions that must be constant.

use super::emit::{Nature, Value};
use super::*;
use crate::machine::Text;
use crate::syntax::{Expression, Initial};

impl<'a> Compiler<'a> {
    pub fn initialise(
        &mut self,
        ty: &Type,
        words: &mut [u64],
        initial: &'a Initial<'a>,
    ) -> Checked {
        match (initial, ty) {
            (Initial::Value(expression), _) => {
                let value = self.constant_of(expression, ty)?;
                match (ty, &value.ty) {
                    (&Type::Text(capacity), &Type::Text(own)) => {
                        let bytes = Text { at: value.at, capacity: own }.read(&self.image);
                        Text { at: 0, capacity }.write(words, &bytes);
                    }
                    _ => words.copy_from_slice(&self.image[value.at as usize..][..words.len()]),
                }
                Ok(())
            }
            (Initial::List(at, items), Type::Array(_)) => {
                self.nested(*at, |it| it.initialise_array(*at, ty, words, items))
            }
            (Initial::Members(at, members), Type::Structure(_) | Type::Block(_)) => {
                for (name, initial) in members {
                    let (ty, offset, _) = self.field(ty, *name)?;
                    let words = &mut words[offset as usize..][..ty.words() as usize];
                    self.nested(*at, |it| it.initialise(&ty, words, initial))?;
                }
                Ok(())
            }
            (Initial::List(at, _) | Initial::Members(at, _), _) => {
                self.mistakes.note(*at, format!("this is not a value for {ty}"))
            }
        }
    }

    /// One list may run through all the dimensions, or each may have its own.
    fn initialise_array(
        &mut self,
        at: At,
        mut ty: &Type,
        mut words: &mut [u64],
        items: &'a [(u64, Initial<'a>)],
    ) -> Checked {
        while let Type::Array(array) = ty {
            ty = &array.element;
            if matches!(items[0].1, Initial::List(..)) {
                break;
            }
        }
        let size = ty.words() as usize;
        for (count, initial) in items {
            let wanted = (*count as usize).saturating_mul(size);
            let Some((filled, rest)) = words.split_at_mut_checked(wanted) else {
                return self.mistakes.note(at, "there are more values than elements; remove some");
            };
            if let Some((first, others)) = filled.split_at_mut_checked(size) {
                self.initialise(ty, first, initial)?;
                for other in others.chunks_mut(size) {
                    other.copy_from_slice(first);
                }
            }
            words = rest;
        }
        Ok(())
    }

    pub fn constant_of(&mut self, expression: &'a Expression<'a>, ty: &Type) -> Checked<Value> {
        let value = self.value_of(expression, ty)?;
        if value.nature == Nature::Variable {
            return self.mistakes.note(expression.at, "this must be constant; use VAR CONSTANT");
        }
        Ok(value)
    }

    pub fn whole_within(
        &mut self,
        it: &'a Expression<'a>,
        least: i128,
        greatest: i128,
    ) -> Checked<i128> {
        let value = self.constant_of(it, &Type::Scalar(crate::Scalar::Lint))?;
        let whole = i128::from(self.image[value.at as usize] as i64);
        if !(least..=greatest).contains(&whole) {
            return self
                .mistakes
                .note(it.at, format!("this is {whole}; keep it from {least} to {greatest}"));
        }
        Ok(whole)
    }
}
