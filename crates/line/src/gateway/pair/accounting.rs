//! What a paired gateway says of its devices, and to whom.
//!
//! A spare cannot try a write, nor a device's only connection. So what failed in its last turn goes on counting
//! against it, or the two would take turns at a device that fails them both. That ends when the writer sees the
//! device change, and otherwise after a time that grows with each turn in vain. A connection of which the writer says
//! that it has no use is the exception: the spare tries that until the device answers.

use std::time::Duration;

use baton_lease::{self as lease, Statement};
use baton_model::{Access, Account, GatewayId, LocalTime, NodeId, Past, Proof, Sharing};

use crate::gateway::{Gateway, GatewayEffect};
use crate::{Message, Spare};

/// For how many seconds a failure counts, after so many turns in a row that have ended with it.
const COUNTS_FOR_S: [u64; 7] = [0, 1, 4, 15, 60, 240, 960];
/// One that no read can show to be over begins so far up that list.
const UNTRIED_FROM: usize = 3;
/// A device that has served a writer for so long has not failed for being written.
const SOUND_AFTER: Duration = Duration::from_secs(2);
/// For so long after a brief failure, a device's good answers may be only the better half of a slow one's.
const LATELY: Duration = Duration::from_secs(15);
/// No proof before a switch would have outlasted a longer one, so that counts only until the device is sound again.
const BRIEF: Duration = Duration::from_secs(1);
/// An account is told when it changes, again with so many scans, and then with every so manyth.
const REPEATS: u32 = 3;
const TOLD_EVERY_SCANS: u32 = 10;
/// A node that has restarted ends our rest, so meanwhile this only makes up for three losses in a row.
const TOLD_AT_REST_EVERY: u32 = 50;

#[derive(Debug, Default)]
pub(in crate::gateway) struct Accounting {
    devices: Vec<Device>,
    /// What the I/O finds, with the failures that still count.
    pub account: Account,
    /// How often that has changed, and the scans since it last did.
    edition: u64,
    scans: u32,
    /// The last statement of the partner's, and when it came.
    partners: Option<(Statement, LocalTime)>,
    /// What the I/O was last told.
    sharing: Option<Sharing>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Device {
    found: Access,
    ours: Course,
    partners: Course,
    /// How many turns in a row have ended with its failure.
    turns_in_vain: usize,
    /// How many have begun after it had answered again.
    false_hopes: usize,
    failure: Option<Failure>,
    past: Past,
    /// Whether it has ever answered control's reads, when its present failure began, and until when the last ones count.
    has_answered: bool,
    fails_since: Option<LocalTime>,
    is_doubted_until: LocalTime,
}

/// How the last turn ended, and when.
#[derive(Clone, Copy, Debug)]
struct Failure {
    access: Access,
    at: LocalTime,
    has_answered_since: bool,
}

/// How a device has lately served one gateway.
#[derive(Clone, Copy, Debug, Default)]
struct Course {
    access: Access,
    is_writer: bool,
    since: LocalTime,
}

impl Course {
    /// Returns whether a writer has thereby seen the device itself change: it is mended, or has failed after it was sound.
    fn follow(&mut self, now: LocalTime, access: Access, is_writer: bool) -> bool {
        let access = Access { may_lag: false, past: Past::default(), ..access };
        let is_undecided = access.writes.max(access.reads) == Proof::Untried;
        if is_writer == self.is_writer && (access == self.access || is_undecided) {
            return false;
        }
        let Self { access: was, is_writer: was_writer, since } =
            std::mem::replace(self, Self { access, is_writer, since: now });
        let changes = [(was.writes, access.writes), (was.reads, access.reads)];
        was_writer
            && is_writer
            && changes.into_iter().any(|(was, is)| match was {
                Proof::Proven => is.has_failed() && now - since >= SOUND_AFTER,
                _ => was.has_failed() && access.writes.max(access.reads) == Proof::Proven,
            })
    }
}

impl Device {
    fn forgive(&mut self) {
        (self.turns_in_vain, self.false_hopes, self.failure) = (0, 0, None);
    }

    /// The proof that shows whether it answers: that of control's reads, unless it has only displays.
    fn answers(&self, access: Access) -> Proof {
        let failed = self.failure.map(|it| it.access).unwrap_or_default();
        let reads = self.found.reads.max(failed.reads);
        if reads == Proof::Proven { access.displays } else { access.reads }
    }

    fn find(&mut self, found: Access, is_writer: bool) {
        self.found = found;
        let Some(mut failure) = self.failure else { return };
        let [was, is] = [failure.access, found].map(|it| self.answers(it));
        failure.has_answered_since |= !is_writer && is != Proof::Untried && was.is_worse_than(is);
        self.false_hopes += usize::from(is_writer && failure.has_answered_since);
        self.failure = (!is_writer).then_some(failure);
    }

    /// Adds what has just been found to the device's past.
    fn remember(&mut self, now: LocalTime, is_writer: bool) {
        let Access { writes, reads, .. } = self.found;
        if is_writer && writes != Proof::Untried {
            self.past.best_writes = self.past.best_writes.min(writes);
        }
        if is_writer && reads != Proof::Untried {
            self.past.best_reads = self.past.best_reads.min(reads);
        }
        // A gateway that has just started calls every device failed, until its first answer.
        self.has_answered |= reads == Proof::Proven;
        if self.has_answered && (writes.has_failed() || reads.has_failed()) {
            self.fails_since.get_or_insert(now);
        } else if let Some(since) = self.fails_since.take() {
            let counts_for = if now - since < BRIEF { LATELY } else { SOUND_AFTER };
            self.is_doubted_until = self.is_doubted_until.max(now + counts_for);
        }
        self.past.has_failed_lately = self.fails_since.is_some() || now < self.is_doubted_until;
        self.past.needs_another_try =
            self.failure.is_some_and(|it| !it.has_answered_since || self.false_hopes > 0);
    }

    /// Whether it was silent in our last turn, and we have since left its only connection.
    fn awaits_an_answer(&self) -> bool {
        let was_silent =
            |it: Failure| self.answers(it.access) == Proof::Failed && !it.has_answered_since;
        self.answers(self.found) == Proof::Untried && self.failure.is_some_and(was_silent)
    }

    fn fails_the_writer(&self) -> bool {
        self.partners.is_writer && self.answers(self.partners.access) == Proof::Failed
    }

    fn access(&self, now: LocalTime) -> Access {
        let found = Access { past: self.past, ..self.found };
        let Some(Failure { access: failed, at, has_answered_since }) = self.failure else {
            return found;
        };
        let step = if has_answered_since {
            self.false_hopes
        } else if self.awaits_an_answer() && !self.partners.is_writer {
            // With no word from the writer, only another turn can try it.
            self.turns_in_vain
        } else {
            self.turns_in_vain - 1 + UNTRIED_FROM
        };
        if now - at >= Duration::from_secs(COUNTS_FOR_S[step.min(COUNTS_FOR_S.len() - 1)]) {
            return found;
        }
        Access {
            writes: found.writes.max(failed.writes),
            reads: found.reads.max(failed.reads),
            displays: found.displays.max(failed.displays),
            ..found
        }
    }
}

impl Accounting {
    /// Takes what the I/O has `found`, and returns whether the account has changed.
    pub fn update(&mut self, now: LocalTime, found: &Account, is_writer: bool) -> bool {
        self.devices.resize(found.iter().count(), Device::default());
        for (device, access) in self.devices.iter_mut().zip(found.iter()) {
            if device.ours.follow(now, access, is_writer) {
                device.forgive();
            }
            device.find(access, is_writer);
            device.remember(now, is_writer);
        }
        let account = self.devices.iter().map(|it| it.access(now)).collect();
        let is_news = self.account != account;
        if is_news {
            (self.account, self.edition, self.scans) = (account, self.edition + 1, 0);
        }
        is_news
    }

    pub fn end_turn(&mut self, now: LocalTime) {
        for device in self.devices.iter_mut().filter(|it| it.found.has_failed()) {
            device.turns_in_vain += 1;
            device.failure =
                Some(Failure { access: device.found, at: now, has_answered_since: false });
        }
    }

    /// A revision may have other devices, or have put right what failed.
    pub fn revise(&mut self) {
        *self = Self { edition: self.edition, ..Self::default() };
    }

    fn hear_partner(&mut self, now: LocalTime, theirs: Statement) {
        if self.partners.as_ref().is_some_and(|(last, _)| theirs.is_behind(last)) {
            return;
        }
        for (device, access) in self.devices.iter_mut().zip(theirs.account.iter()) {
            if device.partners.follow(now, access, theirs.is_writer) {
                device.forgive();
            }
        }
        self.partners = Some((theirs, now));
    }

    /// The places of the devices that a spare is to try. It must not take a connection from another unit that the writer has.
    fn retried(&self, are_neighbours: impl Fn(usize, usize) -> bool) -> Vec<usize> {
        let all = self.devices.iter().enumerate();
        let is_free = |&at: &_| {
            all.clone().all(|(other, it)| it.fails_the_writer() || !are_neighbours(at, other))
        };
        all.clone().filter(|(_, it)| it.awaits_an_answer()).map(|it| it.0).filter(is_free).collect()
    }

    /// The holder calls such a spare unable, but turns to it if the writer fails.
    fn has_a_worse_partner(&self, heard_since: LocalTime) -> bool {
        let lately = self.partners.as_ref().filter(|&&(_, at)| at >= heard_since);
        lately.is_some_and(|(it, _)| !it.account.does_as_well_as(&self.account))
    }
}

impl Gateway {
    pub(in crate::gateway) fn hear_statement(
        &mut self,
        now: LocalTime,
        from: GatewayId,
        theirs: Statement,
    ) {
        let Some(pair) = self.pair.as_mut().filter(|it| it.partner == from) else { return };
        if theirs.revision == self.line.revision {
            pair.accounting.hear_partner(now, theirs);
            self.update_the_account(now);
            self.share_connections(now);
        }
    }

    fn share_connections(&mut self, now: LocalTime) {
        let Some(pair) = &mut self.pair else { return };
        let address = |at: usize| self.line.behind(self.me).devices.get(at).map(|it| &it.address);
        let lately = now - self.line.timing.cycle * (TOLD_AT_REST_EVERY + TOLD_EVERY_SCANS);
        let sharing = Sharing {
            is_irreplaceable: pair.is_writer()
                && pair.spare == Spare::Unable
                && !pair.accounting.has_a_worse_partner(lately),
            retried: pair.accounting.retried(|one, other| {
                one == other || address(one).is_some_and(|it| Some(it) == address(other))
            }),
        };
        if pair.accounting.sharing.replace(sharing.clone()).as_ref() != Some(&sharing) {
            self.effects.push_back(GatewayEffect::ShareConnections(sharing));
        }
    }

    pub(super) fn update_the_account(&mut self, now: LocalTime) {
        let Some(pair) = &mut self.pair else { return };
        let (before, is_writer) = (pair.accounting.account.unreached(), pair.is_writer());
        let unread = pair.accounting.account.unread().count();
        if !pair.accounting.update(now, &pair.reach.account, is_writer) {
            return;
        }
        // The holder waits for a scan of the device that the partner has just let go of.
        if !is_writer && pair.accounting.account.unread().count() < unread {
            pair.lacks_readings = true;
        }
        let has_another_sum = pair.accounting.account.unreached() != before;
        self.share_connections(now);
        if self.gate.report(now).idle.is_some() {
            self.tell_the_account(now);
            if has_another_sum {
                self.send_beacon(now, self.fence(now).owner().into());
            }
        }
    }

    /// Call it with each scan.
    pub(in crate::gateway) fn repeat_the_account(&mut self, now: LocalTime) {
        self.share_connections(now);
        let Some(pair) = &mut self.pair else { return };
        if !self.gate.report(now).ready {
            return;
        }
        let scans = &mut pair.accounting.scans;
        *scans = scans.wrapping_add(1);
        let every = if self.gate.is_at_rest() { TOLD_AT_REST_EVERY } else { TOLD_EVERY_SCANS };
        if *scans <= REPEATS || scans.is_multiple_of(every) {
            self.tell_the_account(now);
        }
    }

    /// A new holder waits for those before its first step, and a gateway that has just started has stated nothing yet.
    pub(in crate::gateway) fn tell_of_unread_devices(&mut self, now: LocalTime) {
        if self.pair.as_ref().is_some_and(|it| it.accounting.account.unread().next().is_some()) {
            self.tell_the_account(now);
        }
    }

    fn tell_the_account(&mut self, now: LocalTime) {
        let Some(pair) = &self.pair else {
            return;
        };
        let statement = Statement {
            stamp: self.gate.report(now).quote.stamp,
            edition: pair.accounting.edition,
            revision: self.line.revision,
            is_writer: pair.is_writer(),
            account: pair.accounting.account.clone(),
        };
        for to in self.gate.roster().copy_ids().map(NodeId::from).chain([pair.partner.into()]) {
            self.send(to, Message::Lease(lease::Message::Statement(statement.clone())));
        }
    }
}
