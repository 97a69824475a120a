//! Stories of one subscription, on a clock of their own.

use std::time::{Duration, Instant};

use opcua::types::{
    DataChangeNotification, DataValue, MonitoringMode, MonitoringParameters, NotificationMessage,
    StatusChangeNotification, StatusCode, SubscriptionAcknowledgement, TimestampsToReturn,
};

use super::audience::Audience;
use super::item::{Item, Settings, Source};
use super::subscription::{Subscription, Timing};
use super::usage::Usage;
use crate::TICK;

const SESSION: u64 = 1;
const ID: u32 = 7;
const AMPLE: usize = 1 << 20;

/// A subscription that publishes at each tick. Each item's id is its handle.
struct Story {
    audience: Audience,
    now: Instant,
}

impl Story {
    fn with(items: &[(MonitoringMode, MonitoringParameters)]) -> Self {
        let (mut audience, now) = (Audience::default(), Instant::now());
        let mut subscription = Subscription::new(SESSION, Timing::revise(0.0, 3, 0, 0), true, now);
        for (mode, asked) in items {
            let settings =
                Settings::revise(asked, TimestampsToReturn::Both, TICK, (Source::Fixed, None));
            let mut item = Item::new(Source::Fixed, *mode, settings.unwrap());
            item.newest = DataValue::value_only(0.0);
            subscription.insert(asked.client_handle, item, now);
        }
        audience.insert(ID, subscription, now);
        Self { audience, now }
    }

    fn of_one(asked: MonitoringParameters) -> Self {
        Self::with(&[(MonitoringMode::Reporting, asked)])
    }

    /// One tick for each value, which every item then has.
    fn pass(&mut self, values: &[f64]) {
        for &value in values {
            self.now += TICK;
            self.audience.sample(self.now, |item| item.newest = DataValue::value_only(value));
        }
    }

    fn publish(&mut self, bytes: usize) -> Option<NotificationMessage> {
        Some(self.audience.publish(SESSION, self.now, bytes).unwrap()?.notification_message)
    }

    /// Each change's item and value, and whether it is marked as next to a gap.
    fn changes(&mut self) -> Vec<(u32, f64, bool)> {
        changes_in(self.publish(AMPLE))
    }
}

fn changes_in(message: Option<NotificationMessage>) -> Vec<(u32, f64, bool)> {
    let data = message.and_then(|message| message.notification_data).unwrap_or_default();
    let data = data.iter().map(|data| data.inner_as::<DataChangeNotification>().unwrap());
    let changes = data.flat_map(|data| data.monitored_items.clone().unwrap());
    let number = |value: &DataValue| value.value.as_ref().unwrap().as_f64().unwrap();
    changes.map(|it| (it.client_handle, number(&it.value), it.value.status().overflow())).collect()
}

fn item(client_handle: u32, queue_size: u32, discard_oldest: bool) -> MonitoringParameters {
    MonitoringParameters { client_handle, queue_size, discard_oldest, ..Default::default() }
}

#[test]
fn a_full_queue_keeps_the_newest_value_and_marks_the_gap() {
    let after_four = |asked| {
        let mut story = Story::of_one(asked);
        story.pass(&[1.0, 2.0, 3.0]);
        story.changes()
    };
    assert_eq!(after_four(item(1, 2, true)), [(1, 2.0, true), (1, 3.0, false)]);
    assert_eq!(after_four(item(1, 2, false)), [(1, 0.0, false), (1, 3.0, true)]);
    assert_eq!(after_four(item(1, 1, false)), [(1, 3.0, false)]);
}

#[test]
fn a_change_within_the_sampling_interval_is_reported_when_that_has_passed() {
    let mut story =
        Story::of_one(MonitoringParameters { sampling_interval: 300.0, ..item(1, 9, true) });
    story.pass(&[1.0, 2.0]);
    assert_eq!(story.changes(), [(1, 0.0, false)]);
    story.pass(&[2.0]);
    assert_eq!(story.changes(), [(1, 2.0, false)]);
}

#[test]
fn items_that_never_stop_changing_take_turns_in_messages_that_hold_one() {
    let mut story =
        Story::with(&[1, 2, 3].map(|id| (MonitoringMode::Reporting, item(id, 1, true))));
    let reported = [1.0, 2.0, 3.0, 4.0].map(|value| {
        story.pass(&[value]);
        changes_in(story.publish(0))
    });
    assert_eq!(
        reported.concat(),
        [(1, 1.0, false), (2, 2.0, false), (3, 3.0, false), (1, 4.0, false)]
    );
}

#[test]
fn an_item_that_only_samples_reports_when_its_trigger_changes() {
    let modes = [(MonitoringMode::Reporting, 1), (MonitoringMode::Sampling, 2)];
    let mut story = Story::with(&modes.map(|(mode, id)| (mode, item(id, 1, true))));
    story.pass(&[1.0]);
    assert_eq!(story.changes(), [(1, 1.0, false)]);
    let (subscription, mut room) =
        (story.audience.get(SESSION, ID, story.now).unwrap(), Usage::of_links(1));
    subscription.link(1, 2, &mut room).unwrap();
    assert_eq!(subscription.link(2, 1, &mut room), Err(StatusCode::BadTooManyOperations));
    story.pass(&[2.0]);
    assert_eq!(story.changes(), [(2, 2.0, false), (1, 2.0, false)]);
}

#[test]
fn a_client_that_asks_for_a_message_that_is_gone_gets_the_newest_values() {
    let mut story = Story::of_one(item(1, 1, true));
    story.pass(&[1.0]);
    let (sent, now) = (story.publish(AMPLE).unwrap(), story.now);
    assert_eq!(story.audience.republish((SESSION, ID), 1, now), Ok(sent));

    let acknowledged = SubscriptionAcknowledgement { subscription_id: ID, sequence_number: 1 };
    story.audience.acknowledge(SESSION, &acknowledged, now).unwrap();
    assert_eq!(
        story.audience.republish((SESSION, ID), 1, now),
        Err(StatusCode::BadMessageNotAvailable)
    );
    story.pass(&[1.0]);
    assert_eq!(story.changes(), [(1, 1.0, false)]);
}

#[test]
fn a_message_that_is_sent_again_is_followed_by_the_newest_values() {
    let mut story = Story::of_one(item(1, 1, true));
    for value in [1.0, 2.0] {
        story.pass(&[value]);
        assert_eq!(story.changes(), [(1, value, false)]);
    }
    story.audience.republish((SESSION, ID), 1, story.now).unwrap();
    story.pass(&[2.0]);
    assert_eq!(story.changes(), [(1, 2.0, false)]);
}

#[test]
fn a_transfer_repeats_the_newest_values_unless_the_last_message_was_acknowledged() {
    let after_acknowledging = |sequence_number| {
        let mut story = Story::of_one(item(1, 1, true));
        for value in [1.0, 2.0] {
            story.pass(&[value]);
            story.changes();
        }
        let acknowledged = SubscriptionAcknowledgement { subscription_id: ID, sequence_number };
        story.audience.acknowledge(SESSION, &acknowledged, story.now).unwrap();
        story.audience.transfer(ID, SESSION, story.now).unwrap();
        story.pass(&[2.0]);
        story.changes()
    };
    assert_eq!([1, 2].map(after_acknowledging), [vec![(1, 2.0, false)], vec![]]);
}

#[test]
fn a_quiet_subscription_sends_keep_alives_and_one_that_nobody_asks_after_says_that_it_has_ended() {
    let mut story = Story::with(&[]);
    let spoke = [(); 7].map(|()| {
        story.pass(&[0.0]);
        story.publish(AMPLE).is_some()
    });
    assert_eq!(spoke, [true, false, false, true, false, false, true]);

    story.now += Duration::from_secs(5);
    story.pass(&[0.0]);
    let data = story.publish(AMPLE).unwrap().notification_data.unwrap();
    assert_eq!(
        data[0].inner_as::<StatusChangeNotification>().unwrap().status,
        StatusCode::BadTimeout
    );
    let after = story.audience.publish(SESSION, story.now, AMPLE);
    assert_eq!(after.err(), Some(StatusCode::BadNoSubscription));
}

#[test]
fn no_subscription_outlives_its_client_by_more_than_three_hours() {
    for interval_ms in [f64::NAN, -1.0, 1e3, 1e300] {
        let timing = Timing::revise(interval_ms, u32::MAX, u32::MAX, 0);
        assert!(timing.interval * timing.lifetime_count <= Duration::from_secs(3 * 3600));
    }
}
