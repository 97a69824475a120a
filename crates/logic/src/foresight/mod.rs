//! What a scan would assign if some variables had other values than usual, worked out without running it.
//! `journal/decisions/only-work-moves-equipment.md` says what that is for, and what it misses.

mod walk;

use std::collections::BTreeMap;

use self::walk::{Walk, Word};
use crate::machine::{Address, RESERVED};
use crate::{Program, Scalar, Variable};

/// Something that a scan can assign to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Assignee {
    /// By its position among [the externals](Program::externals).
    External(usize),
    /// By its position among [the variables](Program::variables).
    Variable(usize),
}

/// An assignment that a scan can make.
#[derive(Clone, Copy, Debug)]
pub struct Assignment {
    /// What it assigns to.
    pub to: Assignee,
    /// The value, if that is always the same.
    pub value: Option<f64>,
    /// Whether the usual scan does not make it, or not in the same way.
    pub departs: bool,
    /// Whether the usual scan never comes to its statement.
    pub is_its_own: bool,
    /// Whether every usual scan ends with that value too, by another statement.
    pub is_as_usual: bool,
    /// As in a [`Fault`](crate::Fault).
    pub line: u32,
}

impl Program {
    /// What a scan can assign that begins with the `other` values of some variables, and not the `usual` ones.
    /// A name that the program lacks is ignored. It gives up on a program that is too large.
    pub fn assignments(
        &self,
        usual: &[(&str, u64)],
        other: &[(&str, u64)],
    ) -> Option<Vec<Assignment>> {
        // Both follow a usual scan, and perhaps others like the second. What those all leave alike is known.
        let mut start = self.known_at_first();
        let first = Walk::of(&self.code, self.with(&start, usual), None)?;
        let kept = || self.kept.iter().flat_map(Clone::clone);
        for address in kept() {
            if let known @ Word::Known(_) = first.at_the_end(address as Address) {
                start[address] = known;
            }
        }
        let second = Walk::of(&self.code, self.with(&start, other), None)?;
        for address in kept() {
            if second.at_the_end(address as Address) != start[address] {
                start[address] = Word::Unknown;
            }
        }
        let (usual, mut start) = (self.with(&start, usual), self.with(&start, other));
        for (word, usual) in start.iter_mut().zip(&usual) {
            if let Some(value) = word.value()
                && word != usual
            {
                *word = Word::Odd(value);
            }
        }
        let usual = Walk::of(&self.code, usual, None)?;
        let other = Walk::of(&self.code, start, Some(&usual))?;
        let assignees = self.assignees();
        // An assignment may stand that the usual scan overrules.
        let missed = usual.written.keys().filter(|key| !other.written.contains_key(key));
        let last_missed = BTreeMap::from_iter(missed.map(|(site, address)| (*address, site)));
        let mut all = Vec::new();
        for (key @ (site, address), &word) in &other.written {
            let Some(&(to, scalar)) = assignees.get(address) else { continue };
            let (end, usual_end) =
                (other.at_the_end(*address).value(), usual.at_the_end(*address).value());
            let is_overwritten = end.is_some() && end != word.value();
            if !is_overwritten {
                let value = word.value().map(|word| scalar.number(word));
                let departs = word.departs()
                    || last_missed.get(address).is_some_and(|&missed| missed > site)
                    || end.is_some() && end != usual_end;
                let is_its_own = !usual.written.contains_key(key);
                let line = site.last().map_or(0, |&at| self.code.lines[at as usize]);
                let is_as_usual = value.is_some() && usual_end == word.value();
                all.push(Assignment { to, value, departs, is_its_own, is_as_usual, line });
            }
        }
        Some(all)
    }

    /// Its memory at the start of any scan.
    fn known_at_first(&self) -> Vec<Word> {
        let mut memory = Vec::from_iter(self.image.iter().map(|&word| Word::Known(word)));
        memory[..RESERVED].fill(Word::Unknown);
        for range in &self.kept {
            memory[range.clone()].fill(Word::Unknown);
        }
        for external in &self.externals {
            memory[external.address as usize..][..2].fill(Word::Unknown);
        }
        memory
    }

    fn with(&self, memory: &[Word], given: &[(&str, u64)]) -> Vec<Word> {
        let mut memory = memory.to_vec();
        for &(name, word) in given {
            if let Some(address) = self.variable(name).and_then(|it| self.address_of(it)) {
                memory[address as usize] = Word::Known(word);
            }
        }
        memory
    }

    fn assignees(&self) -> BTreeMap<Address, (Assignee, Scalar)> {
        let mut all = BTreeMap::new();
        for (position, external) in self.externals.iter().enumerate() {
            all.insert(external.address, (Assignee::External(position), external.scalar));
        }
        for (position, variable) in self.variables.iter().enumerate() {
            if let Some((address, scalar)) = self.address_of(variable).zip(variable.kind.scalar()) {
                all.insert(address, (Assignee::Variable(position), scalar));
            }
        }
        all
    }

    fn address_of(&self, variable: &Variable) -> Option<Address> {
        let mut offset = variable.offset as usize;
        for range in &self.kept {
            if offset < range.len() {
                return Some((range.start + offset) as Address);
            }
            offset -= range.len();
        }
        None
    }
}
