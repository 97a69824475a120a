//! Sets of small numbers, and the renaming of nodes.

use std::fmt;

/// A set of numbers below 8.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Set(u8);

impl Set {
    /// The set of these.
    pub const fn of(members: &[u8]) -> Self {
        match members {
            [] => Self(0),
            [first, rest @ ..] => Self(1 << *first | Self::of(rest).0),
        }
    }

    /// The fewest of its members that are more than half.
    pub fn majority(self) -> usize {
        self.len() / 2 + 1
    }

    /// The members that `other` has too.
    pub fn within(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// Whether it has a majority of `other`.
    pub fn has_most_of(self, other: Self) -> bool {
        self.within(other).len() >= other.majority()
    }

    /// Every set of numbers below `bound`, but the empty one.
    pub fn all_below(bound: usize) -> impl Iterator<Item = Self> + Clone {
        (1..1 << bound).map(Self)
    }

    pub fn contains(self, member: impl Into<usize>) -> bool {
        self.0 >> member.into() & 1 == 1
    }

    pub fn insert(&mut self, member: impl Into<usize>) {
        self.0 |= 1 << member.into();
    }

    pub fn remove(&mut self, member: impl Into<usize>) {
        self.0 &= !(1 << member.into());
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        (0..8_usize).filter(move |&member| self.contains(member))
    }

    /// The same nodes under new names, where `order` lists the old names in the new order.
    pub fn renamed(self, order: &[usize]) -> Self {
        (0..order.len()).filter(|&new| self.contains(order[new])).collect()
    }
}

impl FromIterator<usize> for Set {
    fn from_iter<I: IntoIterator<Item = usize>>(members: I) -> Self {
        Self(members.into_iter().fold(0, |bits, member| bits | 1 << member))
    }
}

impl fmt::Debug for Set {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

/// The names below `N`, ordered by a key that must not itself depend on names.
pub fn order_by<const N: usize, K: Ord>(key: impl Fn(usize) -> K) -> [usize; N] {
    let keys: [K; N] = std::array::from_fn(key);
    let mut order = std::array::from_fn(|name| name);
    order.sort_by_key(|&name| &keys[name]);
    order
}

/// Every pair of a number below `first` and one below `second`.
pub fn pairs(first: usize, second: usize) -> impl Iterator<Item = (usize, usize)> + Clone {
    (0..first).flat_map(move |a| (0..second).map(move |b| (a, b)))
}
