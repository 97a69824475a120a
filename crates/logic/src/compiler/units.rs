//! Frames and bodies of programs, functions and function blocks.

use super::places::Access;
use super::types::Field;
use super::*;
use crate::machine::Op;
use crate::source::Noted;
use crate::syntax::Class;

/// The three parts of a frame, in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Instance,
    Passed,
    Fresh,
}

struct Variable<'a> {
    name: Name<'a>,
    class: Class,
    declared: Option<Declared>,
}

impl<'a> Compiler<'a> {
    pub fn unit(&mut self, written: &'a syntax::Unit<'a>) -> Checked<Rc<Unit>> {
        let resolve = |it: &mut Self| {
            let variables = it.variables(written);
            let unit = Rc::new(it.lay_out(written, &variables)?);
            it.queue.push((unit.clone(), written));
            it.calls.push(Vec::new());
            Ok(unit)
        };
        self.once(written.name, |it| &mut it.units, resolve)
    }

    /// Those that belong in the frame. Constants come first, since the others may use them.
    fn variables(&mut self, written: &'a syntax::Unit<'a>) -> Vec<Variable<'a>> {
        let (constants, others): (Vec<_>, _) =
            written.variables.iter().partition(|it| it.class == Class::Constant);
        let mut variables = Vec::new();
        for declaration in constants.into_iter().chain(others) {
            let (declared, class) = (self.declared(declaration), declaration.class);
            for &name in &declaration.names {
                let place = match (class, declared.clone()) {
                    (Class::Constant, Ok(declared)) => self.place_for(name, class, declared),
                    (Class::External, _) if declaration.initial.is_some() => {
                        let problem = "a VAR_EXTERNAL has no initial value of its own";
                        self.mistakes
                            .note(name.at, format!("{problem}; give it where it is declared"))
                    }
                    (Class::External, Ok(declared)) => {
                        self.external(name, declaration.tag, declared.ty)
                    }
                    (Class::InOut, _) if written.kind == UnitKind::Program => {
                        self.mistakes.note(name.at, "a program has no VAR_IN_OUT; use VAR_EXTERNAL")
                    }
                    (_, declared) => {
                        variables.push(Variable { name, class, declared: declared.ok() });
                        Err(Noted)
                    }
                };
                if self.scope.insert(self.key_of(name.text), place).is_some() {
                    self.mistakes.add(name.at, format!("{name} is declared twice; rename one"));
                }
            }
        }
        variables
    }

    fn lay_out(&mut self, written: &syntax::Unit<'_>, variables: &[Variable<'_>]) -> Checked<Unit> {
        let (mut words, mut fields, mut ends) = (Vec::new(), Vec::new(), Vec::new());
        for part in [Part::Instance, Part::Passed, Part::Fresh] {
            for it in variables.iter().filter(|it| Part::of(written.kind, it.class) == part) {
                let field = Field::of(it.name, it.class, it.declared.as_ref(), &mut words);
                self.refuse_if_large(it.name.at, words.len())?;
                fields.push((it.name.at, field));
            }
            // No type is empty, so the size of an array bounds its count.
            words.resize(words.len().max(1), 0);
            ends.push(words.len());
        }
        fields.sort_by_key(|&(at, _)| at);
        let frame = self.allocate(written.name.at, &words)?;
        for (_, Field { name, class, ty, offset, .. }) in &fields {
            let is_given = written.kind == UnitKind::Program && *class == Class::Input;
            let access = if is_given { Access::Given } else { Access::Free };
            let is_a_point = written.kind == UnitKind::Program && *class == Class::Output;
            if (*class == Class::InOut || is_a_point && !self.is_lone)
                && ty.as_ref().and_then(operators::scalar_of).is_some()
            {
                let mark = self.allocate(written.name.at, &[0])?;
                self.marks.insert(frame + offset, mark);
            }
            let place = ty.clone().map(|ty| Place::new(ty, frame + offset, access));
            self.scope.insert(name.to_ascii_uppercase(), place.ok_or(Noted));
        }
        let depths = variables.iter().filter_map(|it| Some(it.declared.as_ref()?.depth));
        Ok(Unit {
            name: written.name.text.into(),
            kind: written.kind,
            number: self.queue.len(),
            fields: fields.into_iter().map(|(_, field)| field).collect(),
            frame,
            depth: depths.max().unwrap_or(0) + 1,
            defaults: self.allocate(written.name.at, &words[ends[0]..])?,
            instance: words[..ends[0]].to_vec(),
            fresh: ends[1] as u32..ends[2] as u32,
            scope: std::mem::take(&mut self.scope),
        })
    }

    pub fn unit_body(&mut self, unit: &Unit, written: &'a syntax::Unit<'a>) {
        self.scope = unit.scope.clone();
        self.body = emit::Body::of(unit.number, written.name.at);
        let fresh = &unit.fresh;
        self.copy(unit.frame + fresh.start, unit.default_of(fresh.start), fresh.len() as u32);
        self.statements(&written.body);
        self.emit(Op::Return);
    }

    /// Whether it, or anything that it calls, reads the clock.
    pub fn keeps_time(&self, unit: &Unit) -> bool {
        let (mut reached, mut left) = (HashSet::new(), vec![unit.number]);
        while let Some(caller) = left.pop() {
            if reached.insert(caller) {
                left.extend(self.calls[caller].iter().map(|it| it.0));
            }
        }
        !reached.is_disjoint(&self.timekeepers)
    }

    /// A search in depth, on a stack of its own, since a chain of calls may be long.
    pub fn refuse_recursion(&mut self) {
        let mut is_open = vec![false; self.calls.len()];
        for root in 0..self.calls.len() {
            let mut path = vec![root];
            while let Some(&caller) = path.last() {
                is_open[caller] = true;
                match self.calls[caller].pop() {
                    Some((callee, at)) if is_open[callee] => {
                        let name = &self.queue[callee].0.name;
                        self.mistakes.add(at, format!("`{name}` would call itself; use a loop"));
                    }
                    Some((callee, _)) => path.push(callee),
                    None => is_open[path.pop().unwrap_or(caller)] = false,
                }
            }
        }
    }
}

impl Part {
    fn of(kind: UnitKind, class: Class) -> Self {
        match (kind, class) {
            (_, Class::InOut) | (UnitKind::Function, Class::Input) => Self::Passed,
            (_, Class::Temporary) | (UnitKind::Function, _) => Self::Fresh,
            _ => Self::Instance,
        }
    }
}
