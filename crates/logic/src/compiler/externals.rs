//! The variables that stand for something outside the program: `VAR_EXTERNAL`, and those that have an address.

use super::places::Access;
use super::*;
use crate::source::Noted;

impl<'a> Compiler<'a> {
    /// A `VAR_EXTERNAL` is the `VAR_GLOBAL` of its name, if it names no tag and there is one.
    pub fn external(
        &mut self,
        name: Name<'a>,
        declaration: &Declaration<'_>,
        ty: Type,
    ) -> Checked<Place> {
        let tag = declaration.tag;
        let global = if tag.is_none() { self.global(&name) } else { None };
        let place = match global {
            Some(global) => {
                self.globals_named_external.insert(name.key());
                let (_, its) = self.names.globals[&name.key()];
                if declaration.is_retained == Some(true) && its.is_retained != Some(true) {
                    let problem = format!("RETAIN keeps nothing here, since {name} is a global");
                    self.mistakes
                        .add(name.at, format!("{problem}; write it after that VAR_GLOBAL"));
                }
                global?
            }
            None => {
                self.refuse_to_retain(name, declaration);
                self.outside(name, tag, &ty)?
            }
        };
        self.of_one_type(name, place, &ty)
    }

    /// A variable with an address, such as `%IX0.0`, stands for the unit's point or actuator of its own name.
    pub fn located(
        &mut self,
        name: Name<'a>,
        location: &'a str,
        declaration: &Declaration<'_>,
        declared: &Declared,
    ) -> Checked<Place> {
        self.refuse_to_retain(name, declaration);
        if declared.initial.iter().any(|&word| word != 0) {
            let problem = format!("{name} stands for a point or an actuator");
            return self.mistakes.note(name.at, format!("{problem}; give its initial value there"));
        }
        if let Some((other, _)) = self.locations.iter().find(|(_, its)| may_overlap(location, its))
        {
            let problem = format!("{name} may share its address with {other}, but never does here");
            return self.mistakes.note(name.at, format!("{problem}; use one variable for both"));
        }
        self.locations.push((name, location));
        let place = self.outside(name, None, &declared.ty)?;
        if let Access::External(number) = place.access {
            self.externals[number].has_address = true;
        }
        self.of_one_type(name, place, &declared.ty)
    }

    fn refuse_to_retain(&mut self, name: Name<'_>, declaration: &Declaration<'_>) {
        if declaration.is_retained == Some(true) {
            let problem =
                format!("{name} stands for a point or an actuator, so RETAIN keeps nothing");
            let remedy = "remove it for a written point, which is always saved, or assign from a retained variable";
            self.mistakes.add(name.at, format!("{problem}; {remedy}"));
        }
    }

    fn of_one_type(&mut self, name: Name<'_>, place: Place, ty: &Type) -> Checked<Place> {
        if !place.ty.is_same(ty) {
            self.mistakes.add(name.at, format!("{name} is {} elsewhere; use one type", place.ty));
            return Err(Noted);
        }
        Ok(place)
    }

    /// Units that name the same external share it.
    fn outside(&mut self, name: Name<'_>, tag: Option<&str>, ty: &Type) -> Checked<Place> {
        let key = self.key_of(name.text);
        if let Some(known) = self.externals.iter().position(|it| self.key_of(&it.name) == key) {
            if tag.is_some_and(|it| it != self.externals[known].tag()) {
                let problem = format!("{name} stands for another tag elsewhere; rename one");
                return self.mistakes.note(name.at, problem);
            }
            return Ok(self.place_of_external(known));
        }
        let &Type::Scalar(scalar) = ty else {
            let problem = format!("{name} stands for a point or an actuator, so it cannot be {ty}");
            return self.mistakes.note(name.at, problem + "; make it a number, a BOOL or a TIME");
        };
        let address = self.allocate(name.at, &[0; External::ASSIGNED as usize + 1])?;
        self.marks.insert(address, address + External::ASSIGNED);
        self.externals.push(External {
            name: name.text.into(),
            tag: tag.map(String::from),
            scalar,
            is_read: false,
            is_assigned: false,
            is_guarded: false,
            has_address: false,
            place: self.place_of(name.at),
            address,
        });
        Ok(self.place_of_external(self.externals.len() - 1))
    }

    fn place_of_external(&self, number: usize) -> Place {
        let External { scalar, address, .. } = self.externals[number];
        Place::new(Type::Scalar(scalar), address, Access::External(number))
    }
}

/// Systems differ in how the bits, bytes and words of `%M` lie over each other.
fn may_overlap(one: &str, other: &str) -> bool {
    if one.ends_with('*') || other.ends_with('*') {
        return false;
    }
    let (one, other) = (one.to_ascii_uppercase(), other.to_ascii_uppercase());
    one == other
        || one.starts_with("%M") && other.starts_with("%M") && one.get(..3) != other.get(..3)
}
