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
}

impl Access {
    /// Whether any request has failed.
    pub fn has_failed(self) -> bool {
        self.proofs().iter().any(|it| it.has_failed())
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

    /// The devices at which these requests do worse than in the `other` account, by their places.
    pub fn worse_than(&self, other: &Self, of: fn(Access) -> Proof) -> impl Iterator<Item = usize> {
        let both = self.iter().zip(other.iter()).enumerate();
        both.filter(move |&(_, (ours, theirs))| of(ours).is_worse_than(of(theirs))).map(|it| it.0)
    }

    /// Whether control would lose nothing that it has with the `other` account.
    pub fn does_as_well_as(&self, other: &Self) -> bool {
        let writes = self.worse_than(other, |it| it.writes);
        writes.chain(self.worse_than(other, |it| it.reads)).next().is_none()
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
        let differ =
            |&of: &_| self.worse_than(other, of).chain(other.worse_than(self, of)).count() > 0;
        kinds.iter().position(differ).is_some_and(|kind| self.lack()[kind] < other.lack()[kind])
    }

    /// How much has failed. Less is better, and writes outweigh any number of reads, as those do displays.
    pub fn lack(&self) -> [(u32, u32); 3] {
        let mut lack = [(0, 0); 3];
        for access in self.iter() {
            for ((whole, part), proof) in lack.iter_mut().zip(access.proofs()) {
                *whole += u32::from(proof == Proof::Failed);
                *part += u32::from(proof == Proof::FailedInPart);
            }
        }
        lack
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

impl Unreached {
    /// The likeliest accounts of two gateways of which only the sums are known: as far as may be, they lack the same.
    pub fn guess(both: [Self; 2]) -> [Account; 2] {
        use Proof::{Failed, Proven};
        let kinds = [(Failed, Failed), (Proven, Failed), (Proven, Proven)];
        let counts = both.map(|it| [it.written, it.used, it.shown]);
        counts.map(|ours| {
            let each = kinds.iter().enumerate().flat_map(|(kind, &(writes, reads))| {
                let failed = Access { writes, reads, displays: Failed, may_lag: false };
                (0..counts[0][kind].max(counts[1][kind]))
                    .map(move |nth| if nth < ours[kind] { failed } else { Access::default() })
            });
            each.collect()
        })
    }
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
    fn accounts_that_are_guessed_have_the_sums_that_were_told() {
        let sums = [
            Unreached { written: 2, used: 0, shown: 1 },
            Unreached { written: 1, used: 3, shown: 0 },
        ];
        assert_eq!(Unreached::guess(sums).map(|it| it.unreached()), sums);
    }
}
