//! What a copy does for its doors, which is to hear their reports and to believe whom they relay for.

use std::net::IpAddr;

use baton_api::{Briefing, DoorKind, DoorReport, DoorSettings};

use super::{Refusal, Service};
use crate::access::Caller;

impl Service {
    /// Takes a door's report, and answers with what it needs to know.
    pub fn brief(
        &self,
        caller: &Caller,
        kind: DoorKind,
        report: DoorReport,
    ) -> Result<Briefing, Refusal> {
        if !self.is_door(caller, kind) {
            let words = format!("only this copy's {kind} door may report, with its own token");
            return Err(Refusal::Forbidden(words));
        }
        let (line, mut thread) = (self.line(), self.lock());
        let now = thread.hear_drive_thread();
        self.0.has_input.notify_one();
        thread.doors.hear(now.local, kind, report);
        let copy = &line.copies[thread.me.index()];
        let settings = DoorSettings {
            line: line.name.clone(),
            copy: copy.name.clone(),
            copies: line.copies.iter().map(|copy| copy.name.clone()).collect(),
            opcua: copy.opcua,
            mqtt: line.mqtt.clone(),
        };
        Ok(Briefing { footing: thread.footing(now), settings, catalog: self.0.life })
    }

    /// The address in a [`RELAYED_HEADER`](baton_api::RELAYED_HEADER), if our own door vouches for it.
    pub fn relayed_for(&self, header: &str, from: IpAddr) -> Option<IpAddr> {
        let (token, address) = header.split_once(' ')?;
        let door = self.access().authenticate(token, from)?;
        address.parse().ok().filter(|_| self.is_door(&door, DoorKind::Opcua))
    }

    fn is_door(&self, caller: &Caller, kind: DoorKind) -> bool {
        caller.name() == kind.token_name_at(self.line().name_of(self.lock().me))
    }
}
