//! Where a device that is slow to show its writes may still show an output.

use std::collections::VecDeque;
use std::time::Duration;

use baton_model::{Deadline, SHOWN_WITHIN};

use super::Knowledge;

/// At the usual cycle, the next command's look at an output comes within this time.
const AT_ONCE: Duration = Duration::from_millis(150);

/// Oldest first: the values of an output that acknowledged writes have replaced, and when.
pub(super) type Replaced = VecDeque<(f32, Deadline)>;

impl Knowledge {
    pub(super) fn note_replaced(&mut self, position: usize, value: f32) {
        let (replaced, now) = (&mut self.notes[position].replaced, self.answered_at);
        replaced.retain(|&(_, at)| now.after(at) <= SHOWN_WITHIN);
        replaced.push_back((value, now));
    }

    /// Takes a reading, and says whether it only lags behind the writes. A device that has shown one never goes back before it.
    pub(super) fn lags(&mut self, position: usize, found: f32) -> bool {
        while let Some(&(value, at)) = self.notes[position].replaced.front() {
            let age = self.answered_at.after(at);
            if age <= SHOWN_WITHIN && self.explains(position, value, found) {
                let lags = !self.stands_as_put(position, found);
                self.may_lag |= lags;
                return lags;
            }
            self.may_lag &= age > AT_ONCE;
            self.notes[position].replaced.pop_front();
        }
        false
    }

    /// The outputs of a read-back that only lag. None do if another shows that a watchdog or a reset may have been at work.
    /// A dose never does, since only what is read of it counts.
    pub(super) fn lagging(&mut self, readings: &[(usize, Option<f32>)]) -> Vec<usize> {
        let (lagging, others): (Vec<_>, Vec<_>) =
            readings.iter().partition(|&&(at, found)| found.is_some_and(|it| self.lags(at, it)));
        let some_run = readings.iter().any(|&(at, found)| {
            self.safe(at).is_some() && found.is_some_and(|it| !self.is_off(at, it))
        });
        let has_stopped = |(at, found): (usize, Option<f32>)| {
            let Some(found) = found else { return true };
            // A reset spares no output. A loop's that alone reads as off may be showing a partner's last write.
            let is_alone = some_run && self.modulates(at);
            self.is_off(at, found) && !self.stands_as_put(at, found) && !is_alone
        };
        if others.into_iter().any(has_stopped) {
            return Vec::new();
        }
        let mut lagging = Vec::from_iter(lagging.into_iter().map(|(at, _)| at));
        lagging.retain(|&at| !self.wiring[at].is_dosed);
        lagging
    }

    pub fn stands_as_put(&self, position: usize, found: f32) -> bool {
        self.value(position).is_some_and(|value| self.explains(position, value, found))
    }
}

#[cfg(test)]
mod tests {
    use baton_model::{GatewayId, Line};
    use baton_os::clock::moment;

    use super::*;

    const LINE: &str = "name = 'line'
        copy = [{ name = 'a', address = '127.0.0.2' }, { name = 'b', address = '127.0.0.3' }, { name = 'c', address = '127.0.0.4' }]
        gateway = [{ name = 'g1', address = '127.0.0.5' }]
        [[unit]]
        name = 'T'
        gateways = ['g1']
        actuators = [{ name = 'V{1..2}', safe = 0 }, { name = 'PUMP', safe = 0 }]
        [[modbus]]
        name = 'rack'
        gateway = 'g1'
        address = '127.0.0.1'
        outputs = [{ tag = 'T-V{1..2}', table = 'holding', address = 0 }, { tag = 'T-PUMP', table = 'coil', address = 0 }]";

    /// Two loops' valves stand at 40, and a pump that has just been started reads as off.
    fn pump_only_lags(valves: [f32; 2]) -> bool {
        let line = Line::parse("line.toml", LINE).unwrap();
        let (device, actuators) = (&line.gateways[0].devices[0], line.actuators_of(GatewayId(0)));
        let mut knowledge =
            Knowledge::new(device, (actuators, &[0.0; 3]), &[0, 1].into(), line.timing.hold);
        let readings = |[one, other]: [f32; 2]| [(0, Some(one)), (1, Some(other)), (2, Some(0.0))];
        knowledge.note_read_back(&readings([40.0; 2]), moment());
        knowledge.note_written(2, 100.0, moment(), false);
        knowledge.lagging(&readings(valves)) == [2]
    }

    #[test]
    fn one_loops_output_that_reads_as_off_is_no_reset_while_another_runs() {
        let found = [[40.0, 40.0], [0.0, 40.0], [0.0, 0.0]];
        assert_eq!(found.map(pump_only_lags), [true, true, false]);
    }
}
