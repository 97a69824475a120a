//! A compiled program, and one scan of it.

use std::collections::HashMap;
use std::ops::Range;

use crate::machine::{self, Address, Code};
use crate::{Cause, Fault, Mistake, Moment, Scalar, Source, Variable};

/// A compiled `PROGRAM`, with all that it calls.
#[derive(Debug)]
pub struct Program {
    pub(crate) code: Code,
    /// Its whole memory before the first scan: variables, constants and room to work in.
    pub(crate) image: Vec<u64>,
    /// The parts of that which last from scan to scan.
    pub(crate) kept: Vec<Range<usize>>,
    pub(crate) variables: Vec<Variable>,
    pub(crate) externals: Vec<External>,
    pub(crate) own_variables: Vec<OwnVariable>,
    /// By the offset of each output: the word that says whether the scan has assigned it.
    pub(crate) marks: HashMap<u32, Address>,
    pub(crate) given_reals: Vec<GivenReal>,
    pub(crate) keeps_time: bool,
    pub(crate) reads_the_clock: bool,
    /// Each source's name, and how many lines it has.
    pub(crate) files: Vec<(String, u32)>,
}

/// An external or an output that is a real, and the word that says which statement has assigned it.
#[derive(Debug)]
pub(crate) struct GivenReal {
    pub scalar: Scalar,
    pub at: Address,
    pub mark: Address,
}

/// A `VAR_EXTERNAL` that no `VAR_GLOBAL` answers, or a variable with an address. The caller gives it a value before each scan.
#[derive(Clone, Debug)]
pub struct External {
    /// Its name in the program.
    pub name: String,
    /// What follows its `AT`.
    pub(crate) tag: Option<String>,
    /// Its type.
    pub scalar: Scalar,
    /// Whether the program uses its value anywhere,
    pub is_read: bool,
    /// assigns to it,
    pub is_assigned: bool,
    /// or asks whether it is `GOOD`.
    pub is_guarded: bool,
    /// Whether it is declared at an address, such as `%IW0`, and so was written for a device's raw values.
    pub has_address: bool,
    /// Where it is declared. The message is empty.
    pub place: Mistake,
    pub(crate) address: Address,
}

/// A variable that nothing outside the program sees by its name, whatever its author may think.
#[derive(Clone, Debug)]
pub struct OwnVariable {
    /// Its name in the program.
    pub name: String,
    /// How it is declared.
    pub origin: Origin,
    /// Whether the program, or anything that it calls, uses its value,
    pub is_read: bool,
    /// or assigns to it.
    pub is_assigned: bool,
    /// Whether its file says that each program has globals of its own.
    pub is_private: bool,
    /// Whether its declaration gives it a value.
    pub has_initial_value: bool,
    /// Where it is declared. The message is empty.
    pub place: Mistake,
}

/// How an [`OwnVariable`] is declared.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// In the program's `VAR_INPUT`.
    Input,
    /// In its `VAR_OUTPUT`.
    Output,
    /// In its `VAR` or `VAR_TEMP`.
    Local,
    /// In the `VAR_STAT` of a unit, whose name comes before its own, as in `Next.Count`.
    Static,
    /// In a `VAR_GLOBAL`.
    Global {
        /// Whether a `VAR_EXTERNAL` names it.
        is_external: bool,
    },
}

/// One scan's memory.
#[derive(Debug)]
pub struct Run<'a> {
    program: &'a Program,
    memory: Vec<u64>,
}

impl Program {
    /// Compiles the program of this name in the first source, or the only one there. The other sources
    /// are libraries, of which only what is used has to be within the subset.
    pub fn compile(name: &str, sources: &[Source<'_>]) -> Result<Self, Vec<Mistake>> {
        crate::compiler::compile(name, sources, false)
    }

    /// The same for a phase, whose `PROGRAM` no other system has run.
    pub fn compile_phase(name: &str, sources: &[Source<'_>]) -> Result<Self, Vec<Mistake>> {
        crate::compiler::compile(name, sources, true)
    }

    /// What it remembers, in the order of their offsets.
    pub fn variables(&self) -> &[Variable] {
        &self.variables
    }

    /// The variable of this name.
    pub fn variable(&self, name: &str) -> Option<&Variable> {
        self.variables.iter().find(|variable| variable.name.eq_ignore_ascii_case(name))
    }

    /// What it needs from outside.
    pub fn externals(&self) -> &[External] {
        &self.externals
    }

    /// Has the external of this name stand for a tag, as `AT` does. Returns whether there is one.
    pub fn bind(&mut self, name: &str, tag: &str) -> bool {
        let mut externals = self.externals.iter_mut();
        let external = externals.find(|it| it.name.to_uppercase() == name.to_uppercase());
        external.map(|it| it.tag = Some(tag.into())).is_some()
    }

    /// Its plain variables, and its globals.
    pub fn own_variables(&self) -> &[OwnVariable] {
        &self.own_variables
    }

    /// Whether it, or anything that it calls, assigns to this `VAR_GLOBAL`.
    pub fn assigns(&self, global: &str) -> bool {
        self.own_variables.iter().any(|it| {
            matches!(it.origin, Origin::Global { .. })
                && it.is_assigned
                && it.name.eq_ignore_ascii_case(global)
        })
    }

    /// Whether it reads its clock, by itself or through a timer.
    pub fn keeps_time(&self) -> bool {
        self.keeps_time
    }

    /// Whether it calls `TIME()` outside the standard timers, so that any of its numbers may be a reading of that.
    pub fn reads_the_clock(&self) -> bool {
        self.reads_the_clock
    }

    /// How many words it remembers.
    pub fn words(&self) -> usize {
        self.kept.iter().map(Range::len).sum()
    }

    /// The words that it remembers, before its first scan.
    pub fn initial(&self) -> Vec<u64> {
        self.kept.iter().flat_map(|range| &self.image[range.clone()]).copied().collect()
    }

    /// Prepares a scan from the words that were `kept` after the last.
    pub fn begin(&self, mut kept: &[u64]) -> Run<'_> {
        let mut memory = self.image.clone();
        for range in &self.kept {
            let (part, rest) = kept.split_at(range.len());
            memory[range.clone()].copy_from_slice(part);
            kept = rest;
        }
        Run { program: self, memory }
    }

    /// The name of its own source.
    pub fn file(&self) -> &str {
        &self.files[0].0
    }

    /// The source and the line in it that a [`Fault`] names.
    pub fn locate(&self, mut line: u32) -> (&str, u32) {
        for (name, lines) in &self.files {
            if line <= *lines {
                return (name, line);
            }
            line -= lines;
        }
        ("the standard library", line)
    }

    /// Each of its variables, with the one of an earlier revision that has the same name and type.
    pub fn matched<'a>(&'a self, old: &'a Self) -> Vec<(&'a Variable, Option<&'a Variable>)> {
        let key = |variable: &Variable| variable.name.to_ascii_uppercase();
        let by_name: HashMap<_, _> = old.variables.iter().map(|it| (key(it), it)).collect();
        let find = |new: &Variable| by_name.get(&key(new)).copied().filter(|old| new.is_like(old));
        self.variables.iter().map(|new| (new, find(new))).collect()
    }

    /// What it remembers when it takes the place of an earlier revision. What is new has its initial value.
    pub fn carried(&self, old: &Self, old_kept: &[u64]) -> Vec<u64> {
        if self.variables == old.variables && self.words() == old.words() {
            return old_kept.to_vec();
        }
        let mut kept = self.initial();
        for (new, old) in self.matched(old) {
            if let Some(old) = old {
                new.carry(&mut kept, old, old_kept);
            }
        }
        kept
    }
}

impl External {
    /// The two words after its value say whether that is good, and whether the scan has assigned it.
    pub(crate) const GOOD: Address = 1;
    pub(crate) const ASSIGNED: Address = 2;

    /// The name of what it stands for.
    pub fn tag(&self) -> &str {
        self.tag.as_ref().unwrap_or(&self.name)
    }

    /// The range of its type, if the program reads it and that leaves out some of this span.
    pub fn narrower_than(&self, (min, max): (f64, f64)) -> Option<(f64, f64)> {
        if !self.is_read || self.scalar.is_real() || self.scalar == Scalar::Bool {
            return None;
        }
        let (least, greatest) = self.scalar.range();
        // A point holds no more bits than these.
        let exact = (1 << f64::MANTISSA_DIGITS) - 1;
        let (least, greatest) = (least.max(-exact) as f64, greatest.min(exact) as f64);
        (min < least || max > greatest).then_some((least, greatest))
    }
}

impl Run<'_> {
    /// Gives an external its value, and what `GOOD` says of it. Any number but zero is `TRUE`.
    pub fn set(&mut self, external: &External, value: f64, is_good: bool) {
        let words = [Scalar::Lreal.convert(value.to_bits(), external.scalar), is_good.into()];
        self.memory[external.address as usize..][..2].copy_from_slice(&words);
    }

    /// An external's value, if the scan has assigned to it.
    pub fn assigned(&self, external: &External) -> Option<f64> {
        let word = |offset: Address| self.memory[(external.address + offset) as usize];
        (word(External::ASSIGNED) != 0).then(|| external.scalar.number(word(0)))
    }

    /// A number for the statement that last assigned to it in this scan, or 0 if none did.
    pub fn assigner(&self, external: &External) -> u64 {
        self.memory[(external.address + External::ASSIGNED) as usize]
    }

    /// Whether the scan has assigned to this `VAR_OUTPUT`.
    pub fn has_assigned(&self, output: &Variable) -> bool {
        self.program.marks.get(&output.offset).is_some_and(|&at| self.memory[at as usize] != 0)
    }

    /// Runs the program once, for at most `budget` instructions. Gives how many it took.
    pub fn scan(&mut self, moment: Moment, budget: u32) -> Result<u32, Fault> {
        self.memory[machine::CLOCK as usize] = Scalar::Time.wrap(moment.clock_ms);
        self.memory[machine::CYCLE as usize] = Scalar::Time.word(moment.elapsed_ms as f64);
        self.memory[machine::MEMORY_LOST as usize] = moment.has_lost_memory.into();
        let spent = self.program.code.run(&mut self.memory, budget)?;
        self.check_what_it_gives()?;
        Ok(spent)
    }

    /// No actuator or point can take what is not a finite number. The fault is the statement's that assigned it.
    fn check_what_it_gives(&self) -> Result<(), Fault> {
        for &GivenReal { scalar, at, mark } in &self.program.given_reals {
            let assigner = self.memory[mark as usize] as usize;
            if assigner != 0 && !scalar.number(self.memory[at as usize]).is_finite() {
                let line = self.program.code.lines[assigner - 1];
                return Err(Fault { cause: Cause::NotANumber, line });
            }
        }
        Ok(())
    }

    /// The words that last until the next scan.
    pub fn kept(&self) -> Vec<u64> {
        let mut kept = vec![0; self.program.words()];
        self.keep(&mut kept);
        kept
    }

    /// Writes out the words that last until the next scan. After a fault, do not.
    pub fn keep(&self, mut kept: &mut [u64]) {
        for range in &self.program.kept {
            let (part, rest) = kept.split_at_mut(range.len());
            part.copy_from_slice(&self.memory[range.clone()]);
            kept = rest;
        }
    }
}
