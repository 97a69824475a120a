//! What travels on the lease plane. Any message may be lost, late, repeated or out of order.

use std::time::Duration;

use baton_model::{BootId, Copies, Epoch, GatewayId, Gateways, Stamp};
use baton_wire::{Heartbeat, Padding};
use serde::{Deserialize, Serialize};

use crate::figures;
use crate::floor::{FloorAnswer, FloorQuestion};
use crate::grants::{Release, Remainder};
use crate::{
    Certificate, Lease, LeaseId, PairReport, Quote, Signature, Statement, Tenure, Token, TokenError,
};

/// A message between two nodes of a line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Message {
    /// A starting copy, in its life `asker`, asks what the newest epoch is.
    Recall { asker: BootId },
    /// The answer to `Recall`, from a copy that knows these `voters`.
    Memory { asker: BootId, memory: Memory, voters: u32 },
    /// A starting gateway asks the copies for its floor, and its siblings for any token.
    AskFloor(FloorQuestion),
    /// A copy's answer, from that copy or by way of another.
    Floor(Box<FloorAnswer>),
    /// A sibling's answer to that `life`: the newest `token` that it knows of, and the epoch since which none has left it out.
    Reminder { life: BootId, alibi: Option<Epoch>, token: Epoch },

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

    /// A candidate asks for a promise to sign no older epoch, and says how long its voters take to answer, and their number.
    Claim(Epoch, #[serde(deserialize_with = "baton_model::bounded::span")] Duration, u32),
    /// The promise. The voter has promised no other copy anything after `rival`, and has signed no
    /// lease between `leased` and this epoch.
    Promise { epoch: Epoch, signature: Signature, rival: Epoch, leased: Epoch, tenure: Tenure },
    /// A majority has promised: the gateway is to accept nothing older. To take it to a later era, this needs a
    /// *date*: a stamp of the gateway's, from before a majority last spoke for the epoch.
    Fence(Certificate<Epoch>, Option<Stamp>),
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

    /// A copy is asked to replace this epoch. A person's order counts only with its `expiry`.
    Invite { epoch: Epoch, occasion: Occasion, expiry: Option<Expiry> },
    /// The invited copy's time, by which the order to replace this epoch is to be dated.
    Invited { epoch: Epoch, stamp: Stamp },
    /// A gateway's holder is surprisingly silent. Its siblings are to look too.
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
    /// It has signed no lease since it `began` to start.
    Witness { asked: Stamp, began: Stamp },
    /// It will obey no epoch above this report's fence on a stamp from before that start's first question.
    /// It names the gateways that it knows of.
    Word(Stamp, Report, Gateways),

    /// A paired line's home tells the holder that it could do as well.
    AtHome,
    /// A copy asks a pair's writer to have itself replaced, between doses.
    Yield(Expiry),
    /// A paired line's `Promise`, which also says what its voter last signed for each gateway.
    PairedPromise {
        epoch: Epoch,
        signature: Signature,
        rival: Epoch,
        leased: Epoch,
        tenure: Tenure,
        quotes: LastQuotes,
    },

    /// A copy knows this ceiling to be saved, on this `branch` of the log. One that knows a higher answers with that.
    Ceiling { branch: u64, epoch: Epoch },
    /// A copy tells a paired gateway whether its machine is drained. If so, a writer also yields.
    Drain(bool),
    /// A gateway has raised this fence, and shows it only once a write in flight has ended.
    HiddenFence(Quote),

    /// A gateway asks the holder, at this time on its own clock, whether it is still there.
    Look(Stamp),
    /// It is, and has a lease.
    Present(Stamp),

    /// A paired gateway tells what it can do with its devices.
    Statement(Statement),
    /// The `Pong` of a gateway that will report again only when it is asked, or has news.
    Resting(Heartbeat, Report),
    /// The holder passes on the newest stamps of such gateways.
    Stamps(Vec<(GatewayId, Stamp)>),
}

/// When an order lapses, on the clock of the node that is to obey it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    /// A stamp of that node's.
    pub since: Stamp,
    /// How long after that.
    #[serde(with = "baton_model::bounded::nanos")]
    pub after: Duration,
}

impl Expiry {
    /// Whether it has come at the node whose clock reads `now`. An order to an earlier life has lapsed.
    pub fn has_come(self, now: Stamp) -> bool {
        now.precedes(self.since) || now.since(self.since).is_none_or(|age| age >= self.after)
    }
}

/// Why a copy is invited to take the line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Occasion {
    /// A person has said so. A paired line is then not handed back to its home.
    Ordered,
    /// The holder is stopping, or is not the line's home.
    Leaving,
    /// The holder is out of touch with the saved points, so only a copy that is in touch accepts.
    OutOfTouch,
}

/// What a voter knows of the leases that it has signed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastQuotes {
    /// One for each gateway that they quote.
    pub known: Vec<LastQuote>,
    /// Whether it has restarted, and signed none since.
    pub has_forgotten: bool,
    /// The newest token that it has heard of. No voter signs a token's leases.
    pub token: Epoch,
}

/// The last lease that a voter has signed for a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastQuote {
    /// Whose it is.
    pub gateway: GatewayId,
    /// The lease.
    pub lease: LeaseId,
    /// The life of the gateway that it quotes.
    pub life: BootId,
}

/// A variant of [`Message`], and what it is about.
pub(crate) type Kind = (std::mem::Discriminant<Message>, [u8; 2], Option<Stamp>);

impl Message {
    /// If each repeat of a question draws it: what it shares with the older ones that it replaces.
    pub(crate) fn kind_of_answer(&self) -> Option<Kind> {
        let (subject, request) = match self {
            Self::Pong(heartbeat) => ([heartbeat.padding.is_some().into(), 0], None),
            Self::Vote { asked, .. } => ([0, 0], Some(*asked)),
            Self::AskFloor(relayed) => ([relayed.gateway.0, 0], None),
            Self::Floor(answer) => ([answer.body.gateway.0, answer.body.copy.0], None),
            Self::Echo(..)
            | Self::Resting(..)
            | Self::LongEcho(..)
            | Self::Word(..)
            | Self::PreVoteReply { .. }
            | Self::Outranked(_)
            | Self::Memory { .. }
            | Self::Reminder { .. } => ([0, 0], None),
            _ => return None,
        };
        Some((std::mem::discriminant(self), subject, request))
    }

    /// The number of the newest voters that its sender knows, if it asks for a voter's word.
    pub(crate) fn asks_by(&self) -> Option<u32> {
        match *self {
            Self::PreVote(PreVote { voters, .. })
            | Self::Claim(.., voters)
            | Self::Renew { case: Case { voters, .. }, .. } => Some(voters),
            _ => None,
        }
    }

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

/// What a copy knows of past epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Memory {
    /// It votes, and has promised this epoch.
    Live(Epoch),
    /// It is starting too.
    Starting,
}

impl Memory {
    pub(crate) fn epoch(self) -> Option<Epoch> {
        match self {
            Self::Live(epoch) => Some(epoch),
            Self::Starting => None,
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
    /// Whether its only reason is that the suspect's word is late.
    pub is_for_lateness: bool,
    /// Whether it has tried for so long that a better candidate would have come.
    pub overdue: bool,
    /// Whether its points are out of touch, so that it could not soon get the setpoints.
    pub out_of_touch: bool,
    /// The number of the newest voters that it knows.
    pub voters: u32,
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
    /// The number of the newest voters that it knows.
    pub voters: u32,
    /// Whether the old ones may now leave the line to those.
    pub has_changed_voters: bool,
    /// How long a majority takes to answer it.
    #[serde(deserialize_with = "baton_model::bounded::span")]
    pub round_trip: Duration,
}

/// How a gateway is being served. It goes to every copy with every scan, unless the gateway rests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Its stamp and fence.
    pub quote: Quote,
    /// Whether it takes commands: it has a floor, or a token.
    pub ready: bool,
    /// It obeys no majority below this, whatever its fence, and none at all until it knows. It is
    /// [`Epoch::NONE`] once it has obeyed one.
    pub floor: Option<Epoch>,
    /// Whether it has obeyed a command since it started, or else what it knows of its earlier lives.
    pub start: Start,
    /// Whether its fence is from its own disk, or from a majority since it started. Otherwise it obeys no token.
    pub has_own_epoch: bool,
    /// Whether it is sure to know of every action that it has decided, for as long as an id is kept.
    pub knows_its_actions: bool,
    /// Whether it has accepted computed outputs within the last lease. A command that only holds does not count.
    pub is_controlled: bool,
    /// The time since the last command, if the window of the fence's epoch is open, or since a spare's last heartbeat, less its rest.
    #[serde(deserialize_with = "baton_model::bounded::optional_span")]
    pub idle: Option<Duration>,
    /// The time since that command last came again, if it has. A holder that hears no scans repeats it.
    #[serde(deserialize_with = "baton_model::bounded::optional_span")]
    pub reminded: Option<Duration>,
    /// Present while the holder's word is overdue, or the lease is nearly out.
    pub complaint: Option<Complaint>,
    /// Counts the scans for which it has spoken. A copy that misses a number has lost a report, and was not just kept waiting.
    pub round: u8,
    /// Whether all has been well for a while, so that the standbys may be getting no reports.
    pub is_at_rest: bool,
    /// For how much longer than a cycle this may be its last report, unless it is asked.
    #[serde(with = "baton_model::bounded::nanos")]
    pub rest: Duration,
    /// How long a command usually takes at most.
    #[serde(with = "baton_model::bounded::nanos")]
    pub response_timeout: Duration,
    /// Present if it has a partner.
    pub pair: Option<PairReport>,
    /// The number of the newest voters that it knows.
    pub voters: u32,
}

/// How far a gateway has come since it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// It has obeyed nobody.
    Undriven {
        /// The newest token that it knows of.
        token: Epoch,
        /// It would know of any that an earlier life obeyed after this epoch had driven.
        witnessed_from: Option<Epoch>,
    },
    /// It has obeyed a command.
    Driven,
}

impl Start {
    /// Whether a survivor may have driven an earlier life after this epoch, though the fence does not show it.
    pub fn doubts(self, epoch: Epoch) -> bool {
        matches!(self, Self::Undriven { token, witnessed_from }
            if token > epoch || witnessed_from.is_none_or(|from| from > epoch))
    }
}

impl Report {
    /// Whether it would refuse any action whose id has been used behind it. It does not know its partner's.
    pub fn vouches_for_ids(&self) -> bool {
        self.knows_its_actions && self.pair.is_none()
    }

    pub(crate) fn has_obeyed(&self) -> bool {
        self.start == Start::Driven
    }

    /// Whether no earlier life can have obeyed a later epoch than its fence. A token shows no such thing.
    pub(crate) fn has_met_its_floor(&self) -> bool {
        self.has_obeyed() && self.floor == Some(Epoch::NONE)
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

/// One of a gateway's complaints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Complaint {
    /// Names the outage.
    pub outage: u16,
    /// For how long it has asked in vain.
    #[serde(with = "baton_model::bounded::nanos")]
    pub waited: Duration,
    /// How long a living holder may take over that.
    #[serde(with = "baton_model::bounded::nanos")]
    pub patience: Duration,
}
