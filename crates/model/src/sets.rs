//! Small sets of a line's nodes or loops, one bit each.

use serde::{Deserialize, Serialize};

use crate::{CopyId, GatewayId};

macro_rules! set_of {
    ($(#[$doc:meta])* $name:ident, $id:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct $name(u64);

        impl $name {
            /// Adds a member.
            pub fn insert(&mut self, id: $id) {
                self.0 |= 1 << id.0;
            }

            /// So many, from the first on.
            pub const fn first(count: u8) -> Self {
                Self(((1_u128 << count) - 1) as u64)
            }

            /// Takes one out.
            pub fn remove(&mut self, id: $id) {
                self.0 &= !(1 << id.0);
            }

            /// Whether `id` is a member.
            pub fn contains(self, id: $id) -> bool {
                self.0.checked_shr(id.0.into()).is_some_and(|bits| bits & 1 == 1)
            }

            /// How many members there are.
            pub fn len(self) -> usize {
                self.0.count_ones() as usize
            }

            /// Whether there are no members.
            pub fn is_empty(self) -> bool {
                self.0 == 0
            }

            /// The members that `other` lacks.
            pub fn without(self, other: Self) -> Self {
                Self(self.0 & !other.0)
            }

            /// The members that `other` has too.
            pub fn within(self, other: Self) -> Self {
                Self(self.0 & other.0)
            }

            /// The members of either.
            pub fn with(self, other: Self) -> Self {
                Self(self.0 | other.0)
            }

            /// The members, in order.
            pub fn iter(self) -> impl Iterator<Item = $id> + Clone {
                (0..(64 - self.0.leading_zeros()) as u8).map($id).filter(move |&id| self.contains(id))
            }
        }

        impl FromIterator<$id> for $name {
            fn from_iter<I: IntoIterator<Item = $id>>(ids: I) -> Self {
                Self(ids.into_iter().fold(0, |bits, id| bits | 1 << id.0))
            }
        }
    };
}

set_of! {
    /// Some of a line's copies.
    Copies, CopyId
}
set_of! {
    /// Some of a line's gateways.
    Gateways, GatewayId
}

/// Some of a line's loops, by position. However many there are, it takes at most a bit for each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loops(Vec<u8>);

impl Loops {
    /// Adds a member.
    pub fn insert(&mut self, position: usize) {
        self.0.resize(self.0.len().max(position / 8 + 1), 0);
        self.0[position / 8] |= 1 << (position % 8);
    }

    /// The members, in order.
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        (0..self.0.len() * 8).filter(|position| self.0[position / 8] >> (position % 8) & 1 == 1)
    }
}
