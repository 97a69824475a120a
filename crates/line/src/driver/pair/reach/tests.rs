use Proof::{Failed, FailedInPart, Proven, Untried};
use baton_model::Past;

use super::*;

const REVISION: RevisionId = RevisionId { number: 1, digest: 0 };
const TICK: Duration = Duration::from_millis(50);
const SERVED: Past = Past {
    best_writes: Proven,
    best_reads: Proven,
    has_failed_lately: false,
    needs_another_try: false,
};

fn access(proof: Proof, past: Past) -> Access {
    Access { writes: proof, reads: proof, past, ..Access::default() }
}

fn at(ticks: u32) -> LocalTime {
    LocalTime::default() + TICK * ticks
}

/// After how many milliseconds these accounts of one device force a switch, if they do within five seconds.
fn forced_after(writers: Access, spares: Access, dosing: Dosing) -> Option<u32> {
    let [writers, spares] = [writers, spares].map(|it| Account::from_iter([it]));
    let mut reach = Reach::default();
    for tick in 0..100 {
        reach.compare(at(tick), REVISION, [&writers, &spares], dosing);
        if reach.is_worth_a_forced_switch(at(tick)) {
            return Some(tick * 50);
        }
    }
    None
}

#[test]
fn a_lost_device_waits_for_a_dose_elsewhere_and_for_a_spare_that_has_failed_there() {
    let after = |has_failed_lately, dosing| {
        let past = Past { has_failed_lately, ..Past::default() };
        let spares = Access { writes: Untried, ..access(Proven, past) };
        forced_after(access(Failed, SERVED), spares, dosing)
    };
    assert_eq!(after(false, Dosing::None), Some(0));
    assert_eq!(after(false, Dosing::OnLostDevices(TICK)), Some(50));
    assert_eq!(after(false, Dosing::OnASoundDevice), Some(500));
    assert_eq!(after(true, Dosing::None), Some(500));
    assert_eq!(after(true, Dosing::OnASoundDevice), Some(1_000));
}

#[test]
fn a_device_that_no_writer_has_had_cuts_no_dose() {
    let dead = access(Failed, Past::default());
    let [only_connection, read] = [Untried, Proven].map(|it| access(it, Past::default()));
    assert_eq!(forced_after(dead, only_connection, Dosing::OnASoundDevice), None);
    assert_eq!(forced_after(dead, only_connection, Dosing::None), None);
    assert_eq!(forced_after(dead, read, Dosing::OnASoundDevice), None);
    assert_eq!(forced_after(dead, read, Dosing::None), Some(500));
}

#[test]
fn a_device_that_only_the_last_writer_has_had_is_lost() {
    let (new_writers, old_writers) = (access(Failed, Past::default()), access(Untried, SERVED));
    assert_eq!(forced_after(new_writers, old_writers, Dosing::None), Some(0));
}

fn any_access(dice: &mut fastrand::Rng) -> Access {
    let proofs = [Proven, Proven, Proven, Untried, FailedInPart, Failed];
    let mut proof = || proofs[dice.usize(..proofs.len())];
    let (writes, reads, displays) = (proof(), proof(), proof());
    let best = [Proven, Proven, FailedInPart, Failed][dice.usize(..4)];
    let past = Past {
        best_writes: best,
        best_reads: best,
        has_failed_lately: dice.bool(),
        needs_another_try: dice.u8(..4) == 0,
    };
    Access { writes, reads, displays, may_lag: false, is_new: dice.u8(..6) == 0, past }
}

/// Three devices change at random, for both gateways. Every decision is judged by the accounts that led up to it.
#[test]
fn whatever_the_accounts_say_a_switch_is_forced_only_on_proof() {
    let (mut at_once, mut cuts) = (0, 0);
    for seed in 0..400 {
        let mut dice = fastrand::Rng::with_seed(seed);
        let mut devices = [[access(Proven, SERVED); 2]; 3];
        let (mut reach, mut blind) = (Reach::default(), Reach::default());
        // By device, for how many ticks the writer has done worse than the spare, with both having tried it.
        let mut worse_for = [0; 3];
        let mut dosing = Dosing::None;
        for tick in 0..400 {
            if dice.u8(..6) == 0 {
                devices[dice.usize(..3)][dice.usize(..2)] = any_access(&mut dice);
            }
            if dice.u8(..20) == 0 {
                dosing = if dice.bool() { Dosing::None } else { Dosing::OnASoundDevice };
            }
            let accounts = |devices: [[Access; 2]; 3]| {
                [0, 1].map(|gateway| Account::from_iter(devices.map(|it| it[gateway])))
            };
            let [writers, spares] = accounts(devices);
            reach.compare(at(tick), REVISION, [&writers, &spares], dosing);
            let is_forced = reach.is_worth_a_forced_switch(at(tick));

            let has_tried = |[ours, its]: [Access; 2]| !ours.is_new && !its.is_new;
            let tried = devices.map(|it| if has_tried(it) { it } else { [Access::default(); 2] });
            blind.compare(at(tick), REVISION, accounts(tried).each_ref(), dosing);
            let is_forced_without = blind.is_worth_a_forced_switch(at(tick));
            assert_eq!(is_forced, is_forced_without, "{seed}: an untried device has counted");

            let (mut is_harmless, mut is_proven, mut may_cut) = (false, false, false);
            for ([ours, its], ticks) in tried.into_iter().zip(&mut worse_for) {
                *ticks = if ours.is_worse_for_control_than(its) { *ticks + 1 } else { 0 };
                let was_had = ours.past.best_reads != Failed || its.past.best_reads != Failed;
                is_harmless |= *ticks > 0 && was_had && !its.past.has_failed_lately;
                is_proven |= *ticks > 10;
                may_cut |= *ticks > 10 && was_had && !its.past.needs_another_try;
            }
            if is_forced {
                assert!(spares.is_better_than(&writers) && !writers.is_better_than(&spares));
                match dosing {
                    Dosing::OnASoundDevice => assert!(may_cut, "{seed}: a dose is cut at {tick}"),
                    _ => assert!(is_harmless || is_proven, "{seed}: a needless switch at {tick}"),
                }
                at_once += u32::from(!is_proven);
                cuts += u32::from(dosing == Dosing::OnASoundDevice);
            }
            let holds_up_a_dose = reach.may_save_outputs() && dosing == Dosing::OnASoundDevice;
            assert!(!holds_up_a_dose, "{seed}: control waits for a switch that is far off");
        }
    }
    assert!(at_once > 100 && cuts > 100, "{at_once} at once, and {cuts} during a dose");
}

#[test]
fn an_only_connection_is_awaited_if_the_last_writer_had_it_however_the_new_one_has_fared() {
    let account = |proof, past| Account::from_iter([access(proof, past)]);
    let address = std::net::SocketAddr::from(([127, 0, 0, 1], 502));
    let rack = Device::new("rack", address, Duration::from_millis(40));
    let racks = [Device { has_one_connection: true, heartbeat: Some(100), ..rack }];
    let (sound, failed) = (account(Proven, SERVED), account(Failed, SERVED));
    let awaits = |writers: Account, found: &Account| {
        let mut reach = Reach { writers, spares: failed.clone(), ..Reach::default() };
        reach.note_switch(at(0), &racks, &baton_model::example(3).timing);
        reach.awaits_a_connection(at(0), found)
    };
    assert!(awaits(sound.clone(), &failed) && !awaits(sound.clone(), &sound));
    assert!(!awaits(account(Untried, Past::default()), &failed));
}
