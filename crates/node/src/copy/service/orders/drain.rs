//! An operator's order to move the line's work off a machine.

use baton_api::{DrainRequest, Status};
use baton_model::Gateways;

use super::new_timer;
use crate::access::{Caller, Role};
use crate::copy::change_log::{Change, Outcome};
use crate::copy::service::{Refusal, Service, Terms};

impl Service {
    /// Drains a machine's paired gateways, and this copy if it is there; or undoes that. The status shows the effect.
    pub async fn drain(
        &self,
        caller: &Caller,
        request: &DrainRequest,
        terms: &Terms,
    ) -> Result<Status, Refusal> {
        terms.check_deadline()?;
        let (change, work) =
            (Change::Drain(request), self.set_drained(&request.machine, !request.undo));
        self.on_behalf_of(caller, Role::Engineer, change, work, |_| Outcome::Done).await
    }

    async fn set_drained(&self, machine: &str, is_drained: bool) -> Result<Status, Refusal> {
        let (line, me) = (self.line(), self.lock().me);
        if !line.hosts().contains(machine) {
            let hosts = Vec::from_iter(line.hosts()).join(", ");
            let words = format!("the line has no node on {machine:.80}; choose from {hosts}");
            return Err(Refusal::Invalid(words));
        }
        let is_ours = line.host_of(me) == machine;
        let gateways: Gateways =
            line.pairs().flatten().filter(|&it| line.host_of(it) == machine).collect();
        self.order(&mut new_timer()?, move |elector, now| {
            for gateway in gateways.iter() {
                elector.ask_to_drain(gateway, is_drained);
            }
            if is_ours {
                elector.set_drained(now, is_drained);
            }
        })
        .await?;
        if is_ours {
            self.change(|thread, now| {
                thread.replica.set_drained(now, is_drained);
                thread.drained.insert(me.into(), is_drained);
            });
        }
        Ok(self.status())
    }
}
