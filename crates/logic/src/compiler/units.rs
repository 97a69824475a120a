//! Frames and bodies of programs, functions and function blocks.

use super::places::Access;
use super::types::{EdgeInput, Field};
use super::*;
use crate::machine::{Binary, Op};
use crate::source::Noted;
use crate::syntax::{Class, Edge};

/// The three parts of a frame, in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Instance,
    Passed,
    Fresh,
}

struct Variable<'a> {
    name: Name<'a>,
    declaration: &'a Declaration<'a>,
    declared: Option<Declared>,
}

impl Variable<'_> {
    /// It follows the `words` so far, to which it adds its own. A `VAR_IN_OUT` has one, for an address.
    fn field(&self, words: &mut Vec<u64>) -> Field {
        let (class, is_retained) = (self.declaration.class, self.declaration.is_retained);
        let mut declared = self.declared.clone();
        if let (Class::InOut, Some(declared)) = (class, &mut declared) {
            declared.initial = vec![0];
        }
        Field { is_retained, ..Field::of(self.name.text, class, declared.as_ref(), words) }
    }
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
            let declared = self.declared(declaration);
            for &name in &declaration.names {
                let outside = declared.clone().ok();
                let outside =
                    outside.and_then(|it| self.outside_the_frame(written, name, declaration, it));
                if outside.is_none() {
                    variables.push(Variable { name, declaration, declared: declared.clone().ok() });
                }
                if self
                    .scope
                    .insert(self.key_of(name.text), outside.unwrap_or(Err(Noted)))
                    .is_some()
                {
                    self.mistakes.add(name.at, format!("{name} is declared twice; rename one"));
                }
            }
        }
        variables
    }

    /// The place of a variable, unless it belongs in the frame.
    fn outside_the_frame(
        &mut self,
        unit: &syntax::Unit<'_>,
        name: Name<'a>,
        declaration: &'a Declaration<'a>,
        declared: Declared,
    ) -> Option<Checked<Place>> {
        let is_a_program = unit.kind == UnitKind::Program;
        match declaration.location {
            Some(location) if is_a_program => {
                return Some(self.located(name, location, declaration, &declared));
            }
            _ => self.refuse_an_address(declaration),
        }
        let problem = match declaration.class {
            Class::Constant | Class::Static => {
                let owner = format!("VAR_STAT.{}", unit.name.text);
                return Some(self.place_for(name, &owner, declaration, declared));
            }
            Class::External if declaration.initial.is_some() => {
                "a VAR_EXTERNAL has no initial value of its own; give it where it is declared"
            }
            Class::External => return Some(self.external(name, declaration, declared.ty)),
            Class::InOut if is_a_program => "a program has no VAR_IN_OUT; use VAR_EXTERNAL",
            _ if declaration.edge.is_some() && unit.kind != UnitKind::FunctionBlock => {
                "only a function block's input can have an edge; use R_TRIG"
            }
            _ => return None,
        };
        Some(self.mistakes.note(name.at, problem))
    }

    fn lay_out(&mut self, written: &syntax::Unit<'_>, variables: &[Variable<'_>]) -> Checked<Unit> {
        let is_standard = written.name.at.file == self.sources.len();
        let (mut words, mut fields, mut ends) = (Vec::new(), Vec::new(), Vec::new());
        let mut memories = Vec::new();
        for part in [Part::Instance, Part::Passed, Part::Fresh] {
            for variable in variables {
                let Variable { name, declaration, declared } = variable;
                if Part::of(written.kind, declaration.class) != part {
                    continue;
                }
                let mut field = variable.field(&mut words);
                if is_standard {
                    field.other_name = standard::other_name(name.text);
                }
                self.refuse_if_large(name.at, words.len())?;
                if let Some(edge) = declaration.edge {
                    let last = format!("{}.M", name.text);
                    let last = Field::of(&last, Class::Local, declared.as_ref(), &mut words);
                    memories.push((*name, edge, field.offset, last.offset));
                    fields.push((name.at, last));
                }
                fields.push((name.at, field));
            }
            // No type is empty, so the size of an array bounds its count.
            words.resize(words.len().max(1), 0);
            ends.push(words.len());
        }
        fields.sort_by_key(|&(at, _)| at);
        let frame = self.allocate(written.name.at, &words)?;
        for (_, field) in &fields {
            let place = self.place_in_frame(written, frame, field);
            self.scope.insert(field.name.to_ascii_uppercase(), place);
        }
        let mut edges = Vec::new();
        for (name, edge, given, last) in memories {
            let seen = self.allocate(name.at, &[0])?;
            self.scope
                .insert(name.key(), Ok(Place::new(Type::Scalar(Scalar::Bool), seen, Access::Free)));
            edges.push(EdgeInput { edge, given: frame + given, last: frame + last, seen });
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
            edges,
            scope: std::mem::take(&mut self.scope),
            has_statements: !written.body.is_empty(),
        })
    }

    fn place_in_frame(
        &mut self,
        unit: &syntax::Unit<'_>,
        frame: Address,
        field: &Field,
    ) -> Checked<Place> {
        let (ty, at) = (field.ty.clone().ok_or(Noted)?, frame + field.offset);
        let is_a_program = unit.kind == UnitKind::Program;
        let is_a_point = is_a_program && field.class == Class::Output && !self.is_lone;
        if (field.class == Class::InOut || is_a_point) && operators::scalar_of(&ty).is_some() {
            let mark = self.allocate(unit.name.at, &[0])?;
            self.marks.insert(at, mark);
        }
        if field.class == Class::Local {
            self.own_instances.insert(at);
        }
        Ok(match field.class {
            Class::InOut => Place::passed(ty, at),
            Class::Input if is_a_program => Place::new(ty, at, Access::Given),
            _ => Place::new(ty, at, Access::Free),
        })
    }

    pub fn unit_body(&mut self, unit: &Unit, written: &'a syntax::Unit<'a>) {
        self.scope = unit.scope.clone();
        self.body = emit::Body::of(unit.number, written.name.at);
        let fresh = &unit.fresh;
        self.copy(unit.frame + fresh.start, unit.default_of(fresh.start), fresh.len() as u32);
        for input in &unit.edges {
            self.detect_edge(input);
        }
        self.statements(&written.body);
        self.emit(Op::Return);
        self.uses.push(std::mem::take(&mut self.body.uses));
    }

    /// As `R_TRIG` and `F_TRIG` do.
    fn detect_edge(&mut self, &EdgeInput { edge, given, last, seen }: &EdgeInput) {
        let less = |a, b| Op::Binary { op: Binary::Less, on: Scalar::Bool, to: seen, a, b };
        match edge {
            Edge::Rising => {
                self.emit(less(last, given));
                self.emit(less(machine::MEMORY_LOST, seen));
            }
            Edge::Falling => self.emit(less(given, last)),
        }
        self.copy(last, given, 1);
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
