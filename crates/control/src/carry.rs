//! Carries a section's state from one revision to another.
//!
//! The holder and the gateway each do this for themselves, so nothing large travels at a change.

use std::collections::{BTreeMap, HashMap};

use baton_model::{ActuatorKey, GatewayId, Line, PointId};

use crate::program::Memory;
use crate::{Section, State};

/// What a word of a state is, in any revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Name {
    Output(ActuatorKey),
    Kept(PointId),
    Mirror(PointId),
    ReadAt(PointId),
    Rank(PointId),
    Value(PointId),
    Serial(PointId),
    /// By a [key](crate::layout::Layout::named), and its place among the words of that key.
    Block(u64, u32),
}

/// Where one revision keeps a word.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Place {
    word: usize,
    /// The word holds its value's difference from these bits.
    pub mask: u64,
    /// What it starts as, if the last revision had no such word.
    pub if_new: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Names {
    words: Vec<(Name, Place)>,
    /// By program. Their variables have names of their own.
    memories: BTreeMap<String, Memory>,
}

impl Names {
    pub fn add(&mut self, name: Name, word: u32) -> &mut Place {
        self.words.push((name, Place { word: word as usize, mask: 0, if_new: 0 }));
        self.last()
    }

    pub fn add_memory(&mut self, program: &str, memory: Memory) {
        self.memories.insert(program.into(), memory);
    }

    pub fn last(&mut self) -> &mut Place {
        &mut self.words.last_mut().expect("a word was added").1
    }
}

/// What becomes of each word of one gateway's state, from one revision to another.
#[derive(Debug)]
pub struct Carry {
    /// Each new word's place, and its place in the old state if it has one.
    words: Vec<(Place, Option<Place>)>,
    /// The new and the old memory of each program that both have.
    memories: Vec<(Memory, Memory)>,
    /// The outputs that phases drove and no longer do, and their safe states. One may be in the middle of a dose.
    released: Vec<(usize, f32)>,
    len: usize,
}

impl Carry {
    /// Both lines must have the gateway.
    pub fn between(old: &Line, new: &Line, gateway: GatewayId) -> Self {
        let driven = |line: &Line| -> Vec<_> {
            let ids = line.batch_units.iter().flat_map(|unit| unit.driven());
            ids.map(|id| line.actuators[id.index()].key).collect()
        };
        let (were, are) = (driven(old), driven(new));
        let outputs = new.actuators_of(gateway).iter().enumerate();
        let released = outputs.filter(|(_, it)| were.contains(&it.key) && !are.contains(&it.key));
        let released = released.filter_map(|(word, it)| Some((word, it.safe?))).collect();
        let Names { words, mut memories } = Section::with_names(old, gateway).1;
        let old: HashMap<_, _> = words.into_iter().collect();
        let (section, new) = Section::with_names(new, gateway);
        let words = new.words.into_iter().map(|(name, place)| (place, old.get(&name).copied()));
        let memories =
            new.memories.into_iter().filter_map(|(name, it)| Some((it, memories.remove(&name)?)));
        Self { words: words.collect(), memories: memories.collect(), released, len: section.words }
    }

    /// The new revision's state before any step.
    pub fn blank(&self) -> State {
        State::blank(self.len)
    }

    /// The state of the new revision that goes on from this one of the old.
    ///
    /// A setting keeps its value even if nobody wrote it. The file's new one then comes as a write
    /// would, and so moves no output by more than a write.
    pub fn apply(&self, old: &State) -> State {
        let mut words = vec![0; self.len];
        for &(new, from) in &self.words {
            words[new.word] = from.map_or(new.if_new, |it| old.0[it.word] ^ it.mask ^ new.mask);
        }
        self.released.iter().for_each(|&(word, safe)| words[word] = safe.to_bits().into());
        let mut state = State(words);
        for (new, was) in &self.memories {
            new.store(&mut state, &new.code.carried(&was.code, &was.load(old)));
        }
        state
    }
}
