//! The table of what lasts from scan to scan.

use std::ops::Range;

use super::*;
use crate::program::GivenReal;
use crate::syntax::Class;
use crate::{Kind, Role, Variable};

#[derive(Default)]
pub struct Table {
    pub kept: Vec<Range<usize>>,
    pub variables: Vec<Variable>,
    /// Those of the outputs, by their offsets.
    pub marks: HashMap<u32, Address>,
    pub given_reals: Vec<GivenReal>,
}

/// What is needed to list one declared variable, and its parts.
#[derive(Clone, Copy)]
struct Listed<'a> {
    uses: &'a [uses::Uses],
    root: Address,
    role: Role,
    is_retained: bool,
}

impl Compiler<'_> {
    pub fn table(&mut self, main: &Rc<Unit>) -> Checked<Table> {
        let written = self.queue[main.number].1;
        self.refuse_if_large(written.name.at, self.image.len())?;
        let (mut table, instance) = (Table::default(), Type::Block(main.clone()));
        table.keep(main.frame, &instance);
        for field in instance.fields() {
            let Some(ty) = &field.ty else { continue };
            let role = match field.class {
                Class::Input => Role::Input,
                Class::Output => Role::Output,
                _ => Role::Visible,
            };
            if role != Role::Visible && operators::scalar_of(ty).is_none() {
                let mut names = written.variables.iter().flat_map(|it| &it.names);
                let at = names.find(|it| it.text == field.name).unwrap_or(&written.name).at;
                let problem = format!("`{}` is a point, so it cannot be {ty}", field.name);
                self.mistakes.add(at, problem + "; move it to VAR");
            }
            // An input is a written point, which is saved anyway.
            let is_retained = field.is_retained == Some(true) && role != Role::Input;
            let at = main.frame + field.offset;
            table.list(
                &field.name,
                ty,
                field.offset,
                Listed { uses: &self.uses, root: at, role, is_retained },
            );
            if let Some(&mark) = self.marks.get(&at) {
                table.marks.insert(field.offset, mark);
                if let Type::Scalar(scalar @ (Scalar::Real | Scalar::Lreal)) = *ty {
                    table.given_reals.push(GivenReal { scalar, at, mark });
                }
            }
        }
        for &External { scalar, address: at, is_assigned, .. } in &self.externals {
            if is_assigned && scalar.is_real() {
                table.given_reals.push(GivenReal { scalar, at, mark: at + External::ASSIGNED });
            }
        }
        for KeptGlobal { name, place, is_retained } in &self.kept_globals {
            let offset = table.keep(place.at, &place.ty);
            let (uses, root, is_retained) = (&self.uses, place.root, *is_retained);
            table.list(
                name,
                &place.ty,
                offset,
                Listed { uses, root, role: Role::Inner, is_retained },
            );
        }
        Ok(table)
    }
}

impl Table {
    /// Gives its offset among the words that are kept.
    fn keep(&mut self, at: Address, ty: &Type) -> u32 {
        let offset = self.kept.iter().map(Range::len).sum::<usize>();
        self.kept.push(at as usize..(at + ty.words()) as usize);
        offset as u32
    }

    fn list(&mut self, name: &str, ty: &Type, offset: u32, whole: Listed<'_>) {
        let Listed { uses, root, role, is_retained } = whole;
        let kind = match ty {
            Type::Scalar(scalar) => Kind::Scalar(*scalar),
            Type::Enumeration(members) => Kind::Enumeration(members.clone()),
            Type::Text(capacity) => Kind::Text(*capacity),
            Type::Array(array) => {
                for position in 0..u32::from(array.count) {
                    let name = format!("{name}[{}]", i64::from(array.low) + i64::from(position));
                    let offset = offset + position * u32::from(array.stride);
                    self.list(&name, &array.element, offset, Listed { role: Role::Inner, ..whole });
                }
                return;
            }
            Type::Structure(_) | Type::Block(_) => {
                for (field, inner) in ty.fields().filter_map(|it| Some((it, it.ty.as_ref()?))) {
                    let is_hidden = matches!(ty, Type::Block(_)) && field.class != Class::Output;
                    let role = if is_hidden { Role::Inner } else { role };
                    // An instance runs in its block's frame.
                    let root =
                        if let Type::Block(unit) = ty { unit.frame + field.offset } else { root };
                    let is_retained = field.is_retained.unwrap_or(is_retained);
                    let part = Listed { uses, root, role, is_retained };
                    self.list(
                        &format!("{name}.{}", field.name),
                        inner,
                        offset + field.offset,
                        part,
                    );
                }
                return;
            }
        };
        let is_count = is_retained && uses.iter().any(|it| it.counts.contains(&root));
        let is_timers_start = is_retained && uses.iter().any(|it| it.start == Some(root));
        self.variables.push(Variable {
            name: name.into(),
            kind,
            offset,
            role,
            is_retained,
            is_count,
            is_timers_start,
        });
    }
}
