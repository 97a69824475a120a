//! Which path an output shows its node to be on.

use baton_lease::{Cause, Closure, Event as LeaseEvent, Message as Lease, Rejection, TokenError};
use baton_line::{DriverEffect, GatewayEffect, Message, Record};
use baton_model::{Epoch, Outcome};
use baton_points::{Basis, Effect, Error, Event as PointEvent, Loss};

use crate::thread::Output;
use crate::{Answer, Path};

impl Path {
    pub(crate) fn of(output: &Output) -> Option<Self> {
        Some(match output {
            Output::Driver(DriverEffect::Send(_, message)) => return Self::of_message(message),
            Output::Driver(DriverEffect::Event(event)) => return Self::of_lease_event(*event),
            Output::Driver(DriverEffect::Points(baton_points::Request::RaiseCeiling(_)))
            | Output::Gateway(GatewayEffect::SaveFence(_)) => Self::EpochSaveBegun,
            Output::Gateway(GatewayEffect::Ready(_)) => Self::GatewayReady,
            Output::Gateway(GatewayEffect::Log(record)) => return Self::of_record(record),
            Output::Points(Effect::Save { save, .. }) if save.is_label_only() => {
                Self::LabelSaveBegun
            }
            Output::Points(Effect::Save { .. }) => Self::PointSaveBegun,
            Output::Points(Effect::Event(event)) => return Self::of_point_event(event),
            Output::Answer(_, answer) => return Self::of_answer(*answer),
            Output::TokenRefused(why) => Self::of_refusal(*why),
            Output::Exit => Self::Left,
            _ => return None,
        })
    }

    fn of_message(message: &Message) -> Option<Self> {
        Some(match message {
            Message::Command(command) if command.computed.is_none() => Self::OutputsHeld,
            Message::Lease(Lease::Claim(..)) => Self::Claimed,
            Message::Lease(Lease::Promise { .. } | Lease::PairedPromise { .. }) => Self::Promised,
            Message::Lease(Lease::Fence(..)) => Self::FenceSent,
            Message::Lease(Lease::Vote { .. }) => Self::Voted,
            _ => return None,
        })
    }

    fn of_lease_event(event: LeaseEvent) -> Option<Self> {
        Some(match event {
            LeaseEvent::Elected(_, Cause::Vacant) => Self::ElectedVacant,
            LeaseEvent::Elected(_, Cause::HolderFailed) => Self::ElectedHolderFailed,
            LeaseEvent::Elected(_, Cause::GatewaysLost) => Self::ElectedGatewaysLost,
            LeaseEvent::Elected(_, Cause::Handover) => Self::ElectedHandover,
            LeaseEvent::Elected(_, Cause::MajorityReturned) => Self::ElectedAfterToken,
            LeaseEvent::Elected(_, Cause::Outranked) => Self::ElectedOutranked,
            LeaseEvent::Leased(_) => Self::Leased,
            // No run has enough elections to get this far one round at a time.
            LeaseEvent::Recalled(epoch) if epoch >= Epoch::NONE.rounds_later(512) => {
                Self::RecalledCeiling
            }
            LeaseEvent::Recalled(_) => Self::Recalled,
            LeaseEvent::Surviving { .. } => Self::Surviving,
            LeaseEvent::TokenRefused(why) => Self::of_refusal(why),
            _ => return None,
        })
    }

    fn of_refusal(why: TokenError) -> Self {
        match why {
            TokenError::Expired => Self::TokenExpired,
            TokenError::Outranked => Self::TokenOutranked,
            TokenError::Restarted => Self::TokenAfterRestart,
            TokenError::MajorityDrives => Self::TokenBesideMajority,
            _ => Self::TokenInvalid,
        }
    }

    fn of_record(record: &Record) -> Option<Self> {
        Some(match record {
            Record::Action { .. } => Self::ActionRun,
            Record::ActionEnded { cut: Some(_), .. } => Self::ActionCut,
            Record::SafeState => Self::SafeState,
            Record::WindowClosed { why: Closure::Expired, .. } => Self::WindowExpired,
            Record::WindowClosed { why: Closure::Fenced, .. } => Self::WindowFenced,
            Record::Rejected { why, .. } => match why {
                Rejection::StaleEpoch => Self::RejectedStaleEpoch,
                Rejection::LeaseExpired => Self::RejectedLeaseExpired,
                Rejection::NotCovered => Self::RejectedNotCovered,
                Rejection::TokenStands => Self::RejectedTokenStands,
                Rejection::StaleCycle => Self::RejectedStaleCycle,
                Rejection::StaleInputs => Self::RejectedStaleInputs,
                _ => return None,
            },
            Record::Cycle { .. }
            | Record::Hold { .. }
            | Record::ActionEnded { .. }
            | Record::ActionUnconfirmed { .. }
            | Record::ActionRefused { .. }
            | Record::ActionExpired { .. }
            | Record::LogGap
            | Record::LogRefilled { .. }
            | Record::Uncommanded
            | Record::StoodDown { .. } => return None,
        })
    }

    fn of_point_event(event: &PointEvent) -> Option<Self> {
        Some(match event {
            PointEvent::DiskLost(Loss::Empty) => Self::DiskFoundEmpty,
            PointEvent::DiskLost(Loss::Corrupt) => Self::DiskFoundCorrupt,
            PointEvent::DiskLost(Loss::Old) => Self::DiskFoundOld,
            PointEvent::DiskFailing(_) => Self::DiskFailing,
            PointEvent::CaughtUp(Basis::Witnesses) => Self::CaughtUpFromWitnesses,
            PointEvent::CaughtUp(Basis::ColdStart) => Self::CaughtUpCold,
            PointEvent::CaughtUp(Basis::Reseed) => Self::Reseeded,
            PointEvent::Leading(_) => Self::ViewOpened,
            PointEvent::Resigned(_) => Self::ViewEnded,
            PointEvent::WritingAgain(_) => Self::WrittenAgain,
            PointEvent::Conflict { .. } => Self::WriteConflict,
            _ => return None,
        })
    }

    fn of_answer(answer: Answer) -> Option<Self> {
        Some(match answer {
            Answer::Written(written) if written.saved => Self::WriteSaved,
            Answer::Written(_) => Self::WriteUnsaved,
            Answer::Failed(Error::NoMajority) => Self::WriteInDoubt,
            Answer::Acted(None) => Self::ActionPending,
            Answer::Acted(Some(Outcome::Expired)) => Self::ActionExpired,
            Answer::Acted(Some(Outcome::Refused)) => Self::ActionRefused,
            Answer::Acted(Some(Outcome::Unknown)) => Self::ActionUnknown,
            _ => return None,
        })
    }
}
