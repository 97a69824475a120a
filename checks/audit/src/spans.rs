//! Sets of instants.

use std::time::Duration;

use crate::Time;

/// Closed intervals, in order, none touching another.
#[derive(Clone, Debug, Default)]
pub(crate) struct Spans(Vec<(Time, Time)>);

impl FromIterator<(Time, Time)> for Spans {
    fn from_iter<I: IntoIterator<Item = (Time, Time)>>(spans: I) -> Self {
        let mut spans: Vec<_> = spans.into_iter().filter(|(from, until)| from <= until).collect();
        spans.sort_unstable();
        spans.dedup_by(|next, kept| {
            let touches = next.0 <= kept.1;
            if touches {
                kept.1 = kept.1.max(next.1);
            }
            touches
        });
        Self(spans)
    }
}

impl Spans {
    pub fn contains(&self, t: Time) -> bool {
        self.overlaps(t, t)
    }

    pub fn overlaps(&self, from: Time, until: Time) -> bool {
        let next = self.0.partition_point(|span| span.1 < from);
        self.0.get(next).is_some_and(|span| span.0 <= until)
    }

    /// The instants by which the set has lasted for `span` without a break.
    pub fn lasting(&self, span: Duration) -> impl Iterator<Item = (Time, Time)> {
        self.0.iter().map(move |&(from, until)| (from + span, until))
    }

    pub fn starts(&self) -> impl Iterator<Item = Time> {
        self.0.iter().map(|span| span.0)
    }
}
