//! What copies say to each other. Any message may be lost, late, repeated or reordered.

use std::fmt;
use std::sync::Arc;

use baton_model::{BootId, Copies, CopyId, Stamp};
use serde::{Deserialize, Serialize};

use crate::entry::{Entry, RequestId, size_of};
use crate::quorum::Standing;
use crate::{InSync, Mark, Position, Request, State, View};

/// The bytes of entries or requests that fit in one datagram, beside all else in their message.
pub(crate) const ROOM: usize = 1_060;

/// A request of more bytes than this may travel ahead of its entry.
pub(crate) const LARGE: usize = ROOM - 76;

/// Where nothing is being lost or queued, a message may have so many, in three datagrams.
pub(crate) const WIDE_ROOM: usize = 3 * ROOM + 180;

/// There a request of up to so many bytes goes in its entry, like a small one. Any two share such a message.
pub(crate) const LARGEST_WHOLE: usize = WIDE_ROOM / 2 - 76;

/// How many entries or requests of these sizes go in the next message. It is wide only if the first one needs that.
pub(crate) fn count_fitting(sizes: impl Iterator<Item = usize>) -> usize {
    let mut sizes = sizes.peekable();
    let room = if sizes.peek() > Some(&ROOM) { WIDE_ROOM } else { ROOM };
    sizes.scan(room, |room, size| room.checked_sub(size).map(|left| *room = left)).count()
}

/// What one copy says to another, on one hop of its way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message {
    /// When it left, and from which life of this hop's sender.
    pub(crate) sent: Stamp,
    /// Whether the recipient owes an answer at once, which is how links are timed.
    pub(crate) is_question: bool,
    pub(crate) echo: Option<Echo>,
    pub(crate) route: Route,
    pub(crate) news: News,
    pub(crate) body: Body,
    #[serde(skip)]
    pub(crate) is_quiet: bool,
}

impl Message {
    /// Whether it may lie unread until its recipient next wakes, or is read from.
    pub fn is_quiet(&self) -> bool {
        self.is_quiet
    }

    /// How many datagrams it may take, unless it is [carried](crate::Effect::Carry). Only a batch needs more than one.
    pub fn most_datagrams(&self) -> usize {
        let first = match &self.body {
            Body::Append(it) => it.entries.first().map(size_of),
            Body::Forward { proposals, .. } => proposals.first().map(|it| size_of(&it.request)),
            _ => None,
        };
        if first > Some(LARGE) { WIDE_ROOM / ROOM } else { 1 }
    }

    /// If a later message says all that this one does: what the two share. Entries that are only
    /// passed on count too, since they come at the link's own pace unless they are a pile of repeats.
    pub fn kind_of_answer(&self) -> Option<(u8, u8)> {
        let body = match &self.body {
            Body::Ping => u8::from(self.is_question),
            Body::Ack(_) => 2,
            Body::Tell(_) | Body::TellStuck(..) => 3,
            Body::Support { .. } => 4,
            Body::Vote { .. } => 5,
            Body::Ask(_) => 6,
            Body::PreVote { .. } => 7,
            Body::Append(it) if it.entries.is_empty() => 8,
            Body::Append(_) if matches!(self.route, Route::From(..)) => 9,
            _ => return None,
        };
        let route = match self.route {
            Route::Direct => 0,
            Route::For(copy) => 1 + 2 * copy.0,
            Route::From(copy, _) => 2 + 2 * copy.0,
        };
        Some((body, route))
    }

    /// Whether it is the question of a [survey](crate::Replica::survey), straight from its author.
    pub fn is_survey(&self) -> bool {
        matches!((&self.body, self.route), (Body::Ask(_), Route::Direct))
    }

    /// Whether it may replace its recipient's state, and so the numbers of its registers.
    pub fn has_snapshot(&self) -> bool {
        matches!(&self.body, Body::Entries(it) if it.snapshot.is_some())
    }
}

/// The questions that a message answers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Echo {
    pub last: Stamp,
    /// How many have come since the last answer. A copy that was busy for a moment must not pass for a lossy link.
    pub count: u8,
}

/// A copy passes messages on between two others, in case the link between those has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Route {
    Direct,
    For(CopyId),
    From(CopyId, BootId),
}

/// What every message says of its author. So any message spreads a commit, and needs no leader for that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct News {
    /// The last entry that it holds and knows to be committed.
    pub committed: Mark,
    /// A view that has opened, with a log that ends no later than that entry. No later view committed the entry.
    pub open: View,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Body {
    /// A heartbeat, or an answer with nothing to add to the [`News`].
    Ping,

    /// Would you promise me a view? The answer commits nobody.
    PreVote { question: Question, promised: View, rank: Rank },
    /// I would.
    Support { question: Question, promised: View, standing: Standing },
    /// Promise me this view, or say that you still do.
    Elect { view: View, serial: u64 },
    /// The answer to [`Self::Elect`]. It is a refusal unless it has a promise.
    Vote { view: View, question: Question, promise: Option<Promise> },

    /// The leader's entries, which may be none.
    Append(Append),
    /// How far a follower has come.
    Ack(Ack),

    /// Send me what follows the tip of my log, or else what I know to be committed.
    Fetch(Fetch),
    /// The rest of a log.
    Entries(Entries),

    /// Requests for the leader of this view. They may wait for its [beat](crate::gathering).
    Forward { view: View, serials: Serials, proposals: Vec<Proposal>, may_wait: bool },
    /// These requests may have been overtaken. If their clients still wait, forward each with its number.
    Retry { view: View, numbers: Vec<(RequestId, u64)> },
    /// A large request, ahead of its entry. Without one, it only asks whether that has come.
    Large(RequestId, Option<Arc<Request>>),
    /// I hold that large request.
    Holding(RequestId),

    /// What do you know to be committed?
    Ask(Question),
    /// I am serving, and my [`News`] is later than your question.
    Tell(Question),
    /// The same, and my entries up to here have long waited to be committed.
    TellStuck(Question, Position),
}

/// How a copy's requests stood when it last saw its clients waiting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Serials {
    /// It had answered every request before this one.
    pub oldest_open: u64,
    /// It had taken every request up to this one.
    pub newest: u64,
}

/// One question of one life. A restarted copy may ask the same again, and must not take the old answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Question(pub BootId, pub u64);

/// How good a log is. An election takes the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Rank {
    pub joined: View,
    pub length: u64,
    /// What is left on a bad disk is still true. But an empty one lacks even what the line began with.
    pub is_sound: bool,
}

/// A voter's word to acknowledge nothing more in any earlier view, and what it has.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Promise {
    pub is_synced: bool,
    pub standing: Standing,
    pub joined: View,
    pub tip: Mark,
    /// As of the tip.
    pub in_sync: InSync,
    pub ending: Option<Ending>,
}

/// A leader's word that it has ended its view, and committed nothing after this mark.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ending {
    pub view: View,
    pub last: Mark,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Append {
    pub view: View,
    /// For a copy that is not known to have joined.
    pub invitation: Option<Invitation>,
    pub after: Mark,
    pub entries: Vec<Entry<Option<Arc<Request>>>>,
    /// The leader's clock.
    pub stamp: Stamp,
    /// Its latest sequence number and the log's clock, once the view is open.
    pub moment: Option<(u64, u64)>,
    /// Who wants an [`Ack`] at once: the leader, or copies whose clients wait to hear of this commit.
    pub tell: Copies,
    /// Whether its entries are all committed, and nobody waits for their [`Ack`].
    pub is_lazy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Invitation {
    /// The length of the log with which the view began.
    pub start: u64,
    /// The recipient's life that the election knew of.
    pub boot: Option<BootId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ack {
    pub view: View,
    pub membership: Membership,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Membership {
    /// It may join, and is fetching the log for that.
    Joining,
    /// It has so many entries, and that much of them on its disk, once its joining is there.
    /// If it has later ones too, it lacks so many before those.
    Joined { held: u64, synced: Option<Mark>, gap: u64 },
    /// It has restarted since the election, or has promised this later view. It may be ready for another.
    Barred { promised: View, wants_view: bool },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fetch {
    pub tip: Mark,
    /// The view for which I need your very log, even if it contradicts what I took for committed.
    pub for_view: Option<View>,
    /// The large requests that you may leave out.
    pub held: Vec<RequestId>,
    /// Whether I drive the line.
    pub is_holder: bool,
    /// Whether I have long had no piece from you, so that you should send it through another copy.
    pub is_stalled: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entries {
    /// The view of the question, if the author leads that one or has promised it.
    pub for_view: Option<View>,
    /// If the author's log lacks what the asker took for committed: that mark, and the author's state.
    pub snapshot: Option<(Mark, Arc<State>)>,
    pub after: Mark,
    pub entries: Vec<Entry<Option<Arc<Request>>>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub id: RequestId,
    /// None if it is large and has gone ahead, or is in the log already.
    pub request: Option<Arc<Request>>,
    /// The latest number that its copy had heard before it last saw the client waiting.
    pub seen: u64,
    /// The serial of the request before it in its stream, unless that has its entry or has ended.
    pub after: Option<u64>,
    /// On the leader's clock.
    pub deadline: Stamp,
}

/// What a message that needs more than one datagram is about. One on each subject is enough for each peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subject(pub(crate) Route, pub(crate) Topic);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Topic {
    /// The large request of this serial.
    Request(u64),
    /// The answer to a copy whose log reaches this mark, and the view that it was for.
    Entries(Mark, Option<View>),
}

impl Subject {
    /// Whether a message on the other subject is no longer wanted, once there is one on this for the same peer.
    pub fn replaces(self, other: Self) -> bool {
        self.marks(other).is_some_and(|(ours, theirs)| ours != theirs)
    }

    /// Whether one on the other subject has mostly the same bytes, so that this one should not go meanwhile.
    pub fn repeats(self, other: Self) -> bool {
        self.marks(other).is_some_and(|(ours, theirs)| ours == theirs)
    }

    /// Whether a message `from` a copy shows that one on this subject, on its way `to` a copy, is no longer wanted.
    pub fn is_settled_by(self, to: CopyId, from: CopyId, message: &Message) -> bool {
        let is_recipient = match self.0 {
            Route::Direct => to == from,
            Route::For(copy) => copy == from,
            Route::From(..) => false,
        };
        let has_it = match self.1 {
            Topic::Request(serial) => {
                matches!(message.body, Body::Holding(id) if id.serial == serial)
            }
            // If it lacks more, it asks anew from there.
            Topic::Entries(after, _) => message.news.committed.index() > after.index(),
        };
        is_recipient && message.route == Route::Direct && has_it
    }

    fn marks(self, other: Self) -> Option<(Mark, Mark)> {
        let (Topic::Entries(ours, _), Topic::Entries(theirs, _)) = (self.1, other.1) else {
            return None;
        };
        (self.0 == other.0).then_some((ours, theirs))
    }
}

/// One line, for traces. It leaves out the timing of the link.
impl fmt::Display for Message {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.route {
            Route::Direct => {}
            Route::For(copy) => write!(f, "(for {}) ", letter(copy))?,
            Route::From(copy, _) => write!(f, "(from {}) ", letter(copy))?,
        }
        write!(f, "{} committed={}", self.body, self.news.committed.position)
    }
}

fn letter(copy: CopyId) -> char {
    char::from(b'a' + copy.0)
}

fn positions<R>(after: Mark, entries: &[Entry<R>]) -> String {
    let position =
        |(entry, index): (&Entry<R>, _)| Position { view: entry.view, index }.to_string();
    entries.iter().zip(after.index() + 1..).map(position).collect::<Vec<_>>().join(" ")
}

impl fmt::Display for Body {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ping => write!(f, "Ping"),
            Self::PreVote { rank, .. } => {
                write!(f, "PreVote joined={} length={}", rank.joined, rank.length)
            }
            Self::Support { promised, standing, .. } => {
                write!(f, "Support promised={promised} {standing:?}")
            }
            Self::Elect { view, serial } => write!(f, "Elect {view} #{serial}"),
            Self::Vote { view, promise: None, .. } => write!(f, "Vote {view} no"),
            Self::Vote { view, question: Question(_, serial), promise: Some(it) } => {
                write!(f, "Vote {view} #{serial} {:?} joined={}", it.standing, it.joined)?;
                write!(
                    f,
                    " tip={}{}",
                    it.tip.position,
                    if it.is_synced { "" } else { " unsynced" }
                )?;
                it.ending.map_or(Ok(()), |it| write!(f, " ended={}:{}", it.view, it.last.index()))
            }
            Self::Append(it) => {
                write!(f, "Append {} [{}]", it.view, positions(it.after, &it.entries))?;
                it.invitation.map_or(Ok(()), |it| write!(f, " start={}", it.start))
            }
            Self::Ack(Ack { view, membership }) => match *membership {
                Membership::Joining => write!(f, "Ack {view} joining"),
                Membership::Joined { held, synced, .. } => {
                    let synced = synced.map_or("none".into(), |it| it.index().to_string());
                    write!(f, "Ack {view} held={held} synced={synced}")
                }
                Membership::Barred { wants_view, .. } => {
                    write!(f, "Ack {view} barred{}", if wants_view { ", wants a view" } else { "" })
                }
            },
            Self::Fetch(Fetch { tip, .. }) => write!(f, "Fetch tip={}", tip.position),
            Self::Entries(it) => {
                let snapshot = if it.snapshot.is_some() { "snapshot " } else { "" };
                write!(f, "Entries {snapshot}[{}]", positions(it.after, &it.entries))
            }
            Self::Forward { view, proposals, .. } => {
                write!(f, "Forward {view}")?;
                proposals
                    .iter()
                    .try_for_each(|it| write!(f, " #{}(seen={})", it.id.serial, it.seen))
            }
            Self::Retry { numbers, .. } => {
                write!(f, "Retry")?;
                numbers
                    .iter()
                    .try_for_each(|(id, number)| write!(f, " #{}(number={number})", id.serial))
            }
            Self::Large(id, _) => write!(f, "Large #{}", id.serial),
            Self::Holding(id) => write!(f, "Holding #{}", id.serial),
            Self::Ask(Question(_, number)) => write!(f, "Ask #{number}"),
            Self::Tell(Question(_, number)) | Self::TellStuck(Question(_, number), _) => {
                write!(f, "Tell #{number}")
            }
        }
    }
}
