//! The end of the state, where a format can grow. The first disks of format 7 end in an optional revision, whose tag
//! is 0 or 1. A higher tag is followed by a list of parts, and a part that is empty is left out.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_model::{KeyId, Signed};
use serde::{Deserialize, Serialize};

use super::books::Books;
use super::halts::LastHalts;
use super::keys::Keys;
use super::lost_merges::LostMerges;
use super::merges::EnteredSlips;
use super::operands::Operands;
use super::overrides::{Beaten, Overridden, PastInFormat9};
use super::renewals::Renewals;
use super::spent::SpentKeys;
use crate::{Position, Register};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub(super) struct Annex {
    /// The newest, with its number.
    pub revision: Option<(u64, Arc<Signed>)>,
    pub books: Books,
    pub spent: SpentKeys,
    pub lost_merges: LostMerges,
    pub slips: EnteredSlips,
    pub renewals: Renewals,
    pub halts: LastHalts,
    pub made_up_keys: Keys,
    /// The newest revision to which values have been [fitted](crate::Operation::Fit), or zero.
    pub fitted: u64,
    pub overridden: Overridden,
    pub operands: Operands,
    pub beaten: Beaten,
}

#[derive(Serialize, Deserialize)]
enum Stored {
    Empty,
    Revision((u64, Arc<Signed>)),
    WithParts(Option<(u64, Arc<Signed>)>, Vec<Part>),
}

/// Disks hold these by number, so a new one goes last.
#[derive(Serialize, Deserialize)]
enum Part {
    Books(Books),
    /// Only read, and dropped, like the keys of [the entries that made it](crate::Operation::KeyedReply).
    RepliedHalts(Vec<(Register, KeyId, f64, Position, u64)>),
    Spent(SpentKeys),
    LostMerges(LostMerges),
    Slips(EnteredSlips),
    Renewals(Renewals),
    Halts(LastHalts),
    MadeUpKeys(Keys),
    Fitted(u64),
    /// Only read.
    OverriddenInFormat9(BTreeMap<Register, PastInFormat9>),
    Operands(Operands),
    Overridden(Overridden),
    Beaten(Beaten),
}

impl From<Annex> for Stored {
    fn from(
        Annex {
            revision,
            books,
            spent,
            lost_merges,
            slips,
            renewals,
            halts,
            made_up_keys,
            fitted,
            overridden,
            operands,
            beaten,
        }: Annex,
    ) -> Self {
        let parts = [
            (books != Books::default()).then_some(Part::Books(books)),
            (spent.len() > 0).then_some(Part::Spent(spent)),
            (lost_merges != LostMerges::default()).then_some(Part::LostMerges(lost_merges)),
            (slips != EnteredSlips::default()).then_some(Part::Slips(slips)),
            (!renewals.is_empty()).then_some(Part::Renewals(renewals)),
            (!halts.is_empty()).then_some(Part::Halts(halts)),
            (made_up_keys.len() > 0).then_some(Part::MadeUpKeys(made_up_keys)),
            (fitted > 0).then_some(Part::Fitted(fitted)),
            (!overridden.is_empty()).then_some(Part::Overridden(overridden)),
            (!operands.is_empty()).then_some(Part::Operands(operands)),
            (beaten.len() > 0).then_some(Part::Beaten(beaten)),
        ];
        match Vec::from_iter(parts.into_iter().flatten()) {
            parts if parts.is_empty() => revision.map_or(Self::Empty, Self::Revision),
            parts => Self::WithParts(revision, parts),
        }
    }
}

impl From<Stored> for Annex {
    fn from(stored: Stored) -> Self {
        let (revision, parts) = match stored {
            Stored::Empty => (None, Vec::new()),
            Stored::Revision(revision) => (Some(revision), Vec::new()),
            Stored::WithParts(revision, parts) => (revision, parts),
        };
        let mut annex = Self { revision, ..Self::default() };
        for part in parts {
            match part {
                Part::Books(books) => annex.books = books,
                Part::RepliedHalts(_) => {}
                Part::Spent(spent) => annex.spent = spent,
                Part::LostMerges(lost) => annex.lost_merges = lost,
                Part::Halts(halts) => annex.halts = halts,
                Part::MadeUpKeys(keys) => annex.made_up_keys = keys,
                Part::Fitted(revision) => annex.fitted = revision,
                Part::OverriddenInFormat9(all) => {
                    annex.overridden = all.into_iter().map(|(at, it)| (at, it.into())).collect();
                }
                Part::Overridden(overridden) => annex.overridden = overridden,
                Part::Operands(operands) => annex.operands = operands,
                Part::Beaten(beaten) => annex.beaten = beaten,
                Part::Slips(slips) => annex.slips = slips,
                Part::Renewals(renewals) => annex.renewals = renewals,
            }
        }
        annex
    }
}
