//! Each stream's era. It is logged before any of its values gets a version.

use baton_log::Operation;
use baton_model::{CopyId, Epoch, SanityLimit};

use super::context::Context;
use crate::landmarks::as_epoch;
use crate::publisher::GENERATION_SHIFT;
use crate::registers::Purpose;

#[derive(Clone, Debug)]
pub(super) struct Eras {
    /// By stream: the highest that we know of, and the highest that is committed.
    each: Vec<(u64, u64)>,
    limit: SanityLimit,
}

impl Eras {
    pub fn new(cx: &Context, streams: usize) -> Self {
        Self { each: vec![(0, 0); streams], limit: SanityLimit::new(Epoch::NONE, cx.now.local) }
    }

    /// Makes room for new gateways' streams, at the end of each half.
    pub fn grow_to(&mut self, streams: usize) {
        let mut computed = self.each.split_off(self.each.len() / 2);
        self.each.resize(streams / 2, (0, 0));
        self.each.append(&mut computed);
        self.each.resize(streams, (0, 0));
    }

    pub fn era_of(&self, stream: usize) -> u64 {
        self.each[stream].0
    }

    pub fn is_era_saved(&self, stream: usize, era: u64) -> bool {
        era <= self.each[stream].1
    }

    /// The copy whose computed values are the latest that we know of.
    pub fn holder(&self) -> Option<CopyId> {
        let epochs = self.each[self.each.len() / 2..].iter().map(|it| Epoch(it.0));
        epochs.max().filter(|&epoch| epoch > Epoch::NONE).map(Epoch::owner)
    }

    /// Has an era logged, if it is news and can be believed.
    pub fn hear(&mut self, cx: &mut Context, stream: usize, era: u64) {
        if era > self.era_of(stream) && self.limit.admits(cx.now.local, self.height(stream, era)) {
            self.each[stream].0 = era;
            self.follow_log(cx);
        }
    }

    /// Takes the committed eras, and asks for the rest. Returns the streams whose eras have just been committed.
    pub fn follow_log(&mut self, cx: &mut Context) -> Vec<usize> {
        let (mut risen, mut raises) = (Vec::new(), Vec::new());
        for stream in 0..self.each.len() {
            let purpose = Purpose::Era(stream as u8);
            let committed = cx
                .registers
                .of(purpose)
                .and_then(|it| cx.log.state().cell(it))
                .map_or(0, |it| it.value.to_bits());
            self.limit.extend_to(self.height(stream, committed));
            let (known, before) = self.each[stream];
            self.each[stream] = (known.max(committed), committed);
            risen.extend((committed > before).then_some(stream));
            let register = if known > committed { cx.registers.of(purpose) } else { None };
            raises.extend(register.map(|it| Operation::Raise(it, f64::from_bits(known))));
        }
        cx.chores.retain(|it| !matches!(it, Operation::Raise(..)) || raises.contains(it));
        for it in raises {
            cx.chores.add(it);
        }
        risen
    }

    fn height(&self, stream: usize, era: u64) -> Epoch {
        if stream < self.each.len() / 2 { as_epoch(era, GENERATION_SHIFT) } else { Epoch(era) }
    }
}
