//! How the survivors' writes of earlier releases enter the state. Their entries are only replayed.

use std::collections::{BTreeMap, BTreeSet};

use baton_model::{CopyId, KeyId};
use serde::{Deserialize, Serialize};

use super::keys::expire_as_keys;
use super::recent::Recent;
use super::{Cell, Change, Note, Refusal, Replacement, State, Verdict};
use crate::{Key, Merge, Register, Version};

/// The slips of so many tokens are known to have been entered.
const MOST_TOKENS: usize = 256;

/// A record names so many of the points that its write has lost, beyond those that it lists.
const MOST_UNLISTED: usize = 100;

/// By register, the value that stands in place of a survivor's, unless that is the file's. It follows the
/// [`Replacement`] in the line of a survivor's write.
pub type Winners = BTreeMap<Register, Option<f64>>;

/// A survivor's next writes, which take effect together.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Adoption {
    /// Oldest first. No register is named twice.
    pub(crate) writes: Vec<Adopted>,
    /// Oldest first.
    pub(crate) slips: Vec<Slip>,
    /// The last of the writes that its copy has [set aside](State::set_aside_by), if it goes on from those.
    pub(crate) follows: Option<(u32, u64)>,
    /// Whether its own are set aside too. A survivor drops values that it has replaced, so only all the rest are whole.
    pub(crate) has_more: bool,
}

/// A [`Merge`] by number, in a sixth of the bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Adopted {
    pub serial: (u32, u64),
    pub replaced: Version,
    /// Whether control wrote it, and so must not take it for news.
    pub is_reply: bool,
    pub values: Vec<(Register, f64)>,
}

impl Adopted {
    /// Leaves each register only in the last of these that names it.
    pub fn drop_replaced(writes: &mut Vec<Self>) {
        let mut later = BTreeSet::new();
        for it in writes.iter_mut().rev() {
            it.values.retain(|it| later.insert(it.0));
        }
        writes.retain(|it| !it.values.is_empty());
    }
}

/// What must outlast a client's write to a survivor, even if later ones replace all its values.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Slip {
    /// What its client was told, which has its serial. The log fills that in.
    pub version: Version,
    /// As in a [`Request`](crate::Request).
    pub key: Option<Key>,
    /// The same.
    pub note: Option<Box<Note>>,
    /// As in a [`Replacement`], but by name.
    pub values: Vec<(String, Option<f64>, f64)>,
    /// As there.
    pub more: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct EnteredSlips {
    /// By token, the count of the last.
    last: BTreeMap<u32, u64>,
    /// For each key, the index of its entry and the version that its client was told.
    versions: Recent<KeyId, (u64, Version)>,
    /// By copy, the writes that wait for the last of its entries.
    aside: BTreeMap<CopyId, Vec<Adopted>>,
}

impl EnteredSlips {
    pub fn len(&self) -> usize {
        self.versions.len()
    }

    pub fn values_aside(&self) -> usize {
        self.aside.values().flatten().map(|it| it.values.len()).sum()
    }

    pub fn expire(&mut self, time: u64) {
        expire_as_keys(&mut self.versions, time);
    }
}

impl State {
    /// The version that the first write under this key was told, given the verdict on its repeat.
    pub fn first_version(&self, key: &Key, Verdict { position, .. }: Verdict) -> Version {
        let told = self.annex.slips.versions.get(&key.id()).filter(|it| it.0 == position.index);
        told.map_or(Version::of(position), |it| it.1)
    }

    pub(super) fn note_first_version(&mut self, key: &Key, version: Version) {
        self.annex.slips.versions.insert(self.time, key.id(), (self.mark.index(), version));
    }

    /// The serial of the last write that waits for more of this copy's.
    fn set_aside_by(&self, copy: CopyId) -> Option<(u32, u64)> {
        Some(self.annex.slips.aside.get(&copy)?.last()?.serial)
    }

    /// Whether this slip has been entered.
    pub(crate) fn has_entered(&self, slip: &Slip) -> bool {
        let (token, count) = slip.version.serial();
        self.annex.slips.last.get(&token) >= Some(&count)
    }

    /// The saved values to which this slip's write has given way. A slip need not list all of its points.
    fn winners_over(&self, slip: &Slip) -> Winners {
        // A slip may come many entries after its values. What has replaced those since has not beaten them.
        let (token, count) = slip.version.serial();
        let was_saved = |it| {
            self.merges.get(&it).is_some_and(|&(saved, _)| saved.0 == token && saved.1 >= count)
        };
        let listed = slip.values.iter().filter_map(|&(ref name, _, value)| {
            let is_beaten = |&it: &_| {
                !was_saved(it) && self.beats(it, value, slip.version) && self.at(it).value != value
            };
            self.register(name).filter(is_beaten)
        });
        let is_abridged = slip.more > 0 || slip.values.is_empty();
        let others = is_abridged.then(|| self.annex.lost_merges.of(slip.version.serial()));
        let winner = |it| Some(self.at(it)).filter(|it| it.version.is_written()).map(|it| it.value);
        listed
            .chain(others.into_iter().flatten().take(MOST_UNLISTED))
            .map(|it| (it, winner(it)))
            .collect()
    }

    pub(super) fn merge(&mut self, merge: &Merge, change: &mut Change) {
        change.is_merge = true;
        for &(ref name, value, replaced) in &merge.values {
            let register = self.declare(name, Cell::default());
            self.merge_value((merge.serial, replaced), register, value, change);
        }
    }

    pub(super) fn adopt(&mut self, adoption: &Adoption, change: &mut Change) {
        let Adoption { writes, slips, follows, has_more } = adoption;
        let copy = change.through.expect("it is a request");
        if follows.is_some() && *follows != self.set_aside_by(copy) {
            return;
        }
        let earlier = self.annex.slips.aside.remove(&copy);
        let mut all = if follows.is_some() { earlier.unwrap_or_default() } else { Vec::new() };
        all.extend_from_slice(writes);
        if *has_more {
            self.annex.slips.aside.insert(copy, all);
            return;
        }
        Adopted::drop_replaced(&mut all);
        change.is_merge = true;
        for &Adopted { serial, replaced, is_reply, ref values } in &all {
            for &(register, value) in values {
                self.keep_above((serial, replaced), register, change);
                self.merge_value((serial, replaced), register, value, change);
                if is_reply && self.merged(register) == Some((serial, Version::of(change.position)))
                {
                    self.orders.note_survivors_reply(register);
                }
            }
        }
        for slip in slips.iter() {
            self.enter_slip(slip, change);
        }
    }

    /// A later token's value outlasts this write, though its survivor's log may have been shorter. Its version must say so.
    fn keep_above(
        &mut self,
        (serial, replaced): ((u32, u64), Version),
        register: Register,
        change: &mut Change,
    ) {
        let Cell { version, value } = self.at(register);
        if let Some((later, _)) = self.merged(register).filter(|it| it.0.0 > serial.0)
            && version < Version::of_survivor(replaced, serial)
        {
            self.write(register, value, change);
            self.merges.insert(register, (later, Some(Version::of(change.position))));
        }
    }

    fn merge_value(
        &mut self,
        (serial, replaced): ((u32, u64), Version),
        register: Register,
        value: f64,
        change: &mut Change,
    ) {
        if self.has_judged_at(register, serial, replaced) {
            return;
        }
        if !self.beats(register, value, replaced) {
            let present = self.at(register).version.max(self.renewed_at(register));
            let own = Version::of_survivor(replaced, serial);
            self.write(register, value, change);
            self.keep_told_version(register, (present, own), change);
            self.merges.insert(register, (serial, Some(Version::of(change.position))));
        } else if self.at(register).value == value {
            // It has what it asked for, so no earlier survivor may change that.
            self.merges.insert(register, (serial, None));
        } else {
            self.annex.lost_merges.note(register, serial, self.at(register).version);
            change.lost.push((register, value));
        }
    }

    fn enter_slip(&mut self, slip: &Slip, change: &mut Change) {
        if self.has_entered(slip) {
            return;
        }
        let (&Slip { version, ref key, ref note, ref values, more }, position) =
            (slip, change.position);
        let (last, (token, count)) = (&mut self.annex.slips.last, version.serial());
        if last.len() >= MOST_TOKENS && !last.contains_key(&token) {
            last.pop_first();
        }
        last.insert(token, count);
        let winners = self.winners_over(slip);
        if let Some(key) = key.as_ref().filter(|it| self.verdict_under(it).is_none()) {
            let refusal = winners.keys().next().copied().map(Refusal::Beaten);
            let verdict = Verdict { position, refusal, is_repeat: false };
            self.remember_key(key, verdict);
            if !key.is_made_up() {
                self.note_first_version(key, version);
            }
        }
        if let Some(note) = note {
            let values = values.iter().map(|it| (self.declare(&it.0, Cell::default()), it.1, it.2));
            let replacement = Replacement { version, values: values.collect(), more };
            self.enter_note(note, Some((replacement, winners)), change);
        }
    }
}
