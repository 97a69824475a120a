//! Every figure of failure detection, with its reason. `docs/failure-detection.md` has the model.
//!
//! None bears on safety: each decides how soon the line moves, or whether it moves needlessly. A name
//! ends in its unit, and times in the reasons are for the usual cycle of 100 ms.

use std::ops::RangeInclusive;
use std::time::Duration;

use baton_model::Timing;

/// The cycle in which patience is counted. Output is owed within 2 s however slowly a line scans, and
/// a gateway repeats a scan and its complaint between cycles. So a longer cycle lengthens only the
/// figures that wait for a scan.
pub fn detection_cycle(cycle: Duration) -> Duration {
    cycle.min(Timing::default().cycle)
}

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

// The response timeout: how long an answer usually takes at most.

/// A healthy holder answers in a millisecond, but its scheduler may not. This allows for a bad one.
pub fn cautious_timeout(cycle: Duration) -> Duration {
    detection_cycle(cycle) * 4 / 25
}

/// Whether a network with this timeout loses and delays next to nothing.
pub fn is_quiet(timeout: Duration, cycle: Duration) -> bool {
    timeout <= cautious_timeout(cycle) * 3 / 2
}

/// Whether a network with this timeout spends much of a cycle, or of a lease, in delivering it.
pub fn is_slow(timeout: Duration, cycle: Duration) -> bool {
    timeout > detection_cycle(cycle) / 2
}

// A gateway's patience: what the network calls for, or the holder's stalls if that is more.

/// With two, the congested network moved a line two or three times an hour.
pub fn round_trips_of_patience(is_lossy: bool) -> f64 {
    if is_lossy { 2.5 } else { 2.0 }
}

/// It is never less than this, which leaves a takeover the rest of its cycle.
pub fn least_patience(cycle: Duration) -> Duration {
    cautious_patience(cycle).min(ms(30))
}

/// Or than this, until the gateway has had answers for its [`YOUTH`].
pub fn cautious_patience(cycle: Duration) -> Duration {
    cautious_timeout(cycle) * 4
}

pub const YOUTH: Duration = Duration::from_secs(6);
/// Any more, and a takeover that must then wait out a lease would miss its 2 s.
pub const LONGEST_PATIENCE: Duration = ms(500);
/// The worst stall of an hour lies up to so many times as far beyond the mean as the third worst of a minute.
pub const STALL_FACTOR: u32 = 3;
/// The mean is over about so many answers...
pub const MEAN_ANSWERS: u32 = 32;
/// ...or so many, when the network has suddenly slowed.
pub const SUDDEN_ANSWERS: u32 = 4;
/// Where datagrams are lost, it takes the patience of so many gateways to condemn a holder.
pub const WITNESSES_TO_LOSS: u32 = 4;
/// A holder that answers looks may owe its command for so many patiences before the count begins.
pub const EXCUSED_PATIENCES: u32 = 2;

// Its questions.

/// Where datagrams are lost it asks so often. Elsewhere it asks once an answer is unusually late, and after each half.
pub const TRIES_IN_A_PATIENCE: u32 = 6;
/// On a quick network the first so many come as soon as an answer is missed. More would be too late for the cycle.
pub const QUICK_TRIES: u32 = 4;
/// But none comes sooner than this.
pub const QUICKEST: Duration = ms(3);
/// After so many patiences the outage is no accident, and the scans alone carry the complaint...
pub const PATIENCES_OF_TRIES: u32 = 3;
/// ...or after so many, where it may be a burst of loss.
pub const LOSSY_PATIENCES_OF_TRIES: u32 = 8;
/// With so many tries it has its siblings ask too, since the holder may have died just after it answered them.
pub const TRIES_TOLD_TO_SIBLINGS: u32 = 3;
/// Where scans are often lost, it does so only with these.
pub const TRIES_THAT_SURPRISE: RangeInclusive<u32> = 4..=5;

/// How long after each scan the first gateway looks, if a takeover could then save any time. The siblings join in a
/// sixth of a patience later, and as much again is for the election.
pub fn look_after(patience: Duration, cycle: Duration) -> Option<Duration> {
    let lead = patience * 4 / 3;
    (lead < cycle && cycle >= ms(70)).then(|| (cycle - lead).max(cycle * 3 / 5))
}

// Its rest.

/// A gateway rests once it has had no news for so long.
pub const AWAKE_FOR: Duration = Duration::from_secs(1);
/// It then reports to a standby unasked only if that has sent no ping for so long, which is more than the time between two.
pub const REST: Duration = ms(750);

/// Whether a stamp of that age still serves a standby, to date orders and to show that the line is driven.
pub fn allows_rest(timing: &Timing) -> bool {
    timing.lease >= REST * 2 && timing.action_deadline >= REST * 4 && timing.cycle <= REST / 2
}

/// A resting spare speaks once in so many cycles. That gives each renewal a new stamp, and is too soon to pass for silence.
pub fn spares_cycles(timing: &Timing) -> u32 {
    let longest = timing.renew.min(timing.max_input_age * 3 / 5);
    (longest.div_duration_f64(timing.cycle) as u32).clamp(1, 3)
}

// When the holder is down.

/// A gateway complains, though its commands come, when less of its lease is left than this: half the
/// least that it has in health, after a renewal's interval, a retry, and two cycles for the stamp.
pub fn failing_lease(timing: &Timing) -> Duration {
    timing.usable_lease().saturating_sub(timing.renew + timing.retry + timing.cycle * 2) / 2
}

/// The gateways must have waited so much of their patience, on average: all of it, but for rounding.
pub const SHARE_OF_PROOF: f64 = 0.99;
/// From so much on, a candidate asks for pre-votes.
pub const SHARE_OF_SUSPICION: f64 = 0.6;

/// One link alone fails far more often than most together, so it must for this long. Two need half.
/// Any longer, and a takeover that then waits out a lease would miss its 2 s.
pub const LONE_LINK_CYCLES: u32 = 7;
/// The same, if the holder may be renewing a lease all the while that a takeover must then wait out.
/// Complaints begin just after a scan, and later come only with scans, so this is over at the third.
pub const OUTWAITING_CYCLES: f64 = 2.5;

/// Where a takeover waits out the lease, a mistaken one costs cycles and haste gains nothing.
pub fn patience_when_waiting(timing: &Timing) -> Duration {
    timing.lease / 5
}

// A copy's own link to a gateway. A report comes every cycle, and each span is counted from the end of any rest.

/// With no report or no command for this long, one has been missed. The link is suspect.
pub const MISSED_CYCLES: u32 = 2;
/// The same for a sign that the gateway hears us, which is a cycle old when it comes.
pub const DOUBTED_CYCLES: f64 = 2.5;
/// A gateway in doubt is probed, and is not quoted afresh. Once it hears again, and the stamp in the
/// last lease was older than this when that was asked for, the next is asked for at once.
pub const STALE_QUOTE_CYCLES: f64 = 1.5;
/// With no report for this long the link is down. It outlasts a ring's 200 ms and a burst of loss.
pub const DOWN_CYCLES: u32 = 5;
/// What a node said stays current this long, if it would have repeated itself several times since:
/// a claimant, an invitation, or a gateway's new life against stragglers from its last.
pub fn current_for(cycle: Duration) -> Duration {
    (cycle * 3).max(ms(300))
}

/// A network that has lost a report counts as lossy for so long. The busy one loses two in that time.
pub const LOSSY_CYCLES: u32 = 100;

// Candidates.

/// Each has this long before the next comes forward: the round trips of its pre-vote and its claim.
pub const TURN_TIMEOUTS: u32 = 2;
/// The others leave a last holder this long to resume. It may hear the gateways a scan after they do.
pub const HEAD_START_CYCLES: u32 = 1;
/// A copy that has missed so many renewals is absent, and has no turn.
pub const ABSENT_RENEWALS: u32 = 3;
/// A takeover's questions are repeated this often, since one loss must not cost a whole timeout.
pub const RETRIES_PER_TIMEOUT: u32 = 5;
/// Until its first lease it repeats so many requests: one that has some votes is the nearest to done.
pub const FIRST_REQUESTS: usize = 2;
/// It acts this far ahead of a grant's end, for the hops that remain and the losses on them.
pub const LEAD_TIMEOUTS: u32 = 7;
/// A copy that reaches more gateways has this long to come forward, or a claimant that waits for
/// another's vote to finish.
pub const BETTER_COPY_CYCLES: u32 = 5;
/// A claimant gives up if no gateway has shown its fence after this long.
pub const UNHEARD_FENCE: Duration = ms(600);
/// On a quiet network, after this long: three such claimants in a row then leave a fourth its time.
pub const QUIET_UNHEARD_FENCE: Duration = ms(300);
/// A copy that was elected and not obeyed comes forward so much later, until some copy is obeyed.
pub const REST_CYCLES: u32 = 2;
/// After this long a takeover is overdue. A pre-vote or a claim starts afresh, and any candidate will do.
/// Like the others that give something up, it outlasts the longest round trip, however short the cycle is.
pub const OVERDUE: Duration = ms(800);
/// A candidate that has had no long probe answered stands after so long. By then each of four has had its
/// turn and its election on a slow network. One that lacks only some answers stands once it is overdue.
pub const NO_PROOF: Duration = ms(1_200);
/// A takeover that may have to wait out a lease is given up only after so many.
pub const TAKEOVER_LEASES: u32 = 2;

/// A claimant whose request has lacked its votes for so long gives up, since the lease would end before
/// it could be renewed. A new request would bind voters that it may not hear, and a pre-vote binds nobody.
/// However short the lease, it waits as long as for a claim's answers, and so outlasts a burst of loss.
pub fn longest_unanswered(timing: &Timing) -> Duration {
    let cycle = detection_cycle(timing.cycle);
    timing.usable_lease().saturating_sub(cycle * MISSED_CYCLES).max(OVERDUE)
}

/// How often an overdue pre-vote is repeated. By then every copy is asking, and if the network is the
/// trouble they must not add to it.
pub fn overdue_retry(needed_for: Duration, timing: &Timing) -> Duration {
    (needed_for / 16).min(timing.cycle * 4).max(timing.retry)
}

// The holder.

/// Once a request has lacked its majority for a round trip and so long, it is only repeated...
pub const UNANSWERED_TIMEOUTS: u32 = 1;
/// ...or for so long, if a gateway that was in doubt needs a new one.
pub const DEAF_TIMEOUTS: u32 = 2;

/// A holder that is called late backs its own replacement only after so long, in which it can answer what has waited.
pub const REPRIEVE_CYCLES: u32 = 2;

// A queue.

/// From a round trip of so many cycles up, a queue stands. Below it, repeats that overlap save time.
pub const QUEUED_CYCLES: u32 = 2;
/// Where nothing is lost they save none, so there it is from this many: just above what a full link takes.
pub fn lossless_queue(cycle: Duration) -> Duration {
    detection_cycle(cycle) * 5 / 4
}
/// A starting gateway asks every node, and each copy passes that on. On a narrow network it does so only this often.
pub const NARROW_FLOOR_RETRY: Duration = ms(200);
/// A queue may drain at any moment, so no answer is awaited in it for longer than this.
pub const LONGEST_QUEUE: Duration = ms(500);

// A gateway's disk.

/// A gateway that has had no command for so many leases has been through an outage, and not only a takeover.
pub const OUTAGE_LEASES: u32 = 2;
/// After its start or an outage, it waits so long for its disk to take a new era.
pub const ERA_SYNC_WITH_NO_OUTPUT: Duration = ms(300);
/// One that is being driven waits only for as long as costs no cycle.
pub fn era_sync_while_driven(cycle: Duration) -> Duration {
    (cycle / 2).min(ERA_SYNC_WITH_NO_OUTPUT)
}

// Voters.

/// A starting copy backs a candidate from this long before the end of its silence, which is
/// when the gateways' word is due.
pub const EARLY_BACKING_CYCLES: u32 = 4;

/// A claimant that could drive is left to it for a cycle and this: its fence, lease and first command.
pub const FIRST_COMMAND_TIMEOUTS: u32 = 3;

/// A claimant that gets its votes asks for a new lease in each cycle. One that has only repeated itself
/// for this long, which outlasts a burst of loss, may be deaf, and the line is no longer left to it.
pub fn longest_repetition(cycle: Duration) -> Duration {
    cycle + ms(400)
}

/// For how long a holder's word on the gateways that it serves is believed: two renewals and a bit.
pub fn renewal_is_believed_for(timing: &Timing) -> Duration {
    timing.lease / 2
}
