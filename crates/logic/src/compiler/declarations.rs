//! Types and globals, each resolved when it is first used.

use std::collections::HashMap;
use std::sync::Arc;

use super::emit::MOST_WORDS;
use super::places::Access;
use super::types::{Array, Field};
use super::*;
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
        } else if let (TypeName::Enumeration(..), Type::Enumeration(members)) =
            (written, &declared.ty)
        {
            self.refuse_two_starts(at, members);
        }
        if declaration.edge.is_some()
            && (declaration.class != Class::Input
                || !matches!(declared.ty, Type::Scalar(Scalar::Bool)))
        {
            return self.mistakes.note(at, "only a BOOL in VAR_INPUT can have an edge; use R_TRIG");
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
            TypeName::Enumeration(members, base) => self.enumeration(members, *base),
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
        match self.unit_named(name) {
            Some(written) if written.kind == UnitKind::FunctionBlock => {
                if written.name.at.file == self.sources.len() {
                    self.check_standard_block(name)?;
                }
                let unit = self.unit(written)?;
                Ok(Declared {
                    initial: unit.instance.clone(),
                    depth: unit.depth,
                    ty: Type::Block(unit),
                })
            }
            None if name.key() == "BIT" => Ok(blank(Type::Scalar(Scalar::Bool))),
            _ => self.mistakes.note(name.at, format!("there is no type or function block {name}")),
        }
    }

    /// OpenPLC has versions of its own of some standard blocks.
    fn unit_named(&self, name: Name<'_>) -> Option<&'a syntax::Unit<'a>> {
        let unit = *self.names.units.get(&name.key())?;
        let is_standard = unit.name.at.file == self.sources.len();
        if is_standard
            && self.dialect_at(name.at) == Some(Dialect::OpenPlc)
            && let Some(&its_own) =
                self.names.units.get(&format!("{}{}", name.key(), standard::OF_OPENPLC))
        {
            return Some(its_own);
        }
        Some(unit)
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
            self.refuse_an_address(declaration);
            for &name in &declaration.names {
                self.refuse_twins(name, fields.iter().map(|it| &*it.name));
                fields.push(Field {
                    packing: declaration.packing,
                    is_a_bit: matches!(declaration.ty, Ok(TypeName::Named(it)) if it.key() == "BIT"),
                    ..Field::of(name.text, Class::Local, declared.as_ref(), &mut initial)
                });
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
        base: Option<Name<'a>>,
    ) -> Checked<Declared> {
        let (least, greatest) = match base.map(|name| (name, name.text.parse::<Scalar>())) {
            None => Scalar::Int.range(),
            Some((_, Ok(scalar))) if scalar.is_integer() => scalar.range(),
            Some((name, _)) => {
                return self.mistakes.note(name.at, "an enumeration's values are whole numbers");
            }
        };
        // It is kept as a `DINT`.
        let (least, greatest) = (least.max(i32::MIN.into()), greatest.min(i32::MAX.into()));
        let (mut members, mut counted) = (Vec::<(String, i32)>::new(), HashSet::new());
        let mut taken = HashSet::new();
        for (name, given) in written {
            self.refuse_twins(*name, members.iter().map(|(name, _)| &**name));
            let value = match given {
                Some(value) => self.whole_within(value, least, greatest)?,
                None => members.last().map_or(0, |&(_, last)| i128::from(last) + 1),
            };
            if value > greatest {
                return self.mistakes.note(name.at, format!("{name} would be above {greatest}"));
            }
            // Two members that are both given one value are meant to be equal.
            if given.is_none() {
                counted.insert(value);
            }
            if !taken.insert(value) && counted.contains(&value) {
                let problem = format!("{name} is {value}, as an earlier member is");
                self.mistakes.add(name.at, format!("{problem}; give every member its value"));
            }
            members.push((name.text.into(), value as i32));
        }
        let initial = vec![members[0].1 as u64];
        Ok(Declared { ty: Type::Enumeration(Arc::new(Enumeration(members))), initial, depth: 0 })
    }

    /// The standard starts a variable at the first member, and CODESYS at the one that is 0.
    fn refuse_two_starts(&mut self, at: At, Enumeration(members): &Enumeration) {
        let (first, first_value) = &members[0];
        if let Some((zero, _)) = members.iter().find(|&&(_, value)| value == 0)
            && *first_value != 0
        {
            let problem = format!("some systems start this at {first}, and others at {zero}");
            self.mistakes.add(at, format!("{problem}; say which, as in `(...) := {zero};`"));
        }
    }

    /// Each instance would need a point of its own.
    pub fn refuse_an_address(&mut self, declaration: &Declaration<'_>) {
        if declaration.location.is_some() {
            let problem = "only a program's variable or a global can have an address";
            let remedy = "make it an input or an output, and connect it in the program";
            self.mistakes.add(declaration.names[0].at, format!("{problem}; {remedy}"));
        }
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
            match declaration.location {
                Some(location) => it.located(name, location, declaration, &declared),
                None => it.place_for(name, "VAR_GLOBAL", declaration, declared),
            }
        };
        Some(self.once(name, |it| &mut it.globals, resolve))
    }

    /// Memory of its own for a global, a static or a constant. The table lists it under its `owner`.
    pub fn place_for(
        &mut self,
        name: Name<'_>,
        owner: &str,
        declaration: &Declaration<'_>,
        declared: Declared,
    ) -> Checked<Place> {
        let at = self.allocate(name.at, &declared.initial)?;
        if declaration.class == Class::Constant {
            return Ok(Place::new(declared.ty, at, Access::Constant));
        }
        let place = Place::new(declared.ty, at, Access::Free);
        self.own_instances.insert(at);
        self.kept_globals.push(KeptGlobal {
            name: format!("{owner}.{}", name.text),
            place: place.clone(),
            is_retained: declaration.is_retained == Some(true),
        });
        Ok(place)
    }
}

impl Field {
    /// One that follows the `words` so far, to which it adds its own.
    pub fn of(name: &str, class: Class, declared: Option<&Declared>, words: &mut Vec<u64>) -> Self {
        let (offset, ty) = (words.len() as u32, declared.map(|it| it.ty.clone()));
        words.extend(declared.iter().flat_map(|it| &it.initial));
        let words = words.len() as u32 - offset;
        Self {
            name: name.into(),
            other_name: None,
            class,
            is_retained: None,
            ty,
            offset,
            words,
            packing: None,
            is_a_bit: false,
        }
    }
}

fn blank(ty: Type) -> Declared {
    Declared { initial: vec![0; ty.words() as usize], ty, depth: 0 }
}
