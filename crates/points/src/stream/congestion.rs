//! Tells when the network has no room for the sensors' full stream.
//!
//! Leases share the wire and get no exemption, and every loss makes somebody send again. So to stop
//! growing under loss is not enough: the sensors, which are half of all traffic, must make room.

/// Congestion begins when this share of the gateways' scans is lost, and ends below the second.
const BEGINS: f64 = 0.055;
const ENDS: f64 = 0.025;

/// After this many scans in a row without a loss we try the full stream again, until the next loss.
const CLEAR_RUN: u32 = 32;

/// About how many scans the estimate remembers.
const MEMORY: u32 = 128;

/// The share of the gateways' recent scans that never reached us.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Congestion {
    loss: f64,
    samples: u32,
    since_loss: u32,
    is_present: bool,
}

impl Congestion {
    /// Notes that a scan has come. However many were `missed` before it, that is one loss: a long
    /// run of them was an outage, which says nothing about load.
    pub fn note_scan(&mut self, missed: u64) {
        if missed > 0 {
            self.sample(1.0);
        }
        self.sample(0.0);
    }

    /// A copy that has just started has the most to fetch and no estimate, so it takes the others'.
    pub fn note_others_have_it(&mut self) {
        if self.samples < MEMORY / 4 {
            (self.loss, self.is_present) = (self.loss.max(BEGINS), true);
        }
    }

    pub fn is_present(self) -> bool {
        self.is_present && self.since_loss < CLEAR_RUN
    }

    fn sample(&mut self, lost: f64) {
        self.samples = self.samples.saturating_add(1);
        self.since_loss = if lost > 0.0 { 0 } else { self.since_loss.saturating_add(1) };
        self.loss += (lost - self.loss) / f64::from(MEMORY);
        self.is_present = self.loss > if self.is_present { ENDS } else { BEGINS };
    }
}
