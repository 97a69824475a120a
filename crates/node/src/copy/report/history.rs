//! Who has held the line, put together from what each gateway remembers.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_api::Tenure;
use baton_line::HolderHistory;
use baton_model::{Epoch, GatewayId, Line, LocalTime, Loop};

/// Each gateway's last history, and when it came.
#[derive(Default)]
pub struct History(BTreeMap<GatewayId, (HolderHistory, LocalTime)>);

/// A time without commands.
#[derive(Clone, Copy)]
pub struct Outage {
    /// Since it ended.
    pub ago: Duration,
    pub gap: Duration,
    /// Otherwise nobody saw it begin, and `gap` is the least that it can have been.
    pub is_measured: bool,
}

/// The last time that a holder missed a cycle at a gateway.
pub struct Lateness {
    pub gateway: GatewayId,
    pub ago: Duration,
    pub gap: Duration,
}

impl History {
    pub fn hear(&mut self, now: LocalTime, gateway: GatewayId, history: HolderHistory) {
        self.0.insert(gateway, (history, now));
    }

    pub fn renumber(&mut self, ids: &baton_model::Renumbering) {
        for (history, _) in self.0.values_mut() {
            history.faulted = ids.loops(&history.faulted);
            history.dropped_moves = ids.loops(&history.dropped_moves);
        }
    }

    /// Newest first. `driving` is the epoch that drives now, if one does. An epoch names only a seat, which another
    /// copy may have since, so the name that is `recorded` with its takeover comes first.
    pub fn tenures<'a>(
        &self,
        line: &'a Line,
        now: LocalTime,
        driving: Option<Epoch>,
        recorded: impl Fn(Epoch) -> Option<&'a str>,
    ) -> Vec<Tenure> {
        let mut all = BTreeMap::new();
        for (&gateway, (history, heard)) in &self.0 {
            let ms_ago = |age: Duration| age.saturating_add(now - *heard).as_millis() as u64;
            for seen in &history.tenures {
                let seated = line.copies.get(seen.epoch.owner().index()).map(|copy| &*copy.name);
                let Some(holder) = recorded(seen.epoch).or(seated) else { continue };
                let tenure = all.entry(seen.epoch).or_insert_with(|| Tenure {
                    epoch: seen.epoch.0,
                    holder: holder.into(),
                    follows: None,
                    cause: seen.cause.map_or("token", Into::into).to_owned(),
                    began_ms_ago: 0,
                    ended_ms_ago: (driving != Some(seen.epoch)).then_some(u64::MAX),
                    gaps_ms: BTreeMap::new(),
                });
                tenure.began_ms_ago = tenure.began_ms_ago.max(ms_ago(seen.first));
                tenure.ended_ms_ago = tenure.ended_ms_ago.min(Some(ms_ago(seen.last)));
                let named = |gap: Duration| {
                    (line.name_of(gateway).to_owned(), gap.as_micros() as f64 / 1e3)
                };
                tenure.gaps_ms.extend(seen.gap.map(named));
            }
        }
        let mut before = None;
        for it in all.values_mut() {
            it.follows = before.replace(it.holder.clone());
        }
        all.into_values().rev().collect()
    }

    /// How long ago each survivor began to drive this section.
    pub fn tokens_at(&self, section: GatewayId, now: LocalTime) -> impl Iterator<Item = Duration> {
        self.0.get(&section).into_iter().flat_map(move |(history, heard)| {
            let tokens = history.tenures.iter().filter(|it| it.epoch.is_token());
            tokens.map(move |it| it.first.saturating_add(now - *heard))
        })
    }

    /// The gateways at which control began again without its memory, and how long ago.
    pub fn approximate_starts(
        &self,
        now: LocalTime,
    ) -> impl Iterator<Item = (GatewayId, Duration)> {
        self.0.iter().filter_map(move |(&gateway, (history, heard))| {
            Some((gateway, history.approximate?.saturating_add(now - *heard)))
        })
    }

    /// The loops that a fault has stopped.
    pub fn faulted_loops<'a>(&self, line: &'a Line) -> impl Iterator<Item = &'a Loop> {
        let positions = self.0.values().flat_map(|(history, _)| history.faulted.iter());
        positions.filter_map(|position| line.loops.get(position))
    }

    /// The loops whose last move by hand has been taken back.
    pub fn dropped_moves<'a>(&self, line: &'a Line) -> impl Iterator<Item = &'a Loop> {
        let positions = self.0.values().flat_map(|(history, _)| history.dropped_moves.iter());
        positions.filter_map(|position| line.loops.get(position))
    }

    /// The gaps that no gateway was spared, oldest first.
    pub fn shared_gaps(&self, now: LocalTime) -> impl Iterator<Item = Outage> {
        let mut shortest = BTreeMap::<Epoch, [Duration; 2]>::new();
        for (history, heard) in self.0.values() {
            for (seen, gap) in history.tenures.iter().filter_map(|it| Some((it, it.gap?))) {
                let own = [seen.first.saturating_add(now - *heard), gap];
                let known = shortest.entry(seen.epoch).or_insert(own);
                *known = if gap < known[1] { own } else { *known };
            }
        }
        // One holder may also have left them all without commands, and then gone on.
        let late = Vec::from_iter(self.lateness(now));
        let ended =
            if late.len() == self.0.len() { late.iter().map(|it| it.ago).max() } else { None };
        let began = late.iter().map(|it| it.ago.saturating_add(it.gap)).min();
        let within = ended.zip(began).map(|(ended, began)| [ended, began.saturating_sub(ended)]);
        let mut gaps = Vec::from_iter(shortest.into_values().chain(within));
        gaps.sort_by(|a, b| b.cmp(a));
        gaps.into_iter().map(|[ago, gap]| Outage { ago, gap, is_measured: true })
    }

    pub fn lateness(&self, now: LocalTime) -> impl Iterator<Item = Lateness> {
        self.0.iter().filter_map(move |(&gateway, (history, heard))| {
            let (ago, gap) = history.late?;
            Some(Lateness { gateway, ago: ago.saturating_add(now - *heard), gap })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The fifth copy that joins a line of three gets the seat of the first that left.
    #[test]
    fn a_past_holder_keeps_its_name_when_its_seat_is_given_to_another() {
        let (mut line, now, mut history) =
            (baton_model::example(3), LocalTime::default(), History::default());
        let (epoch, ago) = (Epoch(8), Duration::from_secs(60));
        let heard = HolderHistory {
            tenures: vec![baton_line::Tenure {
                epoch,
                cause: None,
                gap: None,
                first: ago,
                last: ago,
            }],
            late: None,
            approximate: None,
            faulted: Default::default(),
            dropped_moves: Default::default(),
            revision: line.revision,
        };
        history.hear(now, GatewayId(0), heard);
        let before = history.tenures(&line, now, None, |_| None).remove(0).holder;
        line.copies[epoch.owner().index()].name = "newcomer".into();
        let recorded = |of| (of == epoch).then_some(&*before);
        assert_eq!(history.tenures(&line, now, None, recorded)[0].holder, before);
    }
}
