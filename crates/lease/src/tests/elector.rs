use baton_model::{Gateways, LoggedCeiling};

use super::*;
use crate::message::{Case, PreVote};

/// Copy A, with a log that saves only when it is told to.
struct Copy {
    elector: Elector,
    now: Now,
    logged: Epoch,
    unsynced: Option<Epoch>,
}

impl Copy {
    /// Its points have caught up, and its silence is over.
    fn starting(logged: Epoch) -> Self {
        Self::starting_on(&line(), logged)
    }

    fn starting_on(line: &Line, logged: Epoch) -> Self {
        let mut elector = Elector::new(line, A, OURS, seal_of(A), at(0));
        elector.handle_ceiling(at(0), current(logged));
        elector.handle_caught_up(at(0), true);
        Self { elector, now: at(1_500), logged, unsynced: None }
    }

    fn voting(logged: Epoch) -> Self {
        let mut copy = Self::starting(logged);
        for witness in [B, C] {
            copy.hear(witness, answer(Memory::Live(epoch(5, B))));
        }
        copy.sync();
        assert_eq!(copy.readiness(), Readiness::Voting);
        copy
    }

    /// Returns what it says to the sender, apart from its own questions.
    fn hear(&mut self, from: impl Into<NodeId>, message: Message) -> Option<Message> {
        let (from, mut said) = (from.into(), None);
        self.elector.handle_message(self.now, from, message);
        self.elector.handle_timeout(self.now);
        while let Some(effect) = self.elector.poll_effect() {
            match effect {
                Effect::Save(ceiling) => self.unsynced = self.unsynced.max(Some(ceiling)),
                Effect::Send(
                    _,
                    Message::Recall { .. }
                    | Message::Ceiling { .. }
                    | Message::Probe(_)
                    | Message::Witness { .. }
                    | Message::Ping(_),
                ) => {}
                Effect::Send(to, message) if to == from => said = Some(message),
                _ => {}
            }
        }
        said
    }

    fn sync(&mut self) {
        if let Some(ceiling) = self.unsynced.take() {
            self.logged = self.logged.max(ceiling);
            self.elector.handle_ceiling(self.now, current(self.logged));
        }
    }

    fn readiness(&self) -> Readiness {
        self.elector.status(self.now).readiness
    }

    fn promises(&mut self, epoch: Epoch) -> bool {
        matches!(
            self.hear(epoch.owner(), Message::Claim(epoch, ms(0), 0)),
            Some(Message::Promise { .. })
        )
    }
}

fn current(epoch: Epoch) -> LoggedCeiling {
    LoggedCeiling { epoch, branch: 0, is_current: true }
}

#[test]
fn a_starting_copy_promises_nothing_and_then_nothing_below_what_its_witnesses_have() {
    assert!(!Copy::starting(Epoch::NONE).promises(epoch(6, C)));
    let mut copy = Copy::voting(Epoch::NONE);
    assert_eq!(
        copy.hear(C, Message::Claim(epoch(4, C), ms(0), 0)),
        Some(Message::ClaimAbove(epoch(5, B)))
    );
    assert!(copy.promises(epoch(5, B)));
    assert_eq!(
        copy.hear(C, Message::Claim(epoch(4, C), ms(0), 0)),
        Some(Message::Outranked(epoch(5, B)))
    );
    assert!(copy.promises(epoch(6, C)) && !copy.promises(epoch(5, B)));
}

#[test]
fn what_it_is_told_during_its_silence_does_not_count() {
    let mut copy = Copy { now: at(1_499), ..Copy::starting(Epoch::NONE) };
    for witness in [B, C] {
        copy.hear(witness, answer(Memory::Live(epoch(5, B))));
    }
    copy.now = at(1_500);
    copy.hear(
        B,
        Message::Ping(baton_wire::Heartbeat {
            sent: Stamp::new(THEIRS, at(0).local),
            padding: None,
            is_narrow: None,
        }),
    );
    assert!(matches!(copy.readiness(), Readiness::Recalling(_)));
}

#[test]
fn a_voters_tenure_ends_each_time_that_a_new_life_asks_it_for_the_epoch() {
    let mut copy = Copy::voting(Epoch::NONE);
    let mut tenure_after = |asker| {
        copy.hear(B, Message::Recall { asker });
        match copy.hear(C, Message::Claim(epoch(6, C), ms(0), 0)) {
            Some(Message::Promise { tenure, .. }) => tenure,
            other => panic!("it answers {other:?}"),
        }
    };
    let first = tenure_after(THEIRS);
    assert_eq!(tenure_after(THEIRS), first);
    assert_ne!(tenure_after(BootId(3)), first);
}

#[test]
fn a_promise_above_the_ceiling_waits_for_the_log() {
    let (mut copy, far) = (Copy::voting(Epoch::NONE), epoch(500_000, C));
    assert!(!copy.promises(far));
    assert_eq!(copy.readiness(), Readiness::SavingCeiling);
    copy.sync();
    assert!(copy.promises(far) && copy.logged > far);
}

#[test]
fn beside_one_other_copy_it_votes_only_above_the_ceiling_and_once_that_is_raised() {
    let mut copy = Copy::starting(epoch(70_000, A));
    copy.now = at(9_000);
    copy.hear(B, answer(Memory::Live(epoch(5, B))));
    assert!(!copy.promises(epoch(9, B)) && !copy.promises(epoch(70_001, B)));
    copy.sync();
    assert!(copy.promises(epoch(70_001, B)) && !copy.promises(epoch(9, B)));
}

#[test]
fn another_copys_ceiling_counts_unless_it_is_from_a_branch_that_was_given_up() {
    let (mut copy, far) = (Copy::voting(Epoch::NONE), epoch(500_000, C));
    copy.elector.handle_ceiling(copy.now, LoggedCeiling { branch: 1, ..current(copy.logged) });
    for branch in [0, 1] {
        copy.hear(B, Message::Ceiling { branch, epoch: epoch(600_000, A) });
        assert_eq!(copy.promises(far), branch == 1);
    }
}

#[test]
fn every_gateway_is_enough_once_each_has_obeyed_and_outlasted_what_we_signed() {
    let usable = line().timing.usable_lease().as_millis() as u64 + 1;
    assert!(votes_on_the_word_of(&[G1, G2], true, usable, SILENT));
    assert!(!votes_on_the_word_of(&[G1, G2], true, usable - 2, SILENT));
    assert!(!votes_on_the_word_of(&[G1, G2], false, usable, SILENT));
    assert!(!votes_on_the_word_of(&[G1], true, usable, SILENT));
}

#[test]
fn once_our_own_silence_is_over_their_first_word_is_enough() {
    assert!(votes_on_the_word_of(&[G1, G2], true, 0, 1_500));
    assert!(!votes_on_the_word_of(&[G1, G2], true, 0, 1_499));
    assert!(!votes_on_the_word_of(&[G1, G2], false, 0, 2_000));
    assert!(!votes_on_the_word_of(&[G1], true, 0, 2_000));
}

/// A time late in a starting copy's silence.
const SILENT: u64 = 1_300;

/// Whether a copy votes at `now`, when it has heard these gateways for so long on their clocks.
fn votes_on_the_word_of(gateways: &[GatewayId], has_obeyed: bool, millis: u64, now: u64) -> bool {
    votes_if_they_know_of(2, gateways, has_obeyed, millis, now)
}

fn votes_if_they_know_of(
    known: u8,
    gateways: &[GatewayId],
    has_obeyed: bool,
    millis: u64,
    now: u64,
) -> bool {
    let mut copy = Copy::starting(epoch(1_000, A));
    copy.now = at(now);
    for (&gateway, round) in gateways.iter().zip(5..) {
        let report = |millis| Report {
            quote: Quote { gateway, ..quote(THEIRS, millis, epoch(round, B)) },
            start: match has_obeyed {
                true => crate::Start::Driven,
                false => crate::Start::Undriven { token: Epoch::NONE, witnessed_from: None },
            },
            floor: Some(Epoch::NONE),
            ..Gate::new(&line(), gateway, THEIRS, None, seal_of(gateway), at(0)).report(at(0).local)
        };
        copy.hear(
            gateway,
            Message::Word(Stamp::new(OURS, at(0).local), report(0), Gateways::first(known)),
        );
        copy.elector.handle_report(copy.now, gateway, report(millis));
    }
    let (attempt, suspect, none) =
        (Stamp::new(THEIRS, at(0).local), epoch(6, B), Gateways::default());
    let pre_vote = PreVote {
        voters: 0,
        attempt,
        suspect,
        reach: none,
        unserved: none,
        overdue: false,
        is_for_lateness: false,
        out_of_touch: false,
    };
    copy.hear(B, Message::PreVote(pre_vote));
    let votes = copy.readiness() == Readiness::Voting;
    assert!(!votes || !copy.promises(epoch(5, B)) && copy.promises(epoch(7, B)));
    votes
}

#[test]
fn a_voter_whose_points_turn_out_to_be_old_starts_again() {
    let mut copy = Copy::voting(Epoch::NONE);
    copy.elector.handle_caught_up(copy.now, false);
    assert_eq!(copy.readiness(), Readiness::Silent(ms(1_500)));
    assert!(!copy.promises(epoch(6, C)));
}

#[test]
fn a_voter_that_starts_again_does_not_forget_what_it_has_signed() {
    let mut copy = Copy::voting(Epoch::NONE);
    let (lease, release) =
        (lease(epoch(8, C), quote(THEIRS, 0, epoch(5, B))), crate::grants::Release::Fence);
    let (reach, serving, present, round_trip) = Default::default();
    let (sent, case) = (
        lease.asked,
        Case { release, reach, serving, present, round_trip, voters: 0, has_changed_voters: false },
    );
    let vote = copy.hear(C, Message::Renew { lease, sent, case });
    assert!(matches!(vote, Some(Message::Vote { .. })));
    copy.elector.handle_caught_up(copy.now, false);
    copy.elector.handle_caught_up(copy.now, true);
    copy.now = at(3_000);
    for witness in [B, C] {
        copy.hear(witness, answer(Memory::Live(epoch(5, B))));
    }
    assert!(!copy.promises(epoch(7, B)) && copy.promises(epoch(9, B)));
}

#[test]
fn a_token_beyond_the_sanity_limit_never_reaches_the_ceiling() {
    let (mut copy, asked) = (Copy::voting(Epoch::NONE), Stamp::new(OURS, at(0).local));
    let (epoch, stamps) = (Epoch::of_token(100_000, A), vec![(G1, asked)]);
    let terms = Terms {
        blank: Default::default(),
        line: line().name,
        number: 1,
        epoch,
        asked,
        stamps,
        duration: ms(60_000),
        reseed: false,
    };
    let token = terms.sign(|text| Seal(Signer::Arbiter).sign(text));
    assert_eq!(copy.elector.handle_token(copy.now, token), Err(TokenError::Malformed));
}

/// Whether a copy stands once it has heard both gateways, of which each has this patience, complain of these waits.
fn stands_after(patiences: [u64; 2], waits: &[u64]) -> bool {
    let mut copy = Copy::voting(Epoch::NONE);
    for &waited in waits {
        copy.now = at(1_500 + waited);
        for (gateway, patience) in [G1, G2].into_iter().zip(patiences) {
            let (waited, patience) = (ms(waited), ms(patience));
            let report = Report {
                quote: Quote {
                    gateway,
                    stamp: Stamp::new(THEIRS, copy.now.local),
                    fence: epoch(5, C),
                },
                ready: true,
                complaint: Some(Complaint { outage: 1, waited, patience }),
                ..Gate::new(&line(), gateway, THEIRS, None, seal_of(gateway), at(0))
                    .report(at(0).local)
            };
            copy.elector.handle_report(copy.now, gateway, report);
        }
    }
    copy.elector.handle_timeout(copy.now);
    std::iter::from_fn(|| copy.elector.poll_effect())
        .any(|effect| matches!(effect, Effect::Send(_, Message::PreVote(_))))
}

#[test]
fn the_holder_has_the_patience_of_its_slowest_gateway_of_two() {
    assert!(stands_after([60, 160], &[40, 80, 120, 160]));
    assert!(!stands_after([60, 160], &[16, 32, 48, 64, 80]));
}

#[test]
fn a_wait_counts_only_as_far_as_its_complaints_were_heard() {
    assert!(stands_after([60, 60], &[30, 60]));
    assert!(!stands_after([60, 60], &[600]));
}

#[test]
fn a_copy_takes_its_ceiling_as_promised_if_only_a_token_has_driven_a_witness() {
    let (ceiling, token) = (epoch(70_000, A), Epoch::NONE.next_token_for(B).unwrap());
    let mut copy = Copy::starting(ceiling);
    copy.now = at(2_000);
    for gateway in [G1, G2] {
        let report = Report {
            quote: Quote { gateway, ..quote(THEIRS, 0, token) },
            start: crate::Start::Driven,
            ..Gate::new(&line(), gateway, THEIRS, None, seal_of(gateway), at(0)).report(at(0).local)
        };
        copy.hear(
            gateway,
            Message::Word(Stamp::new(OURS, at(0).local), report, Default::default()),
        );
    }
    copy.hear(B, answer(Memory::Live(epoch(5, B))));
    copy.now = at(2_600);
    copy.elector.handle_timeout(copy.now);
    let (question, memory) = (Message::Recall { asker: THEIRS }, Memory::Live(ceiling));
    assert_eq!(copy.hear(C, question), Some(Message::Memory { asker: THEIRS, memory, voters: 0 }));
}

#[test]
fn a_starting_copy_takes_no_word_from_gateways_that_know_of_one_more() {
    let usable = line().timing.usable_lease().as_millis() as u64 + 1;
    assert_eq!(
        [2, 3].map(|known| votes_if_they_know_of(known, &[G1, G2], true, usable, SILENT)),
        [true, false]
    );
}
