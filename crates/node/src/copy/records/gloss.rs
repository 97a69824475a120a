//! What a write's record needs of the line's file. It travels in the write's note, so every copy makes the same
//! record of it, under whatever revision.

use std::collections::BTreeMap;

use baton_control::codes;
use baton_model::{Line, Now, PointId};
use baton_points::{Register, Replica, Version};
use serde::{Deserialize, Serialize};

/// Disks hold these. It leaves out a point of which there is nothing to say.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gloss(Vec<(Register, Fact)>);

/// Disks hold these by number, so a new one goes last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Fact {
    /// Its value until it is first written.
    Initial(f64),
    /// The name of one of its values.
    Name(f64, String),
    /// The copy added it to the write, and not the client.
    Mark,
    /// What control was using in place of its saved value.
    InUse(f64),
    /// What the write does, where its number says little.
    Meaning(String),
    /// That of its values.
    Unit(String),
    /// The fact before this holds for more registers too, each so far beyond the last.
    Likewise(Vec<u32>),
}

impl Gloss {
    /// For a write that is about to be made, whose record will list at `most` so many points.
    pub fn of_write(
        line: &Line,
        replica: &Replica,
        now: Now,
        values: &[(PointId, f64)],
        most: usize,
    ) -> Self {
        let was = |point| {
            (replica.saved_version(point) != Version::INITIAL).then(|| replica.saved_value(point))
        };
        let mut values =
            Vec::from_iter(values.iter().map(|&(point, value)| (point, was(point), value)));
        // As the log chooses them.
        values.sort_by_key(|&(point, was, value)| (was == Some(value), point));
        let mut gloss = Self::of_values(line, replica, &values, most);
        for &(point, ..) in values.iter().take(most) {
            if replica.is_plain(point) {
                continue;
            }
            let block = line.loops.iter().find(|it| it.points.manual == point);
            let output =
                block.and_then(|it| replica.read(now, &[it.points.output]).ok()?.pop()?.latest());
            gloss.0.extend(replica.register_of(point).zip(output.map(Fact::InUse)));
        }
        gloss
    }

    /// For the first of these points, each with its value before, if it had one, and after.
    pub fn of_values(
        line: &Line,
        replica: &Replica,
        values: &[(PointId, Option<f64>, f64)],
        most: usize,
    ) -> Self {
        let mut facts = Vec::new();
        for &(point, was, value) in values.iter().take(most) {
            let (initial, choices) =
                (line.catalog.initial(point), line.catalog.domain(point).choices.len());
            let mut named = Vec::from_iter((0..choices).map(|it| it as f64));
            named.extend([was.unwrap_or(initial), value].into_iter().filter(|_| choices == 0));
            let names = named
                .into_iter()
                .filter_map(|it| Some(Fact::Name(it, codes::name(line, point, it)?)));
            let unit = line.catalog.unit(point);
            let others = [
                (!unit.is_empty()).then(|| Fact::Unit(unit.into())),
                was.is_none().then_some(Fact::Initial(initial)),
                meaning(line, point, value).map(Fact::Meaning),
            ];
            facts.extend(names.chain(others.into_iter().flatten()).map(|it| (point, it)));
        }
        let codes = values.iter().filter(|it| line.catalog.domain(it.0).is_whole || it.2 == 0.0);
        let codes = BTreeMap::from_iter(codes.map(|it| (it.0, it.2)));
        if !codes.is_empty() {
            let marks = line.marks(|point| codes.get(&point).copied());
            facts.extend(marks.into_iter().map(|(point, _)| (point, Fact::Mark)));
        }
        Self::of_facts(
            facts.into_iter().filter_map(|(point, fact)| Some((replica.register_of(point)?, fact))),
        )
    }

    /// A recipe's points share a few units. To repeat those would make its write too large to travel whole.
    fn of_facts(facts: impl Iterator<Item = (Register, Fact)>) -> Self {
        let mut shared = Vec::<(Fact, Vec<Register>)>::new();
        for (register, fact) in facts {
            match shared.iter_mut().find(|(other, _)| *other == fact) {
                Some((_, registers)) => registers.push(register),
                None => shared.push((fact, vec![register])),
            }
        }
        let mut gloss = Vec::new();
        for (fact, mut registers) in shared {
            registers.sort_unstable();
            gloss.push((registers[0], fact));
            let steps = Vec::from_iter(registers.windows(2).map(|pair| pair[1].0 - pair[0].0));
            if !steps.is_empty() {
                gloss.push((registers[0], Fact::Likewise(steps)));
            }
        }
        Self(gloss)
    }

    pub fn is_mark(&self, register: Register) -> bool {
        self.about(register).any(|it| *it == Fact::Mark)
    }

    /// The value that a write replaced, given the one that was `saved`.
    pub fn was(&self, register: Register, saved: Option<f64>) -> Option<f64> {
        self.about(register).fold(saved, |was, fact| match *fact {
            Fact::InUse(value) => Some(value),
            Fact::Initial(value) => was.or(Some(value)),
            _ => was,
        })
    }

    pub fn unit(&self, register: Register) -> &str {
        for fact in self.about(register) {
            if let Fact::Unit(unit) = fact {
                return unit;
            }
        }
        ""
    }

    /// A change in words, if it has any.
    pub fn words(&self, register: Register, was: f64, value: f64) -> Option<String> {
        let (mut old, mut new) = (None, None);
        for fact in self.about(register) {
            match fact {
                Fact::Meaning(words) => return Some(words.clone()),
                Fact::Name(of, name) => {
                    old = old.or((*of == was).then_some(name));
                    new = new.or((*of == value).then_some(name));
                }
                _ => {}
            }
        }
        Some(format!("{} → {}", old?, new?))
    }

    fn about(&self, register: Register) -> impl Iterator<Item = &Fact> {
        let before = [None].into_iter().chain(self.0.iter().map(|(_, fact)| Some(fact)));
        self.0.iter().zip(before).filter_map(move |((first, fact), before)| {
            let Fact::Likewise(steps) = fact else { return (*first == register).then_some(fact) };
            let mut at = first.0;
            for &step in steps {
                at = at.saturating_add(step);
                if at == register.0 {
                    return before;
                }
            }
            None
        })
    }
}

fn meaning(line: &Line, point: PointId, value: f64) -> Option<String> {
    if line.alarms.iter().any(|it| it.shelve == point) {
        return Some(if value > 0.0 { format!("shelve for {value} h") } else { "unshelve".into() });
    }
    let orders = line
        .batch_units
        .iter()
        .map(|it| it.points)
        .find(|it| [it.hold, it.stop, it.abort, it.restart, it.prompt].contains(&point))?;
    Some(match point {
        _ if point == orders.hold => format!("hold batch {value}"),
        _ if point == orders.stop => format!("stop batch {value}"),
        _ if point == orders.abort => format!("abort batch {value}"),
        _ if point == orders.restart => "restart the batch".into(),
        _ => "answer the batch's question".into(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn points_that_share_their_units_and_first_values_take_about_a_byte_for_each() {
        let unit = |nth: u32| ["kg/h", "°C", "bar"][nth as usize % 3];
        let facts = |nth| {
            [Fact::Unit(unit(nth).into()), Fact::Initial(5.0)].map(|it| (Register(900 - nth), it))
        };
        let gloss = Gloss::of_facts((0..100).flat_map(facts));
        assert!(postcard::to_stdvec(&gloss).unwrap().len() < 260);
        for nth in 0..100 {
            let register = Register(900 - nth);
            assert_eq!((gloss.unit(register), gloss.was(register, None)), (unit(nth), Some(5.0)));
        }
        assert_eq!((gloss.unit(Register(901)), gloss.was(Register(800), None)), ("", None));
    }
}
