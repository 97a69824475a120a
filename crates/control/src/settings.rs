//! The written points that one section uses, as this copy's point plane has them.
//!
//! A section runs on the settings in its state. This is where a holder finds out which of those to
//! replace, and which of control's replies have yet to be saved.

use std::collections::BTreeMap;

use baton_model::{Alarm, Catalog, Issued, PointId, Rank, Reply, Serial, Setting, Update};

use crate::layout::Slot;
use crate::{AlarmState, Section, State};

/// How many writes of one value in a row are remembered, before the last.
const MOST_REPEATS: usize = 8;

/// A setting for a section to take.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Offer {
    /// Its position among [`Section::written_points`].
    pub index: u32,
    /// The version to take.
    pub setting: Setting,
    /// When it was issued, if it is an order and that is known.
    pub issued: Option<Issued>,
    /// The first write that it only repeats, if the section has missed that one too.
    pub repeats: Option<Rank>,
}

/// One copy's view of one section's written points.
#[derive(Clone, Debug)]
pub struct Settings {
    /// In the order of [`Section::written_points`].
    each: Vec<Setting>,
    /// For the orders that have been given since this copy started, by position.
    issued: BTreeMap<u32, (Rank, Issued)>,
    /// And for those that only repeat the orders before them, the ranks of these.
    repeated: BTreeMap<u32, Vec<Rank>>,
    /// What a survivor has from an earlier state, by position.
    inherited: BTreeMap<u32, Setting>,
}

impl Settings {
    /// Every point at its initial value.
    pub fn new(section: &Section) -> Self {
        let blank = section.blank();
        let each = section.settings.iter().map(|(_, slot)| slot.get(&blank)).collect();
        Self {
            each,
            issued: BTreeMap::new(),
            repeated: BTreeMap::new(),
            inherited: BTreeMap::new(),
        }
    }

    /// Takes news of any written point. A value that was saved under wider limits is brought within
    /// the present ones, and so is whatever else a peer or a disk has given, even if it is no number.
    pub fn update(&mut self, section: &Section, catalog: &Catalog, update: Update) {
        let (Update::Value(point, _) | Update::Issued(point, ..)) = update;
        let Some(index) = section.index_of(point) else { return };
        match update {
            Update::Value(_, setting) => {
                self.note_repeat(index, setting);
                self.each[index as usize] =
                    Setting { value: catalog.as_used(point, setting.value), ..setting };
            }
            Update::Issued(_, rank, issued) => _ = self.issued.insert(index, (rank, issued)),
        }
    }

    /// The state that the point plane shows for one of the section's alarms.
    pub fn alarm_state(&self, section: &Section, alarm: &Alarm) -> AlarmState {
        let index = |point| section.index_of(point).expect("the alarm is this section's");
        AlarmState::of(alarm, |point| self.each[index(point) as usize].value)
    }

    /// The settings that are later than those in `state`.
    ///
    /// If `is_complete`, this copy is known to have every saved write. One that the state has beyond those
    /// was never saved, or was given up, and the saved one is offered in its place.
    pub fn offers(&self, section: &Section, state: &State, is_complete: bool) -> Vec<Offer> {
        let offers = section.settings.iter().zip(&self.each).filter(|((_, slot), ours)| {
            let used = slot.get(state);
            // Two lives of one copy can give two writes one rank. The point plane's order decides.
            let differs = ours.place() != used.place() || ours.value != used.value;
            differs && (ours.place() >= used.place() || is_complete && !used.rank.is_reply())
        });
        let offer = |((_, slot), &setting): (&(_, Slot), &Setting)| {
            let issued = self.issued.get(&slot.index).filter(|(rank, _)| *rank == setting.rank);
            let mut repeated = self.repeated.get(&slot.index).into_iter().flatten().copied();
            let repeats = repeated.find(|&rank| rank > slot.get(state).rank);
            Offer { index: slot.index, setting, issued: issued.map(|&(_, issued)| issued), repeats }
        };
        offers.map(offer).collect()
    }

    /// Replaces the settings that only [`Self::survivors_offers`] gives.
    pub fn inherit(&mut self, section: &Section, catalog: &Catalog, all: &[(PointId, Setting)]) {
        let ours = all.iter().filter_map(|&(point, setting)| {
            let value = catalog.as_used(point, setting.value);
            Some((section.index_of(point)?, Setting { value, ..setting }))
        });
        self.inherited = ours.collect();
    }

    /// The offers under a token. An inherited order is undated, and so starts nothing.
    pub fn survivors_offers(&self, section: &Section, state: &State) -> Vec<Offer> {
        let mut offers = self.offers(section, state, false);
        for (&index, &setting) in &self.inherited {
            let used = section.settings[index as usize].1.get(state);
            if setting.place() > used.place().max(self.each[index as usize].place()) {
                let offer = Offer { index, setting, issued: None, repeats: None };
                match offers.binary_search_by_key(&index, |offer| offer.index) {
                    Ok(at) => offers[at] = offer,
                    Err(at) => offers.insert(at, offer),
                }
            }
        }
        offers
    }

    /// The settings in `state` that the point plane lacks: control's replies, and writes that it missed.
    pub fn ahead<'a>(
        &'a self,
        section: &'a Section,
        state: &'a State,
    ) -> impl Iterator<Item = (PointId, Setting)> {
        let used = section.settings.iter().map(|&(point, slot)| (point, slot.get(state)));
        used.zip(&self.each).filter(|((_, used), ours)| used.place() > ours.place()).map(|it| it.0)
    }

    /// Control's replies in `state` that came after `after`, and that the point plane lacks.
    pub fn unsaved(&self, section: &Section, state: &State, after: Serial) -> Vec<Reply> {
        let replies = self.ahead(section, state).filter(|(_, used)| used.serial > after);
        let reply = |(point, Setting { rank, serial, value })| Reply {
            rank,
            serial,
            values: vec![(point, value)],
        };
        replies.map(reply).collect()
    }

    fn note_repeat(&mut self, index: u32, next: Setting) {
        let last = self.each[index as usize];
        let was_order = self.issued.get(&index).is_some_and(|(rank, _)| *rank == last.rank);
        if was_order && last.value == next.value {
            let ranks = self.repeated.entry(index).or_default();
            ranks.push(last.rank);
            ranks.drain(..ranks.len().saturating_sub(MOST_REPEATS));
        } else {
            self.repeated.remove(&index);
        }
    }
}
