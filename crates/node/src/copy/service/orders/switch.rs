//! An operator's order to switch a pair of gateways.

use baton_api::Status;
use baton_lease::Elector;
use baton_model::{Duty, GatewayId, NodeId, Now};
use baton_os::clock;

use super::new_timer;
use super::once::{Move, Window};
use crate::access::{Caller, Role};
use crate::copy::point_thread::PointThread;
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
        let (from, _) = self.pair_of(name)?;
        self.order_once(caller, Move::Switch(name.into()), terms.clone()).await?;
        let waits = |thread: &PointThread, now| {
            !thread.is_spare(from, now) && is_yielding(thread, from, now)
        };
        if !self.look(waits) {
            return Ok(self.status());
        }
        let heard = self.look(|thread, now| thread.gateway(from, now)?.report.pair);
        Err(match heard.is_some_and(|it| it.is_dosing) {
            true => Refusal::Conflict(format!(
                "a dose is running, and {name} takes over when it has ended; ask again to see"
            )),
            false => Refusal::Conflict(format!(
                "{name} has not taken over yet, but the order was taken; ask again to see"
            )),
        })
    }

    /// Succeeds if the pair has switched, or if the order stands at its writer when the wait is over.
    pub(super) async fn ask_for_switch(&self, name: &str, window: &Window) -> Result<(), Refusal> {
        let (from, to) = self.pair_of(name)?;
        let (line, timer) = (self.line(), &mut new_timer()?);
        let is_ours = |&(section, _): &_| section == line.section_of(from);
        // An earlier order may stand against this one, and must then be carried out first.
        let is_done =
            |thread: &PointThread, now| thread.is_spare(from, now) && !is_yielding(thread, to, now);
        let obstacle = || {
            if let Some((_, it)) =
                self.look(|thread, now| thread.spares_in_trouble(now).find(is_ours))
            {
                return Some(format!("{}; {}", it.reason, it.remedy));
            }
            let machines = self.status().machines;
            let is_drained = machines.iter().flat_map(|it| &it.drained).any(|it| it == name);
            is_drained
                .then(|| format!("{name} is drained; restart it, or run `baton drain --undo`"))
        };
        // The writer drops an order at its next command if the spare cannot take over.
        let settling = (line.timing.cycle * 2).div_duration_f32(line.timing.retry).ceil() as u32;
        let (mut has_asked, mut stopped_by) = (false, None);
        let mut looks = (line.timing.lease * 2).div_duration_f32(line.timing.retry) as u32;
        let (began, longest) = (clock::moment(), line.timing.lease * 2);
        let left = window.terms.deadline.map_or(longest, |it| it.left_at(began).min(longest));
        let lapses = began.later_by(left);
        while looks > 0 && stopped_by.is_none() {
            if self.look(is_done) {
                return Ok(());
            }
            stopped_by = obstacle();
            if stopped_by.is_none() {
                if window.is_open() {
                    let ask = move |elector: &mut Elector, now: Now| {
                        elector.ask_to_yield(from, now.local + clock::left_until(lapses));
                    };
                    self.order(timer, ask).await?;
                    has_asked = true;
                }
                timer.sleep(line.timing.retry).await;
                looks -= 1;
            }
        }
        // An order that has left may still be obeyed, so nothing is refused until it has lapsed and the writer has gone on without it.
        let mut without_it = 0;
        for _ in 0..looks + settling {
            if !has_asked || without_it >= settling || self.look(is_done) {
                break;
            }
            timer.sleep(line.timing.retry).await;
            let goes_on = self.look(|thread, now| writes_on(thread, from, now));
            let has_lapsed = clock::left_until(lapses).is_zero();
            without_it = if goes_on && has_lapsed { without_it + 1 } else { 0 };
        }
        let stands = has_asked || stopped_by.is_none();
        if self.look(|thread, now| is_done(thread, now) || stands && is_yielding(thread, from, now))
        {
            return Ok(());
        }
        if let Some(words) = stopped_by {
            return Err(Refusal::Conflict(words));
        }
        Err(match self.look(|thread, now| is_yielding(thread, to, now)) {
            true => Refusal::Conflict(format!(
                "an earlier order stands, by which {name} gives way after its dose; ask again then"
            )),
            false => not_taken_over(name),
        })
    }

    /// Whether the gateway of that name is the writer, or is to be when a dose has ended.
    pub(super) fn has_switch_to(&self, thread: &PointThread, name: &str, now: Now) -> bool {
        let Ok((from, _)) = self.pair_of(name) else { return false };
        thread.is_spare(from, now) || is_yielding(thread, from, now)
    }

    /// The partner of the gateway of that name, and that gateway.
    fn pair_of(&self, name: &str) -> Result<(GatewayId, GatewayId), Refusal> {
        let line = self.line();
        if let Some(NodeId::Gateway(gateway)) = line.node_named(name)
            && let Some(partner) = line.partner(gateway)
        {
            return Ok((partner, gateway));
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

fn is_yielding(thread: &PointThread, gateway: GatewayId, now: Now) -> bool {
    thread.gateway(gateway, now).and_then(|it| it.report.pair).is_some_and(|it| it.is_yielding)
}

/// Whether it is the writer, and has no order to give way.
fn writes_on(thread: &PointThread, gateway: GatewayId, now: Now) -> bool {
    let report = thread.gateway(gateway, now).and_then(|it| it.report.pair);
    report.is_some_and(|it| it.duty == Duty::Writer && !it.is_yielding)
}

fn not_taken_over(name: &str) -> Refusal {
    Refusal::Conflict(format!("{name} has not taken over; see `baton status` for why"))
}
