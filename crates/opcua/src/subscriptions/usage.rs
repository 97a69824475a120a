//! How much memory one user's monitored items may take.

use std::iter::Sum;
use std::ops::{AddAssign, SubAssign};

use super::item::Item;
use crate::quotas::{PLACES, most_items};

/// For all anonymous sessions together, which have only the server's own state to watch.
pub const ANONYMOUS: Usage = Usage { items: 4096, places: 4096 };
/// A triggering link is small, but may be followed at every sample.
const PLACES_OF_A_LINK: usize = 16;

#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub items: usize,
    /// In queues, after the first of each.
    places: usize,
}

impl Usage {
    pub fn of(item: &Item) -> Self {
        Self::of_queue(item.weight, item.settings().queue_size)
    }

    pub fn of_queue(weight: usize, queue_size: usize) -> Self {
        Self { items: weight, places: weight * (queue_size - 1) }
    }

    pub fn of_links(count: usize) -> Self {
        Self { items: 0, places: PLACES_OF_A_LINK * count }
    }

    /// Takes something out of this room, and says whether it could.
    pub fn take(&mut self, wanted: Self) -> bool {
        let fits = wanted.fits_in(*self);
        if fits {
            *self -= wanted;
        }
        fits
    }

    /// All that a token may have, on a line of so many points and while the others have what they have.
    pub fn limit(points: usize, others: impl Iterator<Item = Self>) -> Self {
        let (items, places): (Vec<_>, Vec<_>) = others.map(|it| (it.items, it.places)).unzip();
        Self { items: most_items(points, &items), places: PLACES.limit(places.into_iter()) }
    }

    pub fn beyond(self, other: Self) -> Self {
        let items = self.items.saturating_sub(other.items);
        Self { items, places: self.places.saturating_sub(other.places) }
    }

    pub fn fits_in(self, room: Self) -> bool {
        self.items <= room.items && self.places <= room.places
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        (self.items, self.places) = (self.items + other.items, self.places + other.places);
    }
}

impl SubAssign for Usage {
    fn sub_assign(&mut self, other: Self) {
        *self = self.beyond(other);
    }
}

impl Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(usages: I) -> Self {
        let mut sum = Self::default();
        for usage in usages {
            sum += usage;
        }
        sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_items_of_any_number_of_tokens_fit_in_the_servers_memory() {
        const BYTES_OF_AN_ITEM: usize = 400;
        let mut taken = Vec::new();
        for _token in 0..64 {
            taken.push(Usage::limit(50_000, taken.iter().copied()));
        }
        let mib = (taken.into_iter().sum::<Usage>().items * BYTES_OF_AN_ITEM) >> 20;
        assert!(mib as u64 <= crate::MEMORY_MIB, "their items may take {mib} MiB");
    }
}
