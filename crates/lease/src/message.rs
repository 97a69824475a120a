//! What travels on the lease plane. Any message may be lost, late, repeated or out of order.

use std::time::Duration;

use baton_model::{BootId, Copies, Epoch, Gateways, Stamp};
use baton_wire::{Heartbeat, Padding};
use serde::{Deserialize, Serialize};

use crate::figures;
use crate::grants::{Release, Remainder};
use crate::{Certificate, Lease, Pass, Quote, Signature, Tenure, Token, TokenError};

/// A message between two nodes of a line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Message {
    /// A starting node, in its life `asker`, asks what the newest epoch is.
    Recall { asker: BootId },
    /// The answer to `Recall`, with the newest `token` of which the sender knows, for a gateway's handback.
    Memory { asker: BootId, memory: Memory, token: Epoch },
    /// A copy brings a starting gateway the arbiter's pass.
    Admit(Box<Pass>),

    /// A candidate asks a copy whether it would be backed.
    PreVote(PreVote),
    /// Yes. The voter has `promised` an epoch, and its grants for the `bound` gateways stand. One that
    /// `stands_in` has no saved writes to give.
    PreVoteReply {
        attempt: Stamp,
        promised: Epoch,
        bound: Gateways,
        stands_in: bool,
        tenure: Tenure,
    },
    /// A copy asks a gateway whether it hears, at this time on the copy's clock.
    Probe(Stamp),
    /// It does.
    Echo(Stamp, Report),

    /// A candidate asks for a promise to sign no older epoch, and says how long its voters take to answer.
    Claim(Epoch, #[serde(deserialize_with = "baton_model::bounded::span")] Duration),
    /// The promise. The voter has promised no other copy anything after `rival`, and has signed no
    /// lease between `leased` and this epoch.
    Promise { epoch: Epoch, signature: Signature, rival: Epoch, leased: Epoch, tenure: Tenure },
    /// A majority has promised: the gateway is to accept nothing older.
    Fence(Certificate<Epoch>),
    /// The owner of this epoch was elected, and has given up. No copy need wait for it any longer.
    Withdraw(Epoch),

    /// A holder or claimant asks a copy for a lease, at this time on its clock.
    Renew { lease: Lease, sent: Stamp, case: Case },
    /// A survivor asks a gateway for a lease.
    Cosign { lease: Lease, token: Box<Token> },
    /// A signature on the lease of this epoch that was `asked` for at that stamp. It is not to be
    /// used until the `remainders` have run out, or been made void. A copy names its `tenure`, here and in its earlier answers,
    /// and when the request that it answers was `sent`.
    Vote {
        epoch: Epoch,
        asked: Stamp,
        signature: Signature,
        remainders: Vec<Remainder>,
        tenure: Option<Tenure>,
        sent: Option<Stamp>,
    },
    /// A copy tells a claimant that its tenure has changed, so that its votes for earlier requests cannot count.
    NewTenure(Tenure),
    /// The voter has promised this later epoch.
    Outranked(Epoch),
    /// The gateway will not co-sign for the token of this epoch.
    TokenRefused { epoch: Epoch, why: TokenError },

    /// A copy is asked to replace this epoch, perhaps only `if_in_touch` with the saved points.
    Invite { epoch: Epoch, if_in_touch: bool },
    /// A gateway's command is surprisingly late. Its siblings are to ask for theirs again.
    Doubt(Epoch),

    /// A survivor asks a gateway whether it would co-sign for a token. The answer commits nobody.
    Offer(Box<Token>),
    /// It would, for the token of this epoch.
    WouldCosign(Epoch),

    /// A node tries a link that is idle, or tries one at full size.
    Ping(Heartbeat),
    /// The answer.
    Pong(Heartbeat),

    /// As `Outranked`, but nobody has asked the voter for anything in that epoch. It is usually a ceiling.
    ClaimAbove(Epoch),

    /// A candidate asks a gateway whether their link carries datagrams as long as a command or a state needs.
    LongProbe(Stamp, Padding),
    /// It does, both ways, in this life of the gateway.
    LongEcho(Stamp, BootId, Padding),

    /// A starting copy asks a gateway for its word on the newest epoch, at this time on the copy's clock.
    Witness(Stamp),
    /// It will obey no epoch above this report's fence on a stamp that it has issued so far.
    Word(Stamp, Report),
}

impl Message {
    /// The sending that it answers, if it is an answer that comes at once.
    pub(crate) fn answers(&self) -> Option<Stamp> {
        match *self {
            Self::Echo(sent, _) | Self::LongEcho(sent, ..) => Some(sent),
            Self::Vote { sent, .. } => sent,
            _ => None,
        }
    }

    /// Whether it says all that the older one does, for a later sending of the same question.
    pub(crate) fn updates(&self, older: &Self) -> bool {
        match (self, older) {
            (Self::Vote { asked, .. }, Self::Vote { asked: same, .. }) => asked == same,
            _ => false,
        }
    }
}

/// What a node knows of past epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Memory {
    /// It is at work, and has promised or fenced this epoch.
    Live(Epoch),
    /// The same, from a copy that has not heard the asking gateway at work in this life. Its disk may be old.
    Restarted(Epoch),
    /// The same, from a copy that has lost a disk, and that the asking gateway has not reminded since.
    Incomplete(Epoch),
    /// It drives under the token of this epoch, which lets lost disks be written off.
    Reseed(Epoch),
    /// It is starting too, and has only its disk.
    Disk {
        /// A copy's ceiling or a gateway's fence, if the disk still has it.
        saved: Option<Epoch>,
        /// Whether its points have caught up, which they do not from a disk known to be old.
        caught_up: bool,
    },
    /// As `Live`, from a copy that the asking gateway obeyed so lately that no token can have come since.
    JustDriven(Epoch),
    /// As `Live`, from a copy that has heard it obey another as lately. Reports can be late, so this only seconds that.
    JustSeenDriven(Epoch),
    /// It is starting too, and answers a gateway from a disk that may be an image: a gateway's fence, or a
    /// copy's trace of the last generation.
    Doubted(Epoch),
}

impl Memory {
    pub(crate) fn epoch(self) -> Option<Epoch> {
        match self {
            Self::Live(epoch)
            | Self::JustDriven(epoch)
            | Self::JustSeenDriven(epoch)
            | Self::Restarted(epoch)
            | Self::Incomplete(epoch)
            | Self::Doubted(epoch)
            | Self::Reseed(epoch) => Some(epoch),
            Self::Disk { saved, .. } => saved,
        }
    }
}

/// A candidate's case for taking the line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreVote {
    /// Names this attempt.
    pub attempt: Stamp,
    /// The epoch that it would replace.
    pub suspect: Epoch,
    /// The gateways that it hears.
    pub reach: Gateways,
    /// The gateways that the suspect has failed, or offers.
    pub unserved: Gateways,
    /// Whether it has tried for so long that a better candidate would have come.
    pub overdue: bool,
    /// Whether its points have long been out of touch, so that it could not get the setpoints.
    pub out_of_touch: bool,
}

/// What a holder or a claimant says of itself when it asks for a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Case {
    /// What is to end the grants to older epochs.
    pub release: Release,
    /// The gateways that it hears.
    pub reach: Gateways,
    /// Those that obey it.
    pub serving: Gateways,
    /// The copies that vote for it.
    pub present: Copies,
    /// How long a majority takes to answer it.
    #[serde(deserialize_with = "baton_model::bounded::span")]
    pub round_trip: Duration,
}

/// How a gateway is being served. It goes to every copy with every scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Its stamp and fence.
    pub quote: Quote,
    /// Whether it has learned the newest epoch since it started. Until then only the arbiter helps.
    pub ready: bool,
    /// Whether it has obeyed a command since it started, or what it asks of the first.
    pub start: Start,
    /// Whether it is sure to know of every action that it has decided, for as long as an id is kept.
    pub knows_its_actions: bool,
    /// Whether it has accepted computed outputs within the last lease. A command that only holds does not count.
    pub is_controlled: bool,
    /// What it waits for, until it is ready.
    pub awaited: Option<Awaited>,
    /// The time since the last command, if the window of the fence's epoch is open.
    #[serde(deserialize_with = "baton_model::bounded::optional_span")]
    pub idle: Option<Duration>,
    /// The time since that command last came again, if it has. A holder that hears no scans repeats it.
    #[serde(deserialize_with = "baton_model::bounded::optional_span")]
    pub reminded: Option<Duration>,
    /// Present while a command is overdue or the lease is nearly out.
    pub complaint: Option<Complaint>,
    /// How long it waits for a command before it asks again.
    #[serde(deserialize_with = "baton_model::bounded::span")]
    pub response_timeout: Duration,
}

/// How far a gateway has come since it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// It has obeyed nobody.
    Undriven,
    /// Nor will it in the present era, at whose top it may have forgotten a token.
    NeedsEra {
        /// The lowest epoch of the next.
        floor: Epoch,
        /// Whether it has some word that it has not. That is enough for its last holder's state to be exact.
        is_witnessed: bool,
    },
    /// It has obeyed a command, so no earlier life obeyed a later epoch.
    Driven,
    /// It has obeyed nobody, and knows of this token, which a majority's later fence would hide from its holder.
    AfterToken(Epoch),
}

impl Start {
    /// Whether a survivor may have driven an earlier life after this epoch, though the fence does not show it.
    pub fn doubts(self, epoch: Epoch) -> bool {
        match self {
            Self::NeedsEra { is_witnessed, .. } => !is_witnessed,
            Self::AfterToken(token) => token > epoch,
            Self::Undriven | Self::Driven => false,
        }
    }

    pub(crate) fn after(self, token: Epoch) -> Self {
        match self {
            Self::NeedsEra { floor, .. } => Self::NeedsEra { floor, is_witnessed: false },
            _ => Self::AfterToken(token),
        }
    }

    pub(crate) fn floor(self) -> Epoch {
        if let Self::NeedsEra { floor, .. } = self { floor } else { Epoch::NONE }
    }
}

impl Report {
    pub(crate) fn has_obeyed(&self) -> bool {
        self.start == Start::Driven
    }

    /// It obeys no lower epoch, whatever its fence.
    pub(crate) fn floor(&self) -> Epoch {
        self.start.floor()
    }

    /// Whether its network loses and delays next to nothing.
    pub fn is_quiet(&self, cycle: Duration) -> bool {
        figures::is_quiet(self.response_timeout, cycle)
    }

    /// Whether its network spends much of a cycle in delivering a command.
    pub fn is_slow(&self, cycle: Duration) -> bool {
        figures::is_slow(self.response_timeout, cycle)
    }
}

/// The answers that a starting gateway lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Awaited {
    /// Whether it found no fence on its disk, and so needs them all.
    pub has_forgotten: bool,
    /// Whether its files may be an image, so that it needs most gateways or every copy.
    pub doubts_disk: bool,
    /// The copies that have not answered.
    pub copies: Copies,
    /// The gateways that have not or, if it has a fence, that have none to confirm it with.
    pub gateways: Gateways,
}

/// One of a gateway's complaints. They come one response timeout apart, however often each is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Complaint {
    /// Names the outage.
    pub outage: u16,
    /// How many came before it in this outage.
    pub number: u32,
}
