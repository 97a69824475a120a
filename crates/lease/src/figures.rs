//! Every figure of failure detection, with its reason. `docs/failure-detection.md` has the model.
//!
//! None bears on safety: each decides how soon the line moves, or whether it moves needlessly. A name
//! ends in its unit, and times in the reasons are for the usual cycle of 100 ms.

use std::time::Duration;

use baton_model::Timing;

// The response timeout: how long a gateway waits for its command before it complains.

/// A healthy holder answers in a millisecond, and a timer is good to about another.
pub fn shortest_timeout(cycle: Duration) -> Duration {
    (cycle / 10).min(Duration::from_millis(3))
}

/// A command that is a cycle late is missed. But where most are, a queue stands, and repeats would keep it full.
pub fn longest_timeout(mean: Duration, cycle: Duration) -> Duration {
    cycle.max(mean * 3 / 2)
}

/// What a copy allows for a round trip at the least, since a scheduler may be late at either end.
pub fn shortest_round_trip(cycle: Duration) -> Duration {
    cycle * 4 / 25
}

/// Whether a network with this timeout loses and delays next to nothing.
pub fn is_quiet(timeout: Duration, cycle: Duration) -> bool {
    timeout <= shortest_round_trip(cycle) * 3 / 2
}

/// Whether a network with this timeout spends much of a cycle, or of a lease, in delivering it.
pub fn is_slow(timeout: Duration, cycle: Duration) -> bool {
    timeout > cycle / 2
}

/// The timeout is the mean response plus so many mean deviations. RFC 6298 takes four, but here one
/// timeout only asks again, and it takes several to suspect.
pub const DEVIATIONS: u32 = 2;
/// Both means are over about so many responses, as the first is in that RFC.
pub const MEAN_RESPONSES: u32 = 8;
/// Or over so few once two in a row were late: the network has changed, and must be learned before
/// its delays are taken for the holder's failure.
pub const HASTY_MEAN_RESPONSES: u32 = 3;
/// No response counts as more than this even then.
pub const LONGEST_RESPONSE_CYCLES: u32 = 3;
/// One late response is an accident, and counts as no more than this, lest it slow detection.
pub const ACCIDENT_TIMEOUTS: u32 = 2;

// A gateway's complaints.

/// How soon a try follows the last, once the first has timed out. Tries that overlap meet other delays
/// and other bursts, and one loss must not cost a whole timeout. The longer they have failed, the
/// slower they come, in case the network is the trouble.
pub fn retry(timeout: Duration, waited: Duration, cycle: Duration) -> Duration {
    (timeout / 3).max((waited / 2).min(cycle / 2)).max(shortest_timeout(cycle))
}

/// One loss explains the first complaint. At this one the siblings are asked to look, unless their
/// next scans would do it as soon, and from here on every copy is told when the complaints end.
pub const SURPRISING_COMPLAINT: u32 = 2;
/// From this complaint on, the scan also goes by way of a standby. Sooner would load a congested network.
pub const RELAYED_COMPLAINT: u32 = 3;
/// A link that has needed a relay for this long is complained of, though the commands come.
pub const BURST_CYCLES: u32 = 3;
/// After this many repeats the outage is no accident, and the scans alone carry the complaint.
pub const MOST_REPEATS: u32 = 12;

/// A gateway complains, though its commands come, when less of its lease is left than this: half the
/// least that it has in health, after a renewal's interval, a retry, and two cycles for the stamp.
pub fn failing_lease(timing: &Timing) -> Duration {
    timing.usable_lease().saturating_sub(timing.renew + timing.retry + timing.cycle * 2) / 2
}

// When the holder's link to a gateway is down. It is suspect on half the evidence.

/// Links lose datagrams independently, so it is the failed tries of all the gateways that convince.
pub const CONVINCING_COMPLAINTS: u32 = 12;
/// A gateway that is alone need make only half of them, or a cycle would be lost in counting.
pub const FEWEST_WITNESSES: u32 = 2;
/// A scheduler delays all links at once. So complaints must also outlast the slowest answer: by a wide
/// margin for half a minute or more, since a machine that is crowded now may do worse, and by a narrow one
/// for half an hour or more, since what came round once may come again. Each is cycles and percent...
pub const SLOWEST_ANSWERS: [(u32, u32); 2] = [(300, 300), (18_000, 150)];
/// ...up to what still leaves a successor the time to save the cycle. Any slower answer is a failure.
pub fn most_patience(cycle: Duration) -> Duration {
    cycle * 3 / 5
}
/// One link alone fails far more often than most together, so it must for this long. Two need half.
/// Any longer, and a takeover that then waits out a lease would miss its 2 s.
pub const LONE_LINK_CYCLES: u32 = 7;

/// Where a takeover waits out a lease, by choice or for a gateway that has fallen silent, a
/// mistaken one costs cycles and haste gains nothing.
pub fn patience_when_waiting(timing: &Timing) -> Duration {
    timing.lease / 5
}

// A copy's own link to a gateway. In health a report comes every cycle.

/// A report that is this much overdue may mean that a takeover would have to wait for its gateway.
pub const MISSED_TIMEOUTS: u32 = 2;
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
pub const CURRENT_CYCLES: u32 = 3;

// Candidates.

/// Each has this long before the next comes forward: the round trips of its pre-vote and its claim.
pub const TURN_TIMEOUTS: u32 = 2;
/// A copy that has missed so many renewals is absent, and has no turn.
pub const ABSENT_RENEWALS: u32 = 3;
/// A takeover's questions are small and few, so they are repeated this much more often than a scan.
pub const QUESTIONS_PER_RETRY: u32 = 2;
/// Until its first lease it repeats so many requests: one that has some votes is the nearest to done.
pub const FIRST_REQUESTS: usize = 2;
/// It acts this far ahead of a grant's end, for the hops that remain and the losses on them.
pub const LEAD_TIMEOUTS: u32 = 7;
/// A copy that reaches more gateways has this long to come forward, or a claimant that waits for
/// another's vote to finish.
pub const BETTER_COPY_CYCLES: u32 = 5;
/// A claimant gives up if no gateway has shown its fence after this long.
pub const UNHEARD_FENCE_CYCLES: u32 = 6;
/// After this long a takeover is overdue. A pre-vote or a claim starts afresh, and any candidate will do.
pub const OVERDUE_CYCLES: u32 = 8;
/// A takeover that may have to wait out a lease is given up only after so many.
pub const TAKEOVER_LEASES: u32 = 2;

/// How often an overdue pre-vote is repeated. By then every copy is asking, and if the network is the
/// trouble they must not add to it.
pub fn overdue_retry(needed_for: Duration, timing: &Timing) -> Duration {
    (needed_for / 16).min(timing.cycle * 4).max(timing.retry)
}

// Voters.

/// A claimant that could drive is left to it for a cycle and this: its fence, lease and first command.
pub const FIRST_COMMAND_TIMEOUTS: u32 = 3;

/// For how long a holder's word on the gateways that it serves is believed: two renewals and a bit.
pub fn renewal_is_believed_for(timing: &Timing) -> Duration {
    timing.lease / 2
}

// Gateways in pairs.

/// A permit gives its command this long to arrive. The next writer may have to wait as long, so it is
/// short where the network allows. A command that is refused for it is sent again with a new one.
pub fn room_for_a_command(timeout: Duration, timing: &Timing) -> Duration {
    if is_quiet(timeout, timing.cycle) {
        timeout * 3 / 2
    } else {
        timing.max_input_age.min(timeout * 4)
    }
}

/// How often a writer whose word is overdue is probed, and an order to stand down is repeated.
pub fn probe_interval(timeout: Duration) -> Duration {
    timeout / 3
}

/// For how long that word may be overdue. On a quiet network the switch then ends 170 ms after the last
/// write. On any other it must outlast a burst of loss, since a needless switch cuts actions.
/// It doubles with each writer that fails before it has begun, up to a lease.
pub fn patience_with_a_writer(timeout: Duration, false_starts: u32, timing: &Timing) -> Duration {
    let usual = timeout * if is_quiet(timeout, timing.cycle) { 3 } else { 6 };
    usual.saturating_mul(2_u32.saturating_pow(false_starts)).min(timing.lease)
}

/// A new holder that has its lease waits this long for a pair's other gateway to show its fence and its state.
/// Any longer, and it would be replaced itself.
pub fn wait_for_a_partner(timeout: Duration, cycle: Duration) -> Duration {
    (timeout * 6).min(cycle * CURRENT_CYCLES)
}

/// How often the partner, which is asked as often, must have answered meanwhile.
pub const PARTNERS_ANSWERS: u32 = 4;
/// On a slow network, a writer is moved for its place no sooner than this after the line's last switch.
pub const SLOW_MOVE_CYCLES: u32 = 25;
/// A spare that reaches fewer devices is turned to only after this long. If it is the holder's link that has
/// failed, a copy that hears the writer has taken the line by then.
pub const WORSE_SPARE_CYCLES: u32 = 10;
/// A gateway that has failed as the writer, and has not restarted, is not chosen for its place for this long.
pub const FAILED_WRITER_CYCLES: u32 = 100;
/// One that an operator has chosen is left on the holder's machine for this long.
pub const ORDERED_WRITER_CYCLES: u32 = 600;
