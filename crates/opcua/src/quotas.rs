//! How the server's memory is shared out, so that no number of tokens can take more than it has.
//!
//! Of each kind, a token has a little that is its own. Beyond that it borrows from what all have in
//! common, first come first served, and no one token may borrow all of that.

use std::collections::BTreeMap;

use crate::transport::chunk::MAX_MESSAGE;
use crate::transport::messages::MOST_NODES;

/// So many tokens at once are sure of what is their own.
const TOKENS: usize = 64;

/// Monitored items: enough for ten subscribers to a whole line.
const ITEMS: Quota = Quota { own: 2000, most: MOST_NODES + SPARE_ITEMS, common: 500_000 };
/// What all tokens together may have of those, beyond a whole line each.
const SPARE_ITEMS: usize = 200_000;
/// Places in their queues, after the first of each.
pub const PLACES: Quota = Quota { own: 2000, most: 1_000_000, common: 1_200_000 };
/// The [weight](crate::weights) of requests that have yet to be answered: two of the largest reads.
pub const IN_HAND: Quota = Quota { own: 2000, most: 2 * MOST_NODES, common: 300_000 };
/// Bytes of requests that have yet to end.
pub const UNFINISHED: Quota =
    Quota { own: 256 << 10, most: 2 * MAX_MESSAGE, common: 3 * MAX_MESSAGE };
/// What the library keeps for unfinished browsing of the standard nodes.
pub const REFERENCES: Quota = Quota { own: 1000, most: 200_000, common: 250_000 };
/// Changes that are kept until they are acknowledged. Old ones make way, so this is split evenly.
pub const KEPT_CHANGES: usize = 300_000;

/// All the items that a token may have on a line of so many points, while each of the others has so many.
pub fn most_items(points: usize, others: &[usize]) -> usize {
    let beyond_a_line =
        Quota { own: points.max(MOST_NODES), most: usize::MAX, common: SPARE_ITEMS };
    let limit = |quota: Quota| quota.limit(others.iter().copied());
    limit(ITEMS.with_room_for(points)).min(limit(beyond_a_line))
}

#[derive(Clone, Copy)]
pub struct Quota {
    own: usize,
    /// For one token.
    pub most: usize,
    common: usize,
}

impl Quota {
    /// All that a token may have, while each of the others has so much.
    pub fn limit(self, others: impl Iterator<Item = usize>) -> usize {
        let add = |(taken, borrowed), other: usize| {
            (taken + other, borrowed + other.saturating_sub(self.own))
        };
        let (taken, borrowed) = others.fold((0, 0), add);
        let offered = self.own + self.common.saturating_sub(borrowed);
        offered.min(self.most).min(self.total().saturating_sub(taken))
    }

    /// Whether a token is within its limit, if these are all the pieces that anyone has.
    pub fn allows<T: Ord>(self, token: T, pieces: impl Iterator<Item = (T, usize)>) -> bool {
        let mut sums = BTreeMap::new();
        pieces.for_each(|(owner, piece)| *sums.entry(owner).or_default() += piece);
        sums.remove(&token).unwrap_or(0) <= self.limit(sums.into_values())
    }

    /// The same quota, with room for one token to have this much.
    fn with_room_for(self, wanted: usize) -> Self {
        Self { most: self.most.max(wanted), common: self.common.max(wanted), ..self }
    }

    fn total(self) -> usize {
        TOKENS * self.own + self.common
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each with the bytes of one.
    const QUOTAS: [(Quota, usize); 5] =
        [(ITEMS, 400), (PLACES, 80), (IN_HAND, 256), (UNFINISHED, 1), (REFERENCES, 250)];

    /// What each of so many tokens has, if each takes all that it can up to `wanted`.
    fn taken(quota: Quota, tokens: usize, wanted: usize) -> Vec<usize> {
        let mut taken = Vec::new();
        for _ in 0..tokens {
            taken.push(quota.limit(taken.iter().copied()).min(wanted));
        }
        taken
    }

    #[test]
    fn all_that_any_number_of_tokens_can_take_leaves_the_server_a_hundred_mib() {
        const BYTES_OF_A_CHANGE: usize = 100;
        let most = |quota: Quota| {
            let sums = [quota.own, usize::MAX].map(|it| taken(quota, 2000, it).iter().sum());
            usize::max(sums[0], sums[1])
        };
        let bytes: usize = QUOTAS.iter().map(|&(quota, bytes)| most(quota) * bytes).sum();
        let mib = (bytes + KEPT_CHANGES * BYTES_OF_A_CHANGE) >> 20;
        assert!(mib as u64 + 100 <= crate::MEMORY_MIB, "they may take {mib} MiB");
    }

    #[test]
    fn three_tokens_that_take_every_item_that_they_can_leave_two_others_a_whole_line_each() {
        const POINTS: usize = 50_000;
        let mut taken = Vec::new();
        for wanted in [usize::MAX, usize::MAX, usize::MAX, POINTS, POINTS] {
            taken.push(most_items(POINTS, &taken).min(wanted));
        }
        assert_eq!(taken[3..], [POINTS; 2]);
    }

    #[test]
    fn four_such_tokens_leave_another_a_whole_line() {
        const POINTS: usize = 50_000;
        let mut taken = Vec::new();
        for _ in 0..4 {
            taken.push(most_items(POINTS, &taken));
        }
        let room = most_items(POINTS, &taken);
        baton_known::still_fails("greedy-tokens-crowd-an-opc-ua-server", "room for only", || {
            assert!(room >= POINTS, "it has room for only {room} items");
        });
    }

    #[test]
    fn a_token_has_its_own_whatever_the_others_take_and_more_beside_only_one_of_them() {
        for (quota, _) in QUOTAS {
            let taken = taken(quota, TOKENS, usize::MAX);
            assert!(taken[1] > 10 * quota.own && taken[TOKENS - 1] == quota.own, "{taken:?}");
        }
    }
}
