//! A survivor makes records that no other copy hears of, and if its disk hangs it cannot note that it has. So the others
//! go by the gateways' word that a token has driven: either they fetch from that very life of the survivor, or they record a gap.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_api::{RecordKind, Tenure};
use baton_model::{CopyId, Epoch, LocalTime};

use super::{Keyed, Remark, unix_ms};
use crate::copy::point_thread::PointThread;

/// For a survivor's records, once another holder has followed it.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Survivors {
    /// Of each copy, this one too: the first token under which its present life has driven.
    first_tokens: BTreeMap<CopyId, Option<Epoch>>,
    /// The newest token whose records we have begun to wait for, and when.
    awaited: Option<(u64, LocalTime)>,
}

impl Survivors {
    pub fn first_token_of(&self, copy: CopyId) -> Option<Epoch> {
        self.first_tokens.get(&copy).copied().flatten()
    }

    pub fn hear(&mut self, copy: CopyId, first_token: Option<Epoch>) {
        self.first_tokens.insert(copy, first_token);
    }
}

impl PointThread {
    /// How many of these tenures, oldest first, are accounted for. A survivor's is once we have its records, or a gap.
    pub fn account_for_survivors(&mut self, now: LocalTime, tenures: &[Tenure]) -> usize {
        let is_token = |tenure: &Tenure| Epoch(tenure.epoch).is_token();
        // The last may still drive.
        let ended = &tenures[..tenures.len().saturating_sub(1)];
        let mut waited = Duration::ZERO;
        if let Some(newest) = ended.iter().rfind(|it| is_token(it)) {
            match self.records.survivors.awaited {
                Some((epoch, since)) if epoch == newest.epoch => waited = now - since,
                _ => {
                    self.records.survivors.awaited = Some((newest.epoch, now));
                    self.records.archivist.doubt();
                }
            }
        }
        for (place, tenure) in tenures.iter().enumerate() {
            if !is_token(tenure) {
                continue;
            }
            if place == ended.len() || waited.is_zero() {
                return place;
            }
            if !self.has_records_under(Epoch(tenure.epoch)) {
                if waited < PATIENCE {
                    return place;
                }
                self.record_gap_under(now, tenure);
            }
        }
        tenures.len()
    }

    fn has_records_under(&self, token: Epoch) -> bool {
        let (survivor, archivist) = (token.owner(), &self.records.archivist);
        let first = self.records.survivors.first_token_of(survivor);
        let progress = archivist.progress();
        let is_fetched =
            survivor == self.me || progress.level.within(progress.known).contains(survivor);
        first.is_some_and(|first| first <= token) && is_fetched && !archivist.is_failing()
    }

    /// It begins with the last command before the token, since the survivor may have been alone from then on.
    fn record_gap_under(&mut self, now: LocalTime, tenure: &Tenure) {
        let outage_ms = tenure.gaps_ms.values().copied().fold(0.0, f64::max) as u64;
        let from_ms = unix_ms().saturating_sub(tenure.began_ms_ago.saturating_add(outage_ms));
        let text = format!(
            "what only {} recorded from now until its token ended may be missing: it has since \
             stopped, or its records could not be fetched",
            tenure.holder
        );
        let remark = Remark::new(RecordKind::Gap, "records", text);
        self.record_once(now, Keyed::LostSurvivor, tenure.epoch, from_ms, remark);
    }
}
