//! The permits that the holder has given for one pair. This is the rule that keeps two writers apart.

use std::time::Duration;

use baton_lease::Turn;
use baton_model::{BootId, Epoch, PatientTime, Stamp};

use super::{Context, Heard};
use crate::StateId;

#[derive(Debug, Default)]
pub(super) struct Permits {
    /// All that may still be in use are of one turn, since the next turn's wait for them.
    standing: Option<Standing>,
    last: Option<Given>,
    /// Our last epoch before this one.
    pub earlier_epoch: Epoch,
}

#[derive(Clone, Copy, Debug)]
struct Standing {
    life: BootId,
    turn: Turn,
    until: PatientTime,
}

#[derive(Clone, Copy, Debug)]
struct Given {
    command: StateId,
    until: Stamp,
    /// How many commands the gateway had by then found too late.
    too_late: u8,
}

impl Permits {
    pub fn begin_epoch(&mut self, earlier_epoch: Epoch) {
        *self = Self { earlier_epoch, ..Self::default() };
    }

    /// This life of a gateway has no write in flight from before that turn, and will make none.
    pub fn hear(&mut self, life: BootId, turn: Turn) {
        self.standing.take_if(|it| it.life == life && it.turn < turn);
    }

    /// How long until every permit has surely ended.
    pub fn wait(&self, now: PatientTime) -> Duration {
        self.standing.map(|it| it.until - now).unwrap_or_default()
    }

    pub fn has_given_any(&self) -> bool {
        self.last.is_some()
    }

    pub fn is_repeat(&self, command: StateId) -> bool {
        self.last.is_some_and(|last| last.command == command)
    }

    /// Whether the writer has found a command too late since its last permit.
    pub fn was_late(&self, too_late: u8) -> bool {
        self.last.is_some_and(|last| last.too_late != too_late)
    }

    /// The deadline for a command, which has this `allowance` to arrive. A repeat keeps its deadline, or
    /// a writer that only asks and never hears would prolong its own permit.
    pub fn give(
        &mut self,
        cx: &Context<'_>,
        (turn, command): (Turn, StateId),
        writer: &Heard,
        allowance: Duration,
    ) -> Stamp {
        let (stamp, too_late) = (writer.report.quote.stamp, writer.pair.too_late);
        let last = self.last.filter(|last| last.until.boot() == stamp.boot());
        let was_late = last.is_some() && self.was_late(too_late);
        if let Some(last) = last.filter(|last| last.command == command && !was_late) {
            return last.until;
        }
        let span = cx.timing.on_another_clock(writer.age.min(cx.timing.max_input_age))
            + allowance * (1 + u32::from(was_late))
            + Duration::from_millis(writer.pair.write_ms.into()).min(cx.timing.lease);
        // The stamp was issued before now, so even on the slowest clock the span is over by then.
        let until = cx.now.patient + cx.timing.on_another_clock(span);
        let earlier = self.standing.filter(|it| cx.now.patient < it.until);
        assert!(earlier.is_none_or(|it| it.turn == turn), "two turns' permits overlap");
        let until = earlier.map_or(until, |it| it.until.max(until));
        self.standing = Some(Standing { life: stamp.boot(), turn, until });
        self.last.insert(Given { command, until: stamp.later_by(span), too_late }).until
    }
}
