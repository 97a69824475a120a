//! A device's sensors, as runs of like neighbours.
//!
//! A rack may have ten thousand, in a few families. One by one their channels would take half a
//! megabyte in every node, and a poll would search them from a cold cache.

use std::ops::Range;

use crate::PointId;
use crate::modbus::Channel;

/// Sensors with their channels, in the order in which they were collected.
#[derive(Clone, Debug, Default)]
pub struct Sensors(Vec<Run>);

/// Sensors with consecutive ids, whose values are kept alike and follow one another without gaps.
#[derive(Clone, Debug)]
pub struct Run {
    /// Their ids.
    pub points: Range<u32>,
    /// The channel of the first.
    pub first: Channel,
}

impl Sensors {
    /// How many there are.
    pub fn count(&self) -> usize {
        self.0.iter().map(|run| run.points.len()).sum()
    }

    /// Their runs.
    pub fn runs(&self) -> &[Run] {
        &self.0
    }

    /// Each, with its channel.
    pub fn iter(&self) -> impl Iterator<Item = (PointId, Channel)> {
        self.0
            .iter()
            .flat_map(|run| run.points.clone().map(PointId).map(|it| (it, run.channel(it))))
    }

    /// A sensor's channel, if it is among them.
    pub fn channel(&self, point: PointId) -> Option<Channel> {
        Some(self.0.iter().find(|run| run.points.contains(&point.0))?.channel(point))
    }
}

impl Run {
    /// The channel of one of its sensors.
    pub fn channel(&self, point: PointId) -> Channel {
        let offset = (point.0 - self.points.start) as u16 * self.first.format.width();
        Channel { address: self.first.address + offset, ..self.first.clone() }
    }

    fn goes_on_with(&self, point: PointId, channel: &Channel) -> bool {
        let last = self.channel(PointId(self.points.end - 1));
        point.0 == self.points.end
            && last.address.checked_add(last.format.width()) == Some(channel.address)
            && *channel == Channel { address: channel.address, ..last }
    }
}

impl FromIterator<(PointId, Channel)> for Sensors {
    fn from_iter<I: IntoIterator<Item = (PointId, Channel)>>(sensors: I) -> Self {
        let mut runs = Vec::<Run>::new();
        for (point, channel) in sensors {
            match runs.last_mut().filter(|run| run.goes_on_with(point, &channel)) {
                Some(run) => run.points.end += 1,
                None => runs.push(Run { points: point.0..point.0 + 1, first: channel }),
            }
        }
        runs.shrink_to_fit();
        Self(runs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::modbus::{Format, Table};

    #[test]
    fn a_run_ends_at_any_difference_and_every_sensor_keeps_its_channel() {
        let at = |address, format| Channel::new(Table::Input, address, format, [0.0, 1.0]);
        let each = [
            (0, at(0, Format::F32)),
            (1, at(2, Format::F32)),
            (2, at(4, Format::U16)),
            (3, at(6, Format::U16)),
            (5, at(7, Format::U16)),
            (6, Channel { bit: Some(0), ..at(8, Format::U16) }),
            (7, Channel { bit: Some(1), ..at(8, Format::U16) }),
            (8, at(65_534, Format::U16)),
            (9, at(65_535, Format::U16)),
            (10, at(0, Format::U16)),
        ]
        .map(|(id, channel)| (PointId(id), channel));
        let sensors = Sensors::from_iter(each.clone());
        assert!(sensors.runs().iter().map(|it| it.points.len()).eq([2, 1, 1, 1, 1, 1, 2, 1]));
        assert_eq!(sensors.channel(PointId(4)), None);
        assert!(sensors.iter().eq(each));
    }
}
