//! How the log has stood here in the last seconds. A write that was given a while ago is dated by that, so that it
//! grows no younger by being repeated.

use std::collections::VecDeque;
use std::time::Duration;

use baton_log::{LogTime, Version};
use baton_model::LocalTime;

use super::TICK;
use super::context::Context;

/// No client repeats a write for as long.
const REMEMBERED: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Default)]
pub(super) struct Timeline(VecDeque<(LocalTime, Then)>);

#[derive(Clone, Copy, Debug)]
pub(super) struct Then {
    /// The log's clock had reached this.
    pub time: LogTime,
    /// A write with a later version may have begun since.
    pub version: Version,
    /// One with no later version than this surely had not. Those between are of the same tick.
    pub surely: Version,
}

impl Timeline {
    pub fn tick(&mut self, cx: &Context) {
        let now = cx.now.local;
        while self.0.pop_front_if(|(at, _)| now - *at > REMEMBERED).is_some() {}
        if cx.log.status().is_serving {
            let version = Version::of(cx.log.state().mark().position);
            self.0.push_back((now, Then { time: cx.log.time(cx.now), version, surely: version }));
        }
    }

    /// There is none from before this copy had caught up, while another copy may have one. After that, anything counts as later.
    pub fn at(&self, now: LocalTime, time: LocalTime) -> Option<Then> {
        let beginning =
            Then { time: LogTime::default(), version: Version::INITIAL, surely: Version::INITIAL };
        self.remembered_at(time).or((now - time > REMEMBERED / 2).then_some(beginning))
    }

    fn remembered_at(&self, time: LocalTime) -> Option<Then> {
        let later = self.0.partition_point(|&(at, _)| at <= time);
        let (_, before) = *self.0.get(later.checked_sub(1)?)?;
        // What had just been saved reaches some copies only with their next tick.
        let next = self.0.get(later).filter(|&&(at, _)| at - time <= TICK * 2);
        Some(Then { version: next.map_or(before.version, |(_, then)| then.version), ..before })
    }
}
