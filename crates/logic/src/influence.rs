//! What a value can affect, in any number of scans: by what is worked out from it, and by what is decided on it.
//!
//! The instructions are walked in order, with the set of the words that are affected so far. In doubt, a word is.

use std::collections::{BTreeMap, BTreeSet};

use crate::machine::{self, Address, Code, Op, Text};
use crate::{External, Program, Variable};

/// Calls can nest so that a walk would take for ever. After this much work, everything counts as affected.
const MOST_WORK: usize = 1_000_000;

type Words = BTreeSet<Address>;

/// The variables and externals of a program that something can affect.
#[derive(Debug)]
pub struct Influence<'a> {
    program: &'a Program,
    /// `None` stands for all.
    words: Option<Words>,
}

impl Program {
    /// That of one external's value.
    pub fn influence_of(&self, external: &External) -> Influence<'_> {
        Influence::of(self, [external.address].into())
    }

    /// That of its clock, and of all the externals that it reads.
    pub fn influence_of_the_world(&self) -> Influence<'_> {
        let read = self.externals.iter().filter(|it| it.is_read).map(|it| it.address);
        Influence::of(self, read.chain([machine::CLOCK, machine::CYCLE]).collect())
    }
}

impl<'a> Influence<'a> {
    fn of(program: &'a Program, mut start: Words) -> Self {
        let (mut walk, kept) = (Walk::new(&program.code), &program.kept);
        loop {
            let (words, before) = (walk.unit(0, start.clone(), false), start.len());
            let lasts = |&&at: &&Address| kept.iter().any(|it| it.contains(&(at as usize)));
            start.extend(words.iter().flatten().filter(lasts));
            if start.len() == before {
                return Self { program, words };
            }
        }
    }

    /// Whether it bears on what is assigned to this external.
    pub fn reaches_external(&self, external: &External) -> bool {
        external.is_assigned && self.has(external.address)
    }

    /// Whether it bears on this variable.
    pub fn reaches(&self, variable: &Variable) -> bool {
        let address = self.program.kept.iter().cloned().flatten().nth(variable.offset as usize);
        address.is_some_and(|it| self.has(it as Address))
    }

    fn has(&self, address: Address) -> bool {
        self.words.as_ref().is_none_or(|it| it.contains(&address))
    }
}

struct Walk<'a> {
    code: &'a Code,
    work_left: usize,
    depth: u32,
    /// No element lies further than this from the first of its array.
    widest: Address,
}

impl<'a> Walk<'a> {
    fn new(code: &'a Code) -> Self {
        let widths = code.ops.iter().map(|op| match *op {
            Op::Index { count, stride, .. } => {
                u32::from(count.saturating_sub(1)) * u32::from(stride)
            }
            _ => 0,
        });
        Self { code, work_left: MOST_WORK, depth: 0, widest: widths.max().unwrap_or(0) }
    }

    /// The words that are affected once this unit has run. If its call `is_decided` on any, so is all that it writes.
    fn unit(&mut self, unit: u32, mut words: Words, is_decided: bool) -> Option<Words> {
        self.depth = Some(self.depth + 1).filter(|&it| it <= crate::syntax::DEEPEST)?;
        let (mut next, mut returned) = (self.code.entries[unit as usize], Words::new());
        let mut decided_until = if is_decided { u32::MAX } else { 0 };
        // By label: what jumps bring there, and what has gone round the loop that ends there.
        let (mut ahead, mut rounds) = (BTreeMap::<_, Words>::new(), BTreeMap::<_, Words>::new());
        loop {
            words.extend(ahead.remove(&next).into_iter().flatten());
            let (op, is_decided) = (self.code.ops[next as usize], next < decided_until);
            next += 1;
            match op {
                Op::Jump { to } | Op::JumpIf { to, .. } => {
                    if is_decided || matches!(op, Op::JumpIf { a, .. } if words.contains(&a)) {
                        decided_until = decided_until.max(to);
                    }
                    self.spend(words.len())?;
                    ahead.entry(to).or_default().extend(&words);
                    if let Op::Jump { .. } = op {
                        words.clear();
                    }
                }
                Op::Loop { to } => {
                    self.spend(words.len())?;
                    let round = rounds.entry(next).or_default();
                    if !words.is_subset(round) {
                        round.extend(&words);
                        next = to;
                    }
                }
                Op::Call(unit) => words = self.unit(unit, words, is_decided)?,
                Op::Return => {
                    self.spend(words.len())?;
                    returned.append(&mut words);
                    if ahead.is_empty() {
                        self.depth -= 1;
                        return Some(returned);
                    }
                    decided_until = if is_decided { u32::MAX } else { decided_until };
                }
                op => self.assign(op, &mut words, is_decided)?,
            }
        }
    }

    fn assign(&mut self, op: Op, words: &mut Words, is_decided: bool) -> Option<()> {
        let any = |from: Address, count: u32| {
            words.range(from..from.saturating_add(count)).next().is_some()
        };
        let has = |at| any(at, 1);
        let all = |count: u32, is_so: bool| vec![is_so; count as usize];
        let (to, results) = match op {
            Op::Move { to, from: a }
            | Op::Index { to, index: a, .. }
            | Op::Convert { to, a, .. }
            | Op::Unary { to, a, .. } => (to, vec![has(a)]),
            Op::Binary { to, a, b, .. } => (to, vec![has(a) || has(b)]),
            Op::Copy { to, from, words } => (to, (from..from + words).map(has).collect()),
            Op::Load { to, from, offset, words } => {
                (to, all(words, has(offset) || any(from, self.widest + words)))
            }
            Op::Store { to, from, offset, words }
                if is_decided || has(offset) || any(from, words) =>
            {
                (to, all(self.widest + words, true))
            }
            Op::Text(at) => {
                let op = self.code.texts[at as usize];
                let mut texts = op.texts.iter().flatten();
                let is_so = op.numbers.into_iter().any(has) || texts.any(|it| has(it.at));
                (op.to.at, all(Text::words(op.to.capacity), is_so))
            }
            _ => (0, Vec::new()),
        };
        self.spend(results.len())?;
        for (at, is_so) in (to..).zip(results) {
            _ = if is_so || is_decided { words.insert(at) } else { words.remove(&at) };
        }
        Some(())
    }

    fn spend(&mut self, words: usize) -> Option<()> {
        self.work_left = self.work_left.checked_sub(1 + words)?;
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use crate::{Program, Source};

    #[test]
    fn a_value_reaches_what_is_worked_out_from_it_or_decided_on_it_and_no_more() {
        for (body, reaches) in [
            ("Y := X + 1;", true),
            ("Y := N; N := X;", true),
            ("IF X > 0 THEN N := 1; ELSE Y := 1; END_IF;", true),
            ("CASE X OF 1, 2: N := 1; 3: Y := 1; END_CASE;", true),
            ("IF X > 0 THEN RETURN; END_IF; Y := 1;", true),
            ("T(X > 0, T#1s); Y := BOOL_TO_INT(T.Q);", true),
            ("A[N] := X; Y := A[2];", true),
            ("Y := 0; FOR N := 0 TO 2 DO Y := A[0]; A[0] := X; END_FOR; A[0] := 0;", true),
            ("N := X * 2 + 1; Y := A[0] * 2 + 1;", false),
            ("IF X > 0 THEN N := 1; ELSE N := 2; END_IF; Y := 1;", false),
            ("T(X > 0, T#1s); U(TRUE, T#1s); Y := BOOL_TO_INT(U.Q);", false),
        ] {
            let text = &format!(
                "PROGRAM P VAR_EXTERNAL X, Y : INT; END_VAR VAR A : ARRAY[0..2] OF INT; N : INT; T, U : TON; END_VAR {body} END_PROGRAM"
            );
            let program = Program::compile("P", &[Source { name: "p.st", text }]).unwrap();
            let [x, y] = program.externals() else { panic!() };
            assert_eq!(program.influence_of(x).reaches_external(y), reaches, "{body}");
        }
    }
}
