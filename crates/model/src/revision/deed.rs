//! A revision as the plant's key signs it, and as it travels.
//!
//! Each deed has all that is needed of the earlier ones, so a line keeps only its newest.

use std::collections::BTreeSet;

use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use serde::{Deserialize, Serialize};

use crate::modbus::Claim;
use crate::{Declined, Identity, Line, Meanings, Release, Revision, RevisionId, Step};

/// No token of the arbiter's begins with this.
const PURPOSE: &[u8] = b"baton revision 1\n";
/// It stands between the signature and the text of a deed that has been [finished](Signed::finished).
const FINISHED: &[u8] = b"finished\n";
const MOST_REMEMBERED: usize = 100;
const LARGEST_UNPACKED: usize = 64 << 20;

/// Makes a revision its line's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deed {
    /// That of the line.
    pub identity: Option<Identity>,
    /// What it is to run.
    pub revision: Revision,
    /// What it ran until then, for a rollback.
    pub replaces: Revision,
    /// The saved values that no longer fit.
    pub settled: Vec<Settlement>,
    /// The latest revisions, ending with this one.
    pub history: Vec<Applied>,
    /// The [digests](Revision::digest) of all that the line has ever run, or had on disk before a revision.
    files: BTreeSet<u32>,
    /// That to which the line's last upgrade was finished, or zero. Like the revision's nodes, it follows the rest.
    #[serde(skip)]
    pub protocol: u8,
    /// The devices that the next revision is to take, which no other line may meanwhile. No node needs them.
    #[serde(skip)]
    pub claims: Vec<Claim>,
    /// What its points meant before.
    #[serde(skip)]
    pub meanings: Meanings,
    /// What has become of the devices that were taken from isolated gateways.
    #[serde(skip)]
    pub former_devices: FormerDevices,
    /// Whether it was given to a stopped line, and so has no entry in the log. That comes last.
    #[serde(skip)]
    pub is_unlogged: bool,
}

/// Devices that a line has given up, and that one of its gateways may not know to be safe.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FormerDevices {
    /// The last revision of which a person has said that all the outputs which the next text lacks are safe.
    pub vouched_for: Option<u64>,
    /// Those of earlier texts than the last two, to which it may yet give safe values.
    pub unsettled: Vec<Claim>,
    /// Those that a pair has left safe, or that another line has been given, each with the revision which said so. No gateway writes them by an earlier map.
    pub ceded: Vec<(Claim, u64)>,
}

/// A deed with the parts that follow it.
pub(crate) type StoredDeed = (Deed, Option<super::Nodes>, u8);

/// A value that is saved in place of one that no longer fits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settlement {
    /// Its point.
    pub point: String,
    /// What the plan found.
    pub from: f64,
    /// What it is to be.
    pub to: f64,
}

/// Who applied what.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    /// The revision's number.
    pub number: u64,
    /// Who signed it, by their own account.
    pub author: String,
    /// When, by their clock.
    pub unix_ms: u64,
    /// What it changed, in a few words.
    pub summary: String,
}

/// A deed, packed, with its signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed(pub Vec<u8>);

impl Deed {
    /// The one that follows the line's `last`. It settles nothing yet, and changes no meaning.
    pub fn new(
        identity: Option<Identity>,
        last: Option<Self>,
        [replaces, revision]: [Revision; 2],
        applied: Applied,
    ) -> Self {
        let protocol = last.as_ref().map_or(0, |it| it.protocol);
        let (mut history, mut files, meanings, former_devices) = last
            .map(|it| (it.history, it.files, it.meanings, it.former_devices))
            .unwrap_or_default();
        history.push(applied);
        history.drain(..history.len().saturating_sub(MOST_REMEMBERED));
        files.extend([replaces.digest(), revision.digest()]);
        Self {
            identity,
            revision,
            replaces,
            settled: Vec::new(),
            history,
            files,
            protocol,
            claims: Vec::new(),
            meanings,
            former_devices,
            is_unlogged: false,
        }
    }

    fn finished(mut self) -> Option<Self> {
        (self.revision, self.settled) = (self.revision.finished()?, Vec::new());
        let (number, summary) = (self.revision.number(), Step::Final.to_string());
        self.history.push(Applied { number, summary, ..self.history.last()?.clone() });
        Some(Self { is_unlogged: false, ..self })
    }

    /// Makes it replace files that were found on a disk, though the line may never have run them. They are
    /// rewritten one at a time, programs first, so it also replaces each mixture that a blackout could leave.
    pub fn supersede(&mut self, mut found: Revision) {
        self.files.insert(found.digest());
        for (name, text) in &self.revision.sources {
            if let Some(source) = found.sources.get_mut(name) {
                source.clone_from(text);
                self.files.insert(found.digest());
            }
        }
    }

    /// Makes it replace all the files that another deed does.
    pub fn supersede_all_that(&mut self, other: &Self) {
        self.files.extend(&other.files);
    }

    /// Whether the files of this digest are no newer than it. Any others have been edited by hand since.
    pub fn supersedes(&self, files: u32) -> bool {
        self.files.contains(&files)
    }

    /// A person says that the outputs are safe which its revision lacks, and the one that it replaces had.
    pub fn vouch(&mut self) {
        self.former_devices.vouched_for = Some(self.replaces.number());
    }

    /// From its revision on, no gateway writes these devices by an earlier map.
    pub fn cede(&mut self, devices: Vec<Claim>) {
        let FormerDevices { unsettled, ceded, .. } = &mut self.former_devices;
        unsettled.retain(|it| !devices.contains(it));
        for device in devices {
            ceded.retain(|(earlier, _)| *earlier != device);
            ceded.push((device, self.revision.number()));
        }
    }

    /// The line that it replaces. Only an earlier release can have replaced a text that this one refuses, and that has
    /// seen its change through, so the text's successor then stands for it.
    pub fn replaced_line(&self) -> Result<Line, crate::ConfigError> {
        self.replaces.line().or_else(|_| self.revision.line())
    }

    /// Whether it lacks what the `last` deed knew, or a change of meaning from `old` to `new`, as those of release 0.2.0 do.
    pub fn is_forgetful(&self, last: Option<Self>, old: &Line, new: &Line) -> bool {
        let known = last.map(|it| (it.meanings, it.former_devices.ceded)).unwrap_or_default();
        self.meanings == Meanings::default()
            && self.former_devices == FormerDevices::default()
            && (known != Default::default() || !known.0.after(old, new).renewals(new).is_empty())
    }

    /// What messages call its revision.
    pub fn id(&self) -> RevisionId {
        RevisionId { number: self.revision.number(), digest: self.revision.digest() }
    }

    /// The line that it makes of the `present` one.
    pub fn line(&self, present: &Line) -> Result<Line, Declined> {
        let line = self.line_at_a_start(present)?;
        // The commands of release 0.2.0 could drop a gateway so.
        if !line.membership.has_changed() && line.roster() != present.roster() {
            return Err(Declined::UnlistedNodes);
        }
        Some(line).filter(|it| it.has_the_frame_of(present)).ok_or(Declined::Frame)
    }

    /// The same for a node that has yet to run anything, and so can take any timing.
    pub fn line_at_a_start(&self, file: &Line) -> Result<Line, Declined> {
        let &Line { identity, predates_identities, .. } = file;
        (self.identity == identity).then_some(()).ok_or(Declined::Foreign)?;
        let protocol = self.protocol.max(file.protocol);
        Release::THIS.speaks(protocol).then_some(()).ok_or(Declined::Protocol(protocol))?;
        let line = self.revision.line()?;
        let renewals = self.meanings.renewals(&line);
        Ok(Line {
            identity,
            predates_identities,
            revision: self.id(),
            protocol,
            renewals,
            renumbered_trips: self.meanings.trips.clone(),
            is_unlogged: self.is_unlogged,
            ceded: self.former_devices.ceded.clone(),
            ..line
        })
    }

    /// Packs it, and has that signed.
    pub fn signed(&self, sign: impl FnOnce(&[u8]) -> [u8; 64]) -> Signed {
        let plain = postcard::to_stdvec(&(
            (self, &self.revision.nodes, self.protocol),
            &self.claims,
            &self.meanings,
            &self.former_devices,
            self.is_unlogged,
            (&self.meanings.readings, &self.meanings.trips),
        ));
        let plain = plain.expect("a deed is plain data");
        let text = [PURPOSE, &compress_to_vec(&plain, Signed::DEFLATE_LEVEL)].concat();
        Signed([&sign(&text), &*text].concat())
    }
}

impl Signed {
    /// It must fit in one request to the log, beside the names that it declares.
    pub const LARGEST: usize = 256 << 10;
    pub(crate) const DEFLATE_LEVEL: u8 = 6;

    /// Whether `verify` accepts its text and its signature.
    pub fn is_signed(&self, verify: impl FnOnce(&[u8], &[u8; 64]) -> bool) -> bool {
        self.parts().is_some_and(|(signature, _, text)| verify(text, signature))
    }

    /// The deed that follows one with joint voters, and leaves the line to the new. Whoever has signed the first has
    /// asked for the second, so one signature serves both. No protocol before 15 has it.
    pub fn finished(&self) -> Option<Self> {
        self.parts().map(|(signature, _, text)| Self([signature, FINISHED, text].concat()))
    }

    /// Its signature, whether it has been finished, and the text that was signed.
    fn parts(&self) -> Option<(&[u8; 64], bool, &[u8])> {
        let (signature, rest) = self.0.split_first_chunk()?;
        let text = rest.strip_prefix(FINISHED).filter(|it| it.starts_with(PURPOSE));
        Some((signature, text.is_some(), text.unwrap_or(rest)))
    }

    /// What it says, whoever has signed it. A deed grows only at its end, so that any release can read its protocol.
    pub fn deed(&self) -> Option<Deed> {
        let (_, is_finished, text) = self.parts()?;
        let packed = text.strip_prefix(PURPOSE)?;
        let plain = decompress_to_vec_with_limit(packed, LARGEST_UNPACKED).ok()?;
        // Earlier deeds end sooner, and zeros stand for what they lack.
        let (stored, claims, meanings, former_devices, is_unlogged, (readings, trips)) =
            postcard::from_bytes(&[&*plain, &[0; 32]].concat()).ok()?;
        let (mut deed, nodes, protocol): StoredDeed = stored;
        (deed.revision.nodes, deed.protocol, deed.claims) = (nodes, protocol, claims);
        let mut deed = Deed { meanings, former_devices, is_unlogged, ..deed };
        (deed.meanings.readings, deed.meanings.trips) = (readings, trips);
        if is_finished { deed.finished() } else { Some(deed) }
    }
}
