//! An operator's order to switch a pair of gateways.

use baton_api::Status;
use baton_model::{GatewayId, NodeId};

use super::new_timer;
use crate::access::{Caller, Role};
use crate::copy::change_log::{Change, Outcome};
use crate::copy::service::{Refusal, Service, Terms};

impl Service {
    /// Makes the gateway of that name the writer of its pair, and waits until it is.
    pub async fn switch_to(
        &self,
        caller: &Caller,
        name: &str,
        terms: &Terms,
    ) -> Result<Status, Refusal> {
        self.require(caller, Role::Engineer)?;
        let key = self.key_for(caller, terms, ("switch", name));
        if self.is_repeat(key.as_ref())? {
            return Ok(self.status());
        }
        terms.check_deadline()?;
        let (change, work) =
            (Change::Switch { to: name }, self.switch(self.partner_of(name)?, name));
        self.once_on_behalf_of((caller, key), Role::Engineer, change, work, |_| Outcome::Done).await
    }

    async fn switch(&self, from: GatewayId, name: &str) -> Result<Status, Refusal> {
        let (line, timer) = (self.line(), &mut new_timer()?);
        let is_ours = |&(section, _): &_| section == line.section_of(from);
        for _ in 0..(line.timing.lease * 2).div_duration_f32(line.timing.retry) as u32 {
            if self.look(|thread, now| thread.is_spare(from, now)) {
                return Ok(self.status());
            }
            if let Some((_, it)) =
                self.look(|thread, now| thread.spares_in_trouble(now).find(is_ours))
            {
                return Err(Refusal::Conflict(format!("{}; {}", it.reason, it.remedy)));
            }
            if self.status().machines.iter().flat_map(|it| &it.drained).any(|it| it == name) {
                let words = format!("{name} is drained; restart it, or run `baton drain --undo`");
                return Err(Refusal::Conflict(words));
            }
            self.order(timer, move |elector, _| elector.ask_to_yield(from)).await?;
            timer.sleep(line.timing.retry).await;
        }
        let heard = self.look(|thread, now| thread.gateway(from, now)?.report.pair);
        Err(Refusal::Conflict(match heard.is_some_and(|it| it.is_yielding && it.is_dosing) {
            true => format!(
                "a dose is running, and {name} takes over when it has ended; ask again to see"
            ),
            false => format!("{name} has not taken over; see `baton status` for why"),
        }))
    }

    fn partner_of(&self, name: &str) -> Result<GatewayId, Refusal> {
        let line = self.line();
        if let Some(NodeId::Gateway(gateway)) = line.node_named(name)
            && let Some(partner) = line.partner(gateway)
        {
            return Ok(partner);
        }
        let paired = Vec::from_iter(line.pairs().flatten().map(|it| line.name_of(it)));
        Err(Refusal::Invalid(match paired.is_empty() {
            true => "no gateway of this line has a partner".into(),
            false => {
                format!("{name:.80} is no gateway of a pair; choose from {}", paired.join(", "))
            }
        }))
    }
}
