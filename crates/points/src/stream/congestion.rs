//! Tells when the network has no room for bulk.

/// The share of scans lost above which we take ourselves to be part of the cause. A poor link may
/// lose a tenth however little is sent, and holding back would not help it.
const THRESHOLD: f64 = 0.15;

/// About how many scans the estimate remembers.
const MEMORY: u32 = 64;

/// More scans than this missed in a row were an outage, which says nothing about load.
const LONGEST_GAP: u64 = 3;

/// The share of the gateways' recent scans that never reached us.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Congestion {
    loss: f64,
    samples: u32,
}

impl Congestion {
    /// Notes that a scan has come, after `missed` that have not.
    pub fn note_scan(&mut self, missed: u64) {
        if missed <= LONGEST_GAP {
            (0..missed).for_each(|_| self.sample(1.0));
        }
        self.sample(0.0);
    }

    pub fn is_present(self) -> bool {
        self.loss > THRESHOLD
    }

    fn sample(&mut self, lost: f64) {
        self.samples = (self.samples + 1).min(MEMORY);
        self.loss += (lost - self.loss) / f64::from(self.samples);
    }
}
