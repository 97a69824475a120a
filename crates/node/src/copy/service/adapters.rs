//! What a copy does for its adapters, which is to hear their reports and to believe whom they relay for.

use std::net::IpAddr;
use std::time::Duration;

use baton_api::{AdapterAnswer, AdapterKind, AdapterReport, AdapterSettings};

use super::{Refusal, Service};
use crate::access::Caller;

impl Service {
    /// Takes an adapter's report, and answers with what it needs to know. The `clock` is the one that clients see.
    pub fn report_adapter(
        &self,
        caller: &Caller,
        kind: AdapterKind,
        report: AdapterReport,
        clock: Duration,
    ) -> Result<AdapterAnswer, Refusal> {
        if !self.is_adapter(caller, kind) {
            let words = format!("only this copy's {kind} adapter may report, with its own token");
            return Err(Refusal::Forbidden(words));
        }
        let mut thread = self.lock();
        let line = thread.line.clone();
        let now = thread.hear_drive_thread();
        self.0.has_input.notify_one();
        thread.adapters.hear(now.local, kind, report);
        let copy = &line.copies[thread.me.index()];
        let settings = AdapterSettings {
            line: line.name.clone(),
            copy: copy.name.clone(),
            copies: line.each_copy().map(|copy| copy.name.clone()).collect(),
            opcua: copy.opcua,
            opcua_of_copies: line.each_copy().filter_map(|copy| copy.opcua).collect(),
            mqtt: line.mqtt.clone(),
            history: line.history,
        };
        let (copy_state, clock_us) = (thread.copy_state(now), Some(clock.as_micros() as u64));
        let catalog = self.0.life.wrapping_add(line.revision.number as u32);
        Ok(AdapterAnswer {
            copy_state,
            settings,
            catalog,
            revision: line.revision.number,
            clock_us,
        })
    }

    /// The address in a [`RELAYED_HEADER`](baton_api::RELAYED_HEADER), if our own adapter vouches for it.
    pub fn relayed_for(&self, header: &str, from: IpAddr) -> Option<IpAddr> {
        let (token, address) = header.split_once(' ')?;
        let adapter = self.access().authenticate(token, from)?;
        if self.is_adapter(&adapter, AdapterKind::Opcua) { address.parse().ok() } else { None }
    }

    pub(super) fn is_adapter(&self, caller: &Caller, kind: AdapterKind) -> bool {
        caller.name() == kind.token_name_at(self.line().name_of(self.lock().me))
    }
}
