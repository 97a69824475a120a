//! A paired gateway's account of its devices. The choice of the writer, the alarms, the status and a drain all go by it.

use serde::{Deserialize, Serialize};

/// What has come of one kind of request to a device. It is proven if the device takes no such request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
// The record of formats has a lease's `Proof` already.
#[serde(rename = "ProofOfAccess")]
pub enum Proof {
    /// The last of each has worked.
    #[default]
    Proven,
    /// The gateway has had no chance: it is not the writer, or its partner has the device's only connection.
    Untried,
    /// Some fail.
    FailedInPart,
    /// All do.
    Failed,
}

impl Proof {
    /// For requests that have all been tried, given whether each has failed.
    pub fn of(failures: impl Iterator<Item = bool>) -> Self {
        match failures.fold((false, true), |(any, all), it| (any || it, all && it)) {
            (false, _) => Self::Proven,
            (true, false) => Self::FailedInPart,
            (true, true) => Self::Failed,
        }
    }

    /// Whether any has failed.
    pub fn has_failed(self) -> bool {
        self > Self::Untried
    }

    /// What is untried is given the benefit of the doubt, since only a switch can try it.
    pub fn is_worse_than(self, other: Self) -> bool {
        self.has_failed() && self > other
    }
}

/// What a gateway can do with one device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// Its outputs and its heartbeat.
    pub writes: Proof,
    /// What control needs to read: the outputs, and the sensors that it uses.
    pub reads: Proof,
    /// The sensors that are only displayed.
    pub displays: Proof,
    /// Whether it may be slow to show a write. It is not if it has shown the last move at once.
    pub may_lag: bool,
    /// Whether a revision has just brought it or changed its map, and the first round of requests has yet to end.
    /// Either partner's may end first, so until both have the device counts for nothing.
    pub is_new: bool,
    /// The gateway adds this to what its I/O has found.
    pub past: Past,
}

/// How a device has served one gateway under this revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// The best that has come of its writes while it was the writer.
    pub best_writes: Proof,
    /// The same for control's reads.
    pub best_reads: Proof,
    /// Whether either has failed in the last few seconds.
    pub has_failed_lately: bool,
    /// Whether its last turn ended in a failure that only another turn could show to be over.
    pub needs_another_try: bool,
}

impl Default for Past {
    fn default() -> Self {
        Self {
            best_writes: Proof::Failed,
            best_reads: Proof::Failed,
            has_failed_lately: false,
            needs_another_try: false,
        }
    }
}

impl Access {
    /// Whether any request has failed.
    pub fn has_failed(self) -> bool {
        self.proofs().iter().any(|it| it.has_failed())
    }

    /// Whether control would have less of the device than with the `other` gateway.
    pub fn is_worse_for_control_than(self, other: Self) -> bool {
        self.writes.is_worse_than(other.writes) || self.reads.is_worse_than(other.reads)
    }

    fn proofs(self) -> [Proof; 3] {
        [self.writes, self.reads, self.displays]
    }
}

/// The same for each of its devices, in the order of the line's file. Neighbours that are alike share an entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account(Vec<(u8, Access)>);

impl FromIterator<Access> for Account {
    fn from_iter<T: IntoIterator<Item = Access>>(each: T) -> Self {
        let mut runs = Vec::new();
        for access in each {
            match runs.last_mut() {
                Some((count, last)) if *last == access && *count < u8::MAX => *count += 1,
                _ => runs.push((1, access)),
            }
        }
        Self(runs)
    }
}

impl Account {
    /// Each device's.
    pub fn iter(&self) -> impl Iterator<Item = Access> {
        self.0.iter().flat_map(|&(count, access)| std::iter::repeat_n(access, count.into()))
    }

    /// The devices that both gateways have tried, by their places, with our access and the `other`'s.
    pub fn beside(&self, other: &Self) -> impl Iterator<Item = (usize, Access, Access)> {
        let both = self.iter().zip(other.iter()).enumerate();
        both.map(|(place, (ours, theirs))| (place, ours, theirs))
            .filter(|(_, ours, theirs)| !ours.is_new && !theirs.is_new)
    }

    /// The devices at which these requests do worse than in the `other` account, by their places.
    pub fn worse_than(&self, other: &Self, of: fn(Access) -> Proof) -> impl Iterator<Item = usize> {
        self.beside(other)
            .filter(move |&(_, ours, theirs)| of(ours).is_worse_than(of(theirs)))
            .map(|(place, ..)| place)
    }

    /// Whether control would lose nothing that it has with the `other` account.
    pub fn does_as_well_as(&self, other: &Self) -> bool {
        !self.beside(other).any(|(_, ours, theirs)| ours.is_worse_for_control_than(theirs))
    }

    /// The same, with nothing left untried.
    pub fn has_replaced(&self, other: &Self) -> bool {
        self.does_as_well_as(other)
            && self.iter().all(|it| it.writes != Proof::Untried && it.reads != Proof::Untried)
    }

    /// The places of the devices that are written, and that it has had no chance even to read.
    pub fn unread(&self) -> impl Iterator<Item = usize> {
        let is_unread = |it: &Access| [it.writes, it.reads] == [Proof::Untried; 2];
        self.iter().enumerate().filter(move |(_, it)| is_unread(it)).map(|it| it.0)
    }

    /// Whether less has failed than in the `other` account, of the weightiest kind of request in which they differ.
    /// So one rack that runs is not given up for another.
    pub fn is_better_than(&self, other: &Self) -> bool {
        let kinds: [fn(Access) -> Proof; 3] = [|it| it.writes, |it| it.reads, |it| it.displays];
        for of in kinds {
            if self.worse_than(other, of).chain(other.worse_than(self, of)).next().is_some() {
                return self.failures(other, of) < other.failures(self, of);
            }
        }
        false
    }

    /// At how many devices these requests fail wholly, and at how many in part, of those that the `other` has tried too.
    fn failures(&self, other: &Self, of: fn(Access) -> Proof) -> (usize, usize) {
        let count = |proof| self.beside(other).filter(|&(_, ours, _)| of(ours) == proof).count();
        (count(Proof::Failed), count(Proof::FailedInPart))
    }

    /// Its sum, which every report carries.
    pub fn unreached(&self) -> Unreached {
        let mut counts = [0_u16; 3];
        for worst in self.iter().filter_map(|it| it.proofs().iter().position(|it| it.has_failed()))
        {
            counts[worst] = counts[worst].saturating_add(1);
        }
        let [written, used, shown] = counts;
        Unreached { written, used, shown }
    }
}

/// What a paired gateway does about the devices that take only one connection.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sharing {
    /// Whether it is the writer, and no spare could use the connections if it froze.
    pub is_irreplaceable: bool,
    /// The places of those that it tries now and then though it is a spare, since the writer has lost them too.
    pub retried: Vec<usize>,
}

/// How many devices of an [`Account`] have failed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unreached {
    /// Those whose writes have.
    pub written: u16,
    /// Of the rest, those whose reads for control have.
    pub used: u16,
    /// Those of which only displays have.
    pub shown: u16,
}

#[cfg(test)]
mod tests {
    use super::Proof::{Failed, Proven, Untried};
    use super::*;

    fn of_writes(each: &[Proof]) -> Account {
        each.iter().map(|&writes| Access { writes, ..Access::default() }).collect()
    }

    #[test]
    fn a_drained_gateway_is_needed_until_its_partner_has_written_all_that_it_could() {
        let drained = of_writes(&[Untried, Failed]);
        let partners = [[Untried, Failed], [Failed, Proven], [Proven, Failed]];
        assert_eq!(partners.map(|it| of_writes(&it).has_replaced(&drained)), [false, false, true]);
    }

    #[test]
    fn an_account_of_many_devices_keeps_each_in_its_place() {
        let mut each = [Proven; 1000];
        each[700] = Failed;
        let (ours, sound) = (of_writes(&each), of_writes(&[Proven; 1000]));
        assert_eq!(Vec::from_iter(ours.worse_than(&sound, |it| it.writes)), [700]);
    }

    #[test]
    fn a_device_that_either_gateway_has_yet_to_try_counts_for_nothing() {
        let new =
            Account::from_iter([Access { writes: Untried, is_new: true, ..Access::default() }]);
        let failed = of_writes(&[Failed]);
        assert!(failed.does_as_well_as(&new) && !new.is_better_than(&failed));
        assert!(of_writes(&[Untried]).is_better_than(&failed));
    }
}
