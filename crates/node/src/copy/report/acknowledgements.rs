//! Which system alarms stand, since when, and who has acknowledged each.
//!
//! They matter most when nothing can be saved, so an acknowledgement needs no majority. Each copy that
//! has one repeats it to the others for as long as it sees the alarm stand.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_api::SystemAlarm;
use baton_model::{LocalTime, Priority};

use crate::transport::Acknowledgement;

/// One copy may see an alarm this much later than another, where an operator has acknowledged it already.
const LAG: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Acknowledgements {
    standing: BTreeMap<String, Standing>,
    /// Whether this life has had a fair view of the line. Until then it cannot say when anything began.
    has_looked: bool,
}

struct Standing {
    priority: Priority,
    since: LocalTime,
    was_found_standing: bool,
    /// Who, when we learned of it, and how long ago it was then.
    acknowledged: Option<(String, LocalTime, Duration)>,
}

impl Acknowledgements {
    /// Takes the alarms that stand now, and fills in what is known of each. One whose priority has changed is new.
    pub fn update(&mut self, now: LocalTime, is_fair: bool, alarms: &mut [SystemAlarm]) {
        let mut before = std::mem::take(&mut self.standing);
        for alarm in alarms {
            let (priority, was_found_standing) = (alarm.priority, !self.has_looked);
            let known = before.remove(&alarm.name).filter(|known| known.priority == priority);
            let new = Standing { priority, since: now, was_found_standing, acknowledged: None };
            let standing = known.unwrap_or(new);
            alarm.raised_ms_ago = (now - standing.since).as_millis() as u64;
            alarm.acknowledged_by = standing.acknowledged.as_ref().map(|(who, ..)| who.clone());
            self.standing.insert(alarm.name.clone(), standing);
        }
        self.has_looked |= is_fair;
    }

    /// Takes one that is for an alarm as it stands here, and not for an earlier time that it stood.
    pub fn take(
        &mut self,
        now: LocalTime,
        Acknowledgement { alarm, priority, who, ago }: Acknowledgement,
    ) {
        if let Some(standing) = self.standing.get_mut(&alarm).filter(|it| it.priority == priority)
            && (standing.was_found_standing || ago <= (now - standing.since) + LAG)
        {
            standing.acknowledged.get_or_insert((who, now, ago));
        }
    }

    pub fn all(&self, now: LocalTime) -> Vec<Acknowledgement> {
        let each = self.standing.iter().filter_map(|(alarm, standing)| {
            let (who, learned, ago) = standing.acknowledged.clone()?;
            let ago = ago.saturating_add(now - learned);
            Some(Acknowledgement { alarm: alarm.clone(), priority: standing.priority, who, ago })
        });
        each.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_acknowledgement_reaches_a_copy_that_restarts_but_not_an_alarm_that_is_raised_again() {
        let at = |seconds| LocalTime::default() + Duration::from_secs(seconds);
        let by = |copy: &mut Acknowledgements, now, priority| {
            let mut alarms = [super::super::system_alarms::alarm("X", priority, "", "")];
            copy.update(now, true, &mut alarms);
            alarms[0].acknowledged_by.clone()
        };
        let [mut a, mut again, mut restarted] = Default::default();
        by(&mut a, at(0), Priority::Low);
        let (alarm, who) = ("SYS-X".to_owned(), "ann".to_owned());
        a.take(at(1), Acknowledgement { alarm, priority: Priority::Low, who, ago: Duration::ZERO });

        Acknowledgements::update(&mut again, at(50), true, &mut []);
        for (copy, expected) in [(&mut again, None), (&mut restarted, Some("ann".into()))] {
            by(copy, at(60), Priority::Low);
            a.all(at(60)).into_iter().for_each(|it| copy.take(at(60), it));
            assert_eq!(by(copy, at(61), Priority::Low), expected);
        }
        assert_eq!(by(&mut a, at(62), Priority::High), None);
    }
}
