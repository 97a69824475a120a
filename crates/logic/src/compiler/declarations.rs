//! Types, globals and externals, each resolved when it is first used.

use std::collections::HashMap;
use std::sync::Arc;

use super::emit::MOST_WORDS;
use super::places::Access;
use super::types::{Array, Field};
use super::*;
use crate::source::Noted;
use crate::syntax::{Class, Expression, Span};
use crate::{Enumeration, Scalar};

/// What a `STRING` holds if its declaration does not say.
pub const USUAL_CAPACITY: u8 = 80;
/// Every declaration spells out its initial value, so a short text could ask for gigabytes.
const MOST_WORDS_DESCRIBED: usize = 64 * MOST_WORDS;

/// By key. An entry is `None` while it is being worked out.
pub type Cache<T> = HashMap<String, Option<Checked<T>>>;

impl<'a> Compiler<'a> {
    /// Works something out once, outside any unit.
    pub fn once<T: Clone>(
        &mut self,
        name: Name<'_>,
        cache: fn(&mut Self) -> &mut Cache<T>,
        resolve: impl FnOnce(&mut Self) -> Checked<T>,
    ) -> Checked<T> {
        match cache(self).get(&name.key()) {
            Some(Some(known)) => return known.clone(),
            Some(None) => return self.mistakes.note(name.at, format!("{name} is made of itself")),
            None => _ = cache(self).insert(name.key(), None),
        }
        let scope = std::mem::take(&mut self.scope);
        let resolved = self.nested(name.at, resolve);
        self.scope = scope;
        cache(self).insert(name.key(), Some(resolved.clone()));
        resolved
    }

    /// A mistake in the initial value leaves the variable usable.
    pub fn declared(&mut self, declaration: &'a Declaration<'a>) -> Checked<Declared> {
        let at = declaration.names[0].at;
        let written = declaration.ty.as_ref().map_err(|&noted| noted)?;
        let mut declared = self.nested(at, |it| it.resolve(written))?;
        self.describe(at, declared.initial.len().saturating_mul(declaration.names.len()))?;
        if declared.depth > syntax::DEEPEST {
            return self.mistakes.note(at, "this type is nested too deeply");
        }
        if declaration.tag.is_some() && declaration.class != Class::External {
            self.mistakes.add(at, "only a VAR_EXTERNAL can have AT");
        }
        if let Some(initial) = &declaration.initial {
            _ = self.initialise(&declared.ty, &mut declared.initial, initial);
        }
        Ok(declared)
    }

    fn describe(&mut self, at: At, words: usize) -> Checked {
        self.refuse_if_large(at, words)?;
        self.words_described += words;
        if self.words_described > MOST_WORDS_DESCRIBED {
            return self
                .mistakes
                .note(at, "there are too many large declarations; make them smaller");
        }
        Ok(())
    }

    fn resolve(&mut self, written: &'a TypeName<'a>) -> Checked<Declared> {
        match written {
            TypeName::Named(name) => self.named_type(*name),
            TypeName::Text(capacity) => {
                let given = capacity.as_ref().map(|it| self.whole_within(it, 1, u8::MAX.into()));
                Ok(blank(Type::Text(given.transpose()?.map_or(USUAL_CAPACITY, |it| it as u8))))
            }
            TypeName::Array(at, spans, element) => {
                let element = self.nested(*at, |it| it.resolve(element))?;
                spans.iter().try_rfold(element, |element, span| self.array(span, element))
            }
            TypeName::Structure(members) => self.structure(members),
            TypeName::Enumeration(members) => self.enumeration(members),
            TypeName::Pointer(at) => {
                self.mistakes.note(*at, "there are no pointers; use VAR_IN_OUT")
            }
        }
    }

    pub fn named_type(&mut self, name: Name<'a>) -> Checked<Declared> {
        if let Ok(scalar) = name.text.parse() {
            return Ok(blank(Type::Scalar(scalar)));
        }
        if let Some(&declaration) = self.names.types.get(&name.key()) {
            return self.once(name, |it| &mut it.types, |it| it.declared(declaration));
        }
        match self.names.units.get(&name.key()) {
            Some(&written) if written.kind == UnitKind::FunctionBlock => {
                let unit = self.unit(written)?;
                Ok(Declared {
                    initial: unit.instance.clone(),
                    depth: unit.depth,
                    ty: Type::Block(unit),
                })
            }
            _ => self.mistakes.note(name.at, format!("there is no type or function block {name}")),
        }
    }

    fn array(&mut self, span: &'a Span<'a>, element: Declared) -> Checked<Declared> {
        let Some(high) = &span.high else {
            return self.mistakes.note(span.low.at, "an array has two bounds, as in ARRAY[1..10]");
        };
        let (least, greatest) = Scalar::Dint.range();
        let low = self.whole_within(&span.low, least, greatest)?;
        let count = self.whole_within(high, low, greatest)? - low + 1;
        self.describe(high.at, (count as usize).saturating_mul(element.initial.len()))?;
        let (count, stride) = (count as u16, element.initial.len() as u16);
        Ok(Declared {
            ty: Type::Array(Array { low: low as i32, count, element: element.ty, stride }.into()),
            initial: element.initial.repeat(count.into()),
            depth: element.depth + 1,
        })
    }

    fn structure(&mut self, members: &'a [Declaration<'a>]) -> Checked<Declared> {
        let (mut fields, mut initial, mut depth) = (Vec::<Field>::new(), Vec::new(), 0);
        for declaration in members {
            let declared = self.declared(declaration).ok();
            for &name in &declaration.names {
                self.refuse_twins(name, fields.iter().map(|it| &*it.name));
                fields.push(Field::of(name, Class::Local, declared.as_ref(), &mut initial));
                self.refuse_if_large(name.at, initial.len())?;
            }
            depth = depth.max(declared.map_or(0, |it| it.depth));
        }
        let ty = Type::Structure(fields.into());
        initial.resize(ty.words() as usize, 0);
        Ok(Declared { ty, initial, depth: depth + 1 })
    }

    fn enumeration(
        &mut self,
        written: &'a [(Name<'a>, Option<Expression<'a>>)],
    ) -> Checked<Declared> {
        let mut members = Vec::<(String, i32)>::new();
        for (name, value) in written {
            self.refuse_twins(*name, members.iter().map(|(name, _)| &**name));
            let value = match value {
                Some(value) => self.whole_within(value, i16::MIN.into(), i16::MAX.into())? as i32,
                None => members.last().map_or(0, |(_, last)| last + 1),
            };
            members.push((name.text.into(), value));
        }
        let initial = vec![members[0].1 as u64];
        Ok(Declared { ty: Type::Enumeration(Arc::new(Enumeration(members))), initial, depth: 0 })
    }

    fn refuse_twins<'n>(&mut self, name: Name<'_>, mut others: impl Iterator<Item = &'n str>) {
        if others.any(|other| other.eq_ignore_ascii_case(name.text)) {
            self.mistakes.add(name.at, format!("{name} is declared twice; rename one"));
        }
    }

    /// Each program has globals of its own.
    pub fn global(&mut self, used: &Name<'_>) -> Option<Checked<Place>> {
        let &(name, declaration) = self.names.globals.get(&used.key())?;
        let resolve = |it: &mut Self| {
            let declared = it.declared(declaration)?;
            let place = it.place_for(name, declaration.class, declared)?;
            if declaration.class == Class::Global {
                it.kept_globals.push((name.text, place.clone()));
            }
            Ok(place)
        };
        Some(self.once(name, |it| &mut it.globals, resolve))
    }

    /// Memory of its own for a global or a constant.
    pub fn place_for(
        &mut self,
        name: Name<'_>,
        class: Class,
        declared: Declared,
    ) -> Checked<Place> {
        let access = if class == Class::Constant { Access::Constant } else { Access::Free };
        Ok(Place::new(declared.ty, self.allocate(name.at, &declared.initial)?, access))
    }

    /// Units that name the same external share it.
    pub fn external(&mut self, name: Name<'a>, tag: Option<&str>, ty: Type) -> Checked<Place> {
        let key = self.key_of(name.text);
        let known = self.externals.iter().position(|it| self.key_of(&it.name) == key);
        let place = match (self.global(&name), known, &ty) {
            (Some(global), ..) => global?,
            (None, Some(known), _) if tag.is_some_and(|it| it != self.externals[known].tag()) => {
                let problem = format!("{name} stands for another tag elsewhere; rename one");
                return self.mistakes.note(name.at, problem);
            }
            (None, Some(known), _) => self.place_of_external(known),
            (None, None, &Type::Scalar(scalar)) => self.new_external(name, tag, scalar)?,
            (None, None, _) => {
                let problem =
                    format!("{name} stands for a point or an actuator, so it cannot be {ty}");
                return self
                    .mistakes
                    .note(name.at, problem + "; make it a number, a BOOL or a TIME");
            }
        };
        if !place.ty.is_same(&ty) {
            self.mistakes.add(name.at, format!("{name} is {} elsewhere; use one type", place.ty));
            return Err(Noted);
        }
        Ok(place)
    }

    fn new_external(
        &mut self,
        name: Name<'_>,
        tag: Option<&str>,
        scalar: Scalar,
    ) -> Checked<Place> {
        let At { file, line, column } = name.at;
        let file = self.sources.get(file).map_or("", |it| it.name).into();
        let address = self.allocate(name.at, &[0; External::ASSIGNED as usize + 1])?;
        self.marks.insert(address, address + External::ASSIGNED);
        self.externals.push(External {
            name: name.text.into(),
            tag: tag.map(String::from),
            scalar,
            is_read: false,
            is_assigned: false,
            is_guarded: false,
            place: Mistake { file, line, column, message: String::new() },
            address,
        });
        Ok(self.place_of_external(self.externals.len() - 1))
    }

    fn place_of_external(&self, number: usize) -> Place {
        let External { scalar, address, .. } = self.externals[number];
        Place::new(Type::Scalar(scalar), address, Access::External(number))
    }
}

impl Field {
    /// One that follows the `words` so far, to which it adds its own.
    pub fn of(
        name: Name<'_>,
        class: Class,
        declared: Option<&Declared>,
        words: &mut Vec<u64>,
    ) -> Self {
        let (offset, ty) = (words.len() as u32, declared.map(|it| it.ty.clone()));
        words.extend(declared.iter().flat_map(|it| &it.initial));
        Self { name: name.text.into(), class, ty, offset, words: words.len() as u32 - offset }
    }
}

fn blank(ty: Type) -> Declared {
    Declared { initial: vec![0; ty.words() as usize], ty, depth: 0 }
}
