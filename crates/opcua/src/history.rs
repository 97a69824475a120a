//! HistoryRead of raw values (part 11, 6.5.3), from the line's history.
//!
//! `POST /v1/history` thins an answer that would be too long, and a raw read must not be thinned.
//! So it is asked for a day at most, and a continuation point is the seconds that remain.

use std::ops::Range;
use std::time::{Duration, Instant};

use baton_api::client::Method;
use baton_api::{History, HistoryRequest, HistorySample};
use opcua::server::ContinuationPoint;
use opcua::server::node_manager::HistoryNode;
use opcua::types::{
    DateTime, HistoryData, NumericRange, ReadRawModifiedDetails, StatusCode, TimestampsToReturn,
};

use crate::tree::{Node, Tree};
use crate::users::User;
use crate::values::{self, Shown};

/// In one answer, shared among its nodes. That is about 3 MB.
const MOST_VALUES: usize = 100_000;
/// After this, an answer leaves with what it has. Clients seldom wait longer than five seconds.
const TIME_FOR_AN_ANSWER: Duration = Duration::from_secs(2);
/// In seconds. Far below the million samples at which an answer is thinned.
const WIDEST_WINDOW: i64 = 86_400;
/// How much wider each window is than the last, which did not fill the answer.
const WIDENING: i64 = 8;
/// When only the time of some sample is wanted. Each such look narrows the search 250 times.
const SAMPLES_OF_A_LOOK: u64 = 1_000;

/// Unix time.
type Second = i64;
type Result<T> = std::result::Result<T, StatusCode>;

/// What has yet to be given of one node, in this order.
#[derive(Clone, Debug, PartialEq)]
struct Remainder {
    first_bound: Option<Second>,
    seconds: Range<Second>,
    last_bound: Option<Second>,
    is_backward: bool,
}

/// One point's past, as a user may see it.
struct Past<'a> {
    user: &'a User,
    point: &'a str,
}

pub async fn read(
    tree: &Tree,
    user: &User,
    details: &ReadRawModifiedDetails,
    nodes: &mut [&mut HistoryNode],
    timestamps: TimestampsToReturn,
) -> Result<()> {
    if details.is_read_modified || tree.adapter.settings.history.is_none() {
        return Err(StatusCode::BadHistoryOperationUnsupported);
    }
    if matches!(timestamps, TimestampsToReturn::Neither | TimestampsToReturn::Invalid) {
        return Err(StatusCode::BadTimestampsToReturnInvalid);
    }
    let (whole, share) = (Remainder::of(details, DateTime::now()), MOST_VALUES / nodes.len());
    let most = Some(details.num_values_per_node as usize).filter(|&most| most > 0);
    let (most, deadline) = (share.min(most.unwrap_or(share)), Instant::now() + TIME_FOR_AN_ANSWER);
    for node in nodes {
        let page = async {
            let past = Past { user, point: point_of(tree, node)? };
            let begun = node.continuation_point().and_then(ContinuationPoint::get::<Remainder>);
            let mut remainder = begun.cloned().map_or(whole.clone(), Ok)?;
            Ok((remainder.take(&past, most, deadline).await?, remainder))
        };
        match page.await {
            Ok((page, remainder)) => answer(node, &page, remainder, timestamps),
            Err(status) => node.set_status(status),
        }
    }
    Ok(())
}

fn point_of<'a>(tree: &'a Tree, node: &HistoryNode) -> Result<&'a str> {
    match tree.find(node.node_id()).ok_or(StatusCode::BadNodeIdUnknown)? {
        _ if *node.index_range() != NumericRange::None => Err(StatusCode::BadIndexRangeNoData),
        point @ Node::Point(_) => Ok(tree.name(point).1),
        _ => Err(StatusCode::BadHistoryOperationUnsupported),
    }
}

fn answer(node: &mut HistoryNode, page: &[Shown], rest: Remainder, timestamps: TimestampsToReturn) {
    let values = page.iter().map(|shown| shown.to_data_value(shown.source_time, timestamps));
    node.set_result(HistoryData { data_values: Some(values.collect()) });
    let is_nothing = page.is_empty() && rest.is_empty();
    node.set_status(if is_nothing { StatusCode::GoodNoData } else { StatusCode::Good });
    if !rest.is_empty() {
        node.set_next_continuation_point(Some(ContinuationPoint::new(Box::new(rest))));
    }
}

impl Remainder {
    /// The start is included, and the end is not. With no start, it goes back from the end.
    fn of(details: &ReadRawModifiedDetails, now: DateTime) -> Result<Self> {
        let in_ms = |time: DateTime| time.as_chrono().timestamp_millis();
        let given = |time: DateTime| (time > DateTime::null()).then(|| in_ms(time));
        let (start, end, is_backward) = match (given(details.start_time), given(details.end_time)) {
            (Some(start), end) => (start, end, end.is_some_and(|end| end < start)),
            (None, Some(end)) => (end, None, true),
            (None, None) => return Err(StatusCode::BadHistoryOperationInvalid),
        };
        // Going backward is going forward in negated time.
        let sign = if is_backward { -1 } else { 1 };
        let floor = |ms: i64| (sign * ms).div_euclid(1000);
        let ceiling = |ms: i64| -floor(-ms);
        let has_bounds = details.return_bounds;
        let from = if has_bounds { floor(start) + 1 } else { ceiling(start) };
        let until = end.map(|end| if end == start { floor(end) + 1 } else { ceiling(end) });
        let last_bound = until.filter(|_| has_bounds).map(|until| sign * until);
        let until = until.unwrap_or(Second::MAX);
        let seconds = if is_backward { 1 - until..1 - from } else { from..until };
        Ok(Self {
            first_bound: has_bounds.then(|| sign * floor(start)),
            seconds: seconds.start.max(0)..seconds.end.min(in_ms(now) / 1000 + 1),
            last_bound,
            is_backward,
        })
    }

    fn is_empty(&self) -> bool {
        self.first_bound.or(self.last_bound).is_none() && self.seconds.is_empty()
    }

    async fn take(
        &mut self,
        past: &Past<'_>,
        most: usize,
        deadline: Instant,
    ) -> Result<Vec<Shown>> {
        let (mut page, mut width) = (Vec::new(), most as i64);
        while page.len() < most && !self.is_empty() && Instant::now() < deadline {
            if let Some(second) = self.first_bound.take() {
                page.push(past.bound(second).await?);
            } else if !self.seconds.is_empty() {
                width = width.min(WIDEST_WINDOW);
                page.extend(self.take_window(past, width, most - page.len()).await?);
                width *= WIDENING;
            } else if let Some(second) = self.last_bound.take() {
                page.push(past.bound(second).await?);
            }
        }
        Ok(page)
    }

    async fn take_window(
        &mut self,
        past: &Past<'_>,
        width: i64,
        room: usize,
    ) -> Result<Vec<Shown>> {
        let Range { start, end } = self.seconds;
        let window = match self.is_backward {
            true => start.max(end - width)..end,
            false => start..end.min(start + width),
        };
        // An answer begins with the value in force, which is no change. So ours begins a second early.
        let mut samples = past.samples(window.start - 1..window.end, None).await?;
        let is_unrecorded = samples.is_empty();
        samples.retain(|sample| window.contains(&second_of(sample)));
        if self.is_backward {
            samples.reverse();
        }
        let left_out = samples.get(room).map(second_of);
        match self.is_backward {
            true => self.seconds.end = left_out.map_or(window.start, |second| second + 1),
            false => self.seconds.start = left_out.unwrap_or(window.end),
        }
        if is_unrecorded {
            self.skip_to_a_sample(past).await?;
        }
        Ok(samples.iter().take(room).map(values::shown_of_sample).collect())
    }

    /// A client may begin in 1970. A thinned answer has the last sample, but need not have the first.
    async fn skip_to_a_sample(&mut self, past: &Past<'_>) -> Result<()> {
        let (Range { start, end }, most) = (self.seconds.clone(), Some(SAMPLES_OF_A_LOOK));
        if self.is_backward {
            let samples = past.samples(start..end, most).await?;
            self.seconds.end = samples.last().map_or(start, |last| second_of(last) + 1);
        } else {
            self.seconds.start = end;
            while let Some(earlier) = past.samples(start..self.seconds.start, most).await?.first() {
                self.seconds.start = second_of(earlier);
            }
        }
        Ok(())
    }
}

impl Past<'_> {
    async fn samples(
        &self,
        seconds: Range<Second>,
        most: Option<u64>,
    ) -> Result<Vec<HistorySample>> {
        let Range { start, end } = seconds.start.max(0)..seconds.end;
        if start >= end {
            return Ok(Vec::new());
        }
        let (from_ms, to_ms) = (start as u64 * 1000, (end - 1) as u64 * 1000);
        let points = vec![self.point.into()];
        let request = HistoryRequest { points, from_ms, to_ms, max_samples: most };
        let ask = || self.user.copy.call::<History>(Method::POST, "/v1/history", &request);
        let answer = self.user.patiently(ask).await;
        let mut history = answer.map_err(|error| values::status_of_error(&error))?;
        Ok(history.points.remove(self.point).unwrap_or_default())
    }

    /// The value that was in force at that second.
    async fn bound(&self, second: Second) -> Result<Shown> {
        let samples = self.samples(second..second + 1, None).await?;
        let not_found =
            Shown::nothing(StatusCode::BadBoundNotFound, values::time_of(second * 1000));
        Ok(samples.first().map_or(not_found, values::shown_of_sample))
    }
}

fn second_of(&(ms, ..): &HistorySample) -> Second {
    (ms / 1000) as Second
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a read between these milliseconds, 100 s after 1970 began.
    fn plan(
        start: Option<i64>,
        end: Option<i64>,
        return_bounds: bool,
    ) -> (Option<Second>, Range<Second>, Option<Second>) {
        let [start_time, end_time] =
            [start, end].map(|ms| ms.map_or(DateTime::null(), values::time_of));
        let details =
            ReadRawModifiedDetails { start_time, end_time, return_bounds, ..Default::default() };
        let whole = Remainder::of(&details, values::time_of(100_000)).unwrap();
        (whole.first_bound, whole.seconds, whole.last_bound)
    }

    #[test]
    fn a_read_has_its_start_and_not_its_end_whichever_way_it_goes() {
        assert_eq!(plan(Some(2000), Some(5000), false), (None, 2..5, None));
        assert_eq!(plan(Some(2001), Some(5001), false), (None, 3..6, None));
        assert_eq!(plan(Some(5000), Some(2000), false), (None, 3..6, None));
        assert_eq!(plan(Some(4999), Some(1999), false), (None, 2..5, None));
        assert_eq!(plan(Some(2000), Some(2000), false), (None, 2..3, None));
        assert_eq!(plan(Some(2000), None, false), (None, 2..101, None));
        assert_eq!(plan(None, Some(2000), false), (None, 0..3, None));
    }

    #[test]
    fn bounds_lie_at_or_beyond_each_end_and_are_not_given_twice() {
        assert_eq!(plan(Some(2000), Some(5000), true), (Some(2), 3..5, Some(5)));
        assert_eq!(plan(Some(2500), Some(4500), true), (Some(2), 3..5, Some(5)));
        assert_eq!(plan(Some(4500), Some(2500), true), (Some(5), 3..5, Some(2)));
    }
}
