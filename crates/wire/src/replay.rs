//! Which of a session's datagrams have been seen, in the manner of RFC 6479.

const WORDS: usize = 32;

/// How far behind the newest a datagram may arrive. One word of the ring is always being reused.
const REACH: u64 = (WORDS as u64 - 1) * 64;

/// A ring of bits, one for each recent counter.
#[derive(Debug, Default)]
pub(crate) struct ReplayWindow {
    newest: u64,
    seen: [u64; WORDS],
}

impl ReplayWindow {
    /// Whether this counter has certainly not been recorded.
    pub fn is_new(&self, counter: u64) -> bool {
        let is_marked = self.seen[(counter / 64) as usize % WORDS] & 1 << (counter % 64) != 0;
        counter > self.newest || (counter + REACH > self.newest && !is_marked)
    }

    /// Records the counter of an authentic datagram, and says whether it is certainly new.
    pub fn admit(&mut self, counter: u64) -> bool {
        if !self.is_new(counter) {
            return false;
        }
        for word in (self.newest / 64 + 1..=counter / 64).take(WORDS) {
            self.seen[word as usize % WORDS] = 0;
        }
        self.newest = self.newest.max(counter);
        self.seen[(counter / 64) as usize % WORDS] |= 1 << (counter % 64);
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn admits_exactly_the_unseen_counters_within_reach() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut window, mut seen) = (ReplayWindow::default(), BTreeSet::new());
        for _ in 0..200_000 {
            let newest: u64 = seen.last().copied().unwrap_or_default();
            let leap = if random.u16(..1000) == 0 { 3 * REACH } else { 20 };
            let counter = random.u64(newest.saturating_sub(REACH + 50)..newest + leap);
            let expected = counter + REACH > newest && seen.insert(counter);
            assert_eq!(window.admit(counter), expected, "{counter} after {newest}");
        }
    }
}
