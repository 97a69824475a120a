//! How the server's memory is shared out, so that no number of tokens can take more than it has.
//!
//! Of each kind, a token has a little that is its own. Beyond that it borrows from what all have in
//! common, and no one token may borrow all of that. When that runs out, a token that is within an
//! equal share of it takes back from those that are beyond.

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
/// Bytes of requests that wait for their turn.
pub const WAITING: Quota = Quota { own: 256 << 10, most: MAX_MESSAGE, common: 2 * MAX_MESSAGE };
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

/// The items for which a token may have others' subscriptions ended.
pub struct ItemClaim {
    points: usize,
    /// All that it would then have.
    pub items: usize,
    /// What every other may keep: an equal share, or a whole line and its own if that is more.
    kept: usize,
}

impl ItemClaim {
    pub fn new(points: usize, wanted: usize, others: &[usize]) -> Self {
        let kept = ITEMS.equal_share(others.iter().copied()).max(points + ITEMS.own);
        Self { points, items: wanted.min(kept).min(points.max(MOST_NODES)), kept }
    }

    /// Which of the others must give some back, if there is no room yet.
    pub fn who_gives_way(&self, others: &[usize]) -> Option<usize> {
        let greediest = (0..others.len()).max_by_key(|&at| others[at])?;
        let is_short = self.items > most_items(self.points, others);
        (is_short && others[greediest] > self.kept).then_some(greediest)
    }
}

#[derive(Clone, Copy)]
pub struct Quota {
    pub own: usize,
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

    /// What a token has if what is in common is split evenly between it and the others that borrow.
    pub fn equal_share(self, others: impl Iterator<Item = usize>) -> usize {
        let borrowers = 1 + others.filter(|&other| other > self.own).count();
        self.most.min(self.own + self.common / borrowers)
    }

    /// Whether a token is within its limit, if these are all the pieces that anyone has.
    pub fn allows<T: Copy + Ord>(self, token: T, pieces: &[(T, usize)]) -> bool {
        let (ours, others) = sums(token, pieces);
        ours <= self.limit(others.into_values())
    }

    /// The piece that must go if a token is beyond its limit, yet within an equal share: the
    /// largest of whoever has the most.
    pub fn who_gives_way<T: Copy + Ord>(self, token: T, pieces: &[(T, usize)]) -> Option<usize> {
        let (ours, others) = sums(token, pieces);
        let share = self.equal_share(others.values().copied());
        let (greediest, most) = others.into_iter().max_by_key(|&(_, sum)| sum)?;
        (ours <= share && share < most && !self.allows(token, pieces)).then_some(())?;
        (0..pieces.len()).filter(|&at| pieces[at].0 == greediest).max_by_key(|&at| pieces[at].1)
    }

    /// The same quota, with room for one token to have this much.
    fn with_room_for(self, wanted: usize) -> Self {
        Self { most: self.most.max(wanted), common: self.common.max(wanted), ..self }
    }

    fn total(self) -> usize {
        TOKENS * self.own + self.common
    }
}

/// What a token has, and what each of the others has.
fn sums<T: Copy + Ord>(token: T, pieces: &[(T, usize)]) -> (usize, BTreeMap<T, usize>) {
    let mut sums = BTreeMap::new();
    for &(owner, piece) in pieces.iter() {
        *sums.entry(owner).or_default() += piece;
    }
    (sums.remove(&token).unwrap_or(0), sums)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each with the bytes of one.
    const QUOTAS: [(Quota, usize); 6] = [
        (ITEMS, 400),
        (PLACES, 80),
        (IN_HAND, 256),
        (UNFINISHED, 1),
        (WAITING, 1),
        (REFERENCES, 250),
    ];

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

    /// What a token that wants a whole line has room for, after others that keep all that they can.
    /// One that must give way keeps as much as it is then allowed.
    fn room_after(greedy: usize, points: usize) -> usize {
        let mut taken = Vec::new();
        for _ in 0..greedy {
            taken.push(most_items(points, &taken));
        }
        let claim = ItemClaim::new(points, points, &taken);
        while let Some(at) = claim.who_gives_way(&taken) {
            taken[at] -= 100;
        }
        most_items(points, &taken)
    }

    #[test]
    fn up_to_nine_such_tokens_leave_another_a_whole_line() {
        for greedy in 4..=9 {
            let room = room_after(greedy, 50_000);
            assert!(room >= 50_000, "after {greedy} it has room for only {room} items");
        }
    }

    #[test]
    fn no_newcomer_takes_from_a_token_that_watches_a_whole_line_and_a_little_more() {
        let others = [50_100; 11];
        assert_eq!(ItemClaim::new(50_000, 50_000, &others).who_gives_way(&others), None);
    }

    #[test]
    fn eleven_tokens_that_watch_a_whole_line_leave_another_two_thousand_items() {
        let mut taken = Vec::new();
        for _ in 0..11 {
            taken.push(most_items(50_000, &taken).min(50_000));
        }
        let room = most_items(50_000, &taken);
        // Limit: greedy-tokens-crowd-an-opc-ua-server
        assert_eq!(room, 2_000);
    }

    #[test]
    fn only_a_token_within_an_equal_share_takes_back_and_only_what_it_lacks_from_the_greediest() {
        let quota = Quota { own: 10, most: 200, common: 300 };
        let giver =
            |ours| quota.who_gives_way('c', &[('a', 50), ('a', 140), ('b', 120), ('c', ours)]);
        assert_eq!([20, 21, 110, 111].map(giver), [None, Some(1), Some(1), None]);
    }

    #[test]
    fn a_token_has_its_own_whatever_the_others_take_and_more_beside_only_one_of_them() {
        for (quota, _) in QUOTAS {
            let taken = taken(quota, TOKENS, usize::MAX);
            assert!(taken[1] > 10 * quota.own && taken[TOKENS - 1] == quota.own, "{taken:?}");
        }
    }
}
