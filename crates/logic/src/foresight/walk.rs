//! Every way through one scan at once, with what is known of each word.

use std::collections::{BTreeMap, BTreeSet};

use crate::Scalar;
use crate::machine::{Address, Binary, Code, Label, Op, Text, TextOp};

/// What a walk may cost, in instructions and in words that it copies.
const MOST_WORK: usize = 50_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word {
    Known(u64),
    /// Known, and not as in the usual scan.
    Odd(u64),
    /// An offset into an array.
    Within(u64, u64),
    Unknown,
    /// Unknown, and not worked out as in the usual scan.
    Unusual,
}

/// The calls that lead to an instruction, and then that instruction.
pub type Site = Vec<Label>;

/// The words that differ from those at the start of the scan.
type Memory = BTreeMap<Address, Word>;

pub struct Walk<'a> {
    code: &'a Code,
    start: Vec<Word>,
    usual: Option<&'a Walk<'a>>,
    /// All that each instruction can write, if it can be reached.
    pub written: BTreeMap<(Site, Address), Word>,
    /// The same one by one, as far as it is known. In a loop the first pass may know more than the others.
    known: BTreeSet<((Site, Address), u64)>,
    /// The jumps that can go either way.
    forks: BTreeSet<Site>,
    /// Whether it is on a way that hangs on a choice which only one of the two scans has.
    is_astray: bool,
    end: Memory,
    site: Site,
    work: usize,
}

impl<'a> Walk<'a> {
    /// It gives up on a program that would take too long.
    pub fn of(code: &'a Code, start: Vec<Word>, usual: Option<&'a Self>) -> Option<Self> {
        let (written, known, forks, is_astray, end, site, work) = Default::default();
        let mut walk =
            Self { code, start, usual, written, known, forks, is_astray, end, site, work };
        walk.end = walk.unit(code.entries[0], Memory::new()).unwrap_or_default();
        (walk.work <= MOST_WORK).then_some(walk)
    }

    pub fn at_the_end(&self, address: Address) -> Word {
        self.read(&self.end, address)
    }

    /// Gives the memory with which the unit returns, if it can.
    fn unit(&mut self, entry: Label, memory: Memory) -> Option<Memory> {
        let (mut ahead, mut tops) = (BTreeMap::from([(entry, memory)]), BTreeMap::new());
        let mut returned = BTreeMap::new();
        let (was_astray, mut astray_until, mut last) = (self.is_astray, 0, entry);
        while let Some((at, mut memory)) = ahead.pop_first() {
            astray_until = astray_until.max(self.end_of_lost_forks(last, at));
            (self.is_astray, last) = (was_astray || at < astray_until, at);
            self.work += 1;
            if self.work > MOST_WORK {
                return None;
            }
            self.site.push(at);
            match self.code.ops[at as usize] {
                Op::Jump { to } => _ = self.meet(&mut ahead, to, memory),
                Op::JumpIf { a, is, to } => {
                    let word = self.read(&memory, a);
                    let is_usual = self.usual.is_none_or(|it| it.forks.contains(&self.site));
                    if word.value().is_none() {
                        self.forks.insert(self.site.clone());
                        if word == Word::Unusual || !is_usual {
                            astray_until = astray_until.max(self.end_of_choice(at));
                        }
                    }
                    for (label, holds) in [(to, is), (at + 1, !is)] {
                        if word.value().is_none_or(|value| (value != 0) == holds) {
                            let mut memory = memory.clone();
                            self.work += memory.len();
                            if word == Word::Unknown {
                                self.put(&mut memory, a, Word::Known(holds.into()));
                            }
                            self.meet(&mut ahead, label, memory);
                        }
                    }
                }
                Op::Loop { to } => {
                    if self.meet(&mut tops, to, memory) {
                        self.meet(&mut ahead, to, tops[&to].clone());
                    }
                }
                Op::Call(unit) => {
                    if let Some(memory) = self.unit(self.code.entries[unit as usize], memory) {
                        self.meet(&mut ahead, at + 1, memory);
                    }
                }
                Op::Return => _ = self.meet(&mut returned, entry, memory),
                Op::Stop(_) => {}
                op => {
                    self.compute(&mut memory, op);
                    self.meet(&mut ahead, at + 1, memory);
                }
            }
            self.site.pop();
        }
        self.is_astray = was_astray;
        returned.remove(&entry)
    }

    /// Where the last choice ends that the usual scan has between these two instructions, and this one has not had.
    fn end_of_lost_forks(&mut self, from: Label, to: Label) -> Label {
        let Some(usual) = self.usual else { return 0 };
        let [from, to] = [from.min(to), to].map(|label| [&self.site[..], &[label]].concat());
        let mut end = 0;
        for site in usual.forks.range(from..to) {
            if site.len() == self.site.len() + 1 && !self.forks.contains(site) {
                end = end.max(self.end_of_choice(site[site.len() - 1]));
            }
        }
        end
    }

    /// The first instruction that every way from this jump comes to.
    fn end_of_choice(&mut self, jump: Label) -> Label {
        let (mut at, mut end) = (jump, jump + 1);
        while at < end {
            self.work += 1;
            match self.code.ops[at as usize] {
                Op::Jump { to } | Op::JumpIf { to, .. } => end = end.max(to),
                Op::Return => return Label::MAX,
                _ => {}
            }
            at += 1;
        }
        end
    }

    /// One more way leads to a label. Returns whether that makes a difference.
    fn meet(&mut self, all: &mut BTreeMap<Label, Memory>, to: Label, memory: Memory) -> bool {
        let Some(earlier) = all.remove(&to) else {
            all.insert(to, memory);
            return true;
        };
        self.work += earlier.len() + memory.len();
        let mut both = Memory::new();
        for &address in earlier.keys().chain(memory.keys()) {
            let word = self.read(&earlier, address).or(self.read(&memory, address));
            self.put(&mut both, address, word);
        }
        let has_changed = both != earlier;
        all.insert(to, both);
        has_changed
    }

    fn compute(&mut self, memory: &mut Memory, op: Op) {
        let read = |address| self.read(memory, address);
        let (to, word) = match op {
            Op::Move { to, from } => (to, read(from)),
            Op::Copy { to, from, words } => return self.copy(memory, to, from, words),
            Op::Load { to, from, offset, words } => {
                return match read(offset) {
                    Word::Known(offset) | Word::Odd(offset) => {
                        self.copy(memory, to, from + offset as Address, words)
                    }
                    offset => self.fill(memory, to, words, Word::Unknown.or(offset)),
                };
            }
            Op::Store { to, from, offset, words } => {
                return match read(offset) {
                    Word::Known(offset) | Word::Odd(offset) => {
                        self.copy(memory, to + offset as Address, from, words)
                    }
                    Word::Within(first, last) => {
                        let (word, span) = (read(from), (last - first) as Address + words);
                        self.fill(memory, to + first as Address, span, Word::Unknown.or(word));
                    }
                    Word::Unknown | Word::Unusual => {}
                };
            }
            Op::Index { to, index, low, count, stride } => {
                let (last, stride) = (u64::from(count).saturating_sub(1), u64::from(stride));
                match read(index) {
                    Word::Known(index) | Word::Odd(index) => {
                        (to, Word::Known(index.wrapping_sub(low as u64).min(last) * stride))
                    }
                    _ => (to, Word::Within(0, last * stride)),
                }
            }
            Op::Convert { from, into, to, a } => {
                (to, read(a).map(|word| from.try_convert(word, into).ok()))
            }
            Op::Unary { op, on, to, a } => (to, read(a).map(|word| op.apply(on, word).ok())),
            Op::Binary { op, on, to, a, b } => (to, read(a).with(op, on, read(b))),
            Op::Text(number) => {
                let TextOp { to, .. } = self.code.texts[number as usize];
                return self.fill(memory, to.at, Text::words(to.capacity), Word::Unknown);
            }
            _ => return,
        };
        self.write(memory, to, word);
    }

    fn copy(&mut self, memory: &mut Memory, to: Address, from: Address, words: u32) {
        let words = Vec::from_iter((from..from + words).map(|it| self.read(memory, it)));
        for (address, word) in (to..).zip(words) {
            self.write(memory, address, word);
        }
    }

    fn fill(&mut self, memory: &mut Memory, to: Address, words: u32, word: Word) {
        for address in to..to + words {
            self.write(memory, address, word);
        }
    }

    fn write(&mut self, memory: &mut Memory, address: Address, mut word: Word) {
        self.work += 10;
        let key = (self.site.clone(), address);
        if let Some(usual) = self.usual {
            word = match word {
                Word::Known(value) | Word::Odd(value) => {
                    let is_usual = usual.known.contains(&(key.clone(), value)) && !self.is_astray;
                    if is_usual { Word::Known(value) } else { Word::Odd(value) }
                }
                Word::Unknown if usual.get(&key) != Some(word) || self.is_astray => Word::Unusual,
                _ => word,
            };
        }
        if let Word::Known(value) = word {
            self.known.insert((key.clone(), value));
        }
        self.written.entry(key).and_modify(|all| *all = all.or(word)).or_insert(word);
        self.put(memory, address, word);
    }

    fn get(&self, key: &(Site, Address)) -> Option<Word> {
        self.written.get(key).copied()
    }

    fn read(&self, memory: &Memory, address: Address) -> Word {
        memory.get(&address).or(self.start.get(address as usize)).copied().unwrap_or(Word::Unknown)
    }

    fn put(&self, memory: &mut Memory, address: Address, word: Word) {
        if self.start.get(address as usize) == Some(&word) {
            memory.remove(&address);
        } else {
            memory.insert(address, word);
        }
    }
}

impl Word {
    pub fn value(self) -> Option<u64> {
        match self {
            Self::Known(value) | Self::Odd(value) => Some(value),
            _ => None,
        }
    }

    pub fn departs(self) -> bool {
        matches!(self, Self::Odd(_) | Self::Unusual)
    }

    /// What is known of a word that is one of two.
    fn or(self, other: Self) -> Self {
        match (self, other) {
            _ if self == other => self,
            (Self::Known(a), Self::Odd(b)) | (Self::Odd(a), Self::Known(b)) if a == b => {
                Self::Odd(a)
            }
            _ if self.departs() || other.departs() => Self::Unusual,
            _ => Self::Unknown,
        }
    }

    fn map(self, function: impl Fn(u64) -> Option<u64>) -> Self {
        match self {
            Self::Known(word) | Self::Odd(word) => {
                function(word).map_or(Self::Unknown, Self::Known)
            }
            other => other.or(Self::Unknown),
        }
    }

    fn with(self, op: Binary, on: Scalar, other: Self) -> Self {
        use Word::{Known, Within};
        let plain = |word: Self| word.value().map_or(word, Known);
        match (op, plain(self), plain(other)) {
            (_, Known(a), Known(b)) => self.map(|_| op.apply(on, a, b, &mut 0).ok()),
            (Binary::And | Binary::Multiply, Known(0), _)
            | (Binary::And | Binary::Multiply, _, Known(0)) => Known(0),
            (Binary::Or, Known(1), _) | (Binary::Or, _, Known(1)) if on == Scalar::Bool => Known(1),
            (Binary::Add, Within(a, b), Known(c)) | (Binary::Add, Known(c), Within(a, b)) => {
                Within(a + c, b + c)
            }
            (Binary::Add, Within(a, b), Within(c, d)) => Within(a + c, b + d),
            _ => self.or(other).or(Self::Unknown),
        }
    }
}
