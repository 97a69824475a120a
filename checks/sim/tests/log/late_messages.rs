//! Messages that come again long after they were sent, to a later life of their recipient.

use baton_model::CopyId;
use baton_sim::log::{Plant, Sent, Setup};
use baton_sim::{Damage, ms};

use crate::steps::{SETTLE, expect_one_state, isolate, leader_first, save, value};

/// A line with its leader first, and all that was sent until that one had been elected.
fn line_and_its_election() -> (Plant, [CopyId; 3], Vec<Sent>) {
    let mut plant = Plant::new(Setup::default(), 1);
    let election = plant.record(|plant| _ = plant.run_until(SETTLE, |it| it.leader(0).is_some()));
    plant.run_for(ms(500));
    let copies = leader_first(&plant);
    (plant, copies, election)
}

/// Restarts a copy on the image of its new disk, and lets it hear nothing but these messages.
fn haunt(plant: &mut Plant, copy: CopyId, messages: &[Sent]) {
    plant.kill(copy, true);
    isolate(plant, copy);
    plant.run_for(ms(5));
    plant.damage(copy, Damage::Old);
    plant.start(copy);
    for it in messages.iter().filter(|it| it.to == copy) {
        plant.replay(it);
    }
    plant.run_for(ms(5));
    plant.mend_links();
}

#[test]
fn votes_for_an_earlier_life_do_not_stop_the_line() {
    let (mut plant, [a, b, _], election) = line_and_its_election();
    save(&mut plant, a, 0);
    plant.run_for(ms(500));
    haunt(&mut plant, a, &election);
    plant.run_for(SETTLE * 4);
    save(&mut plant, b, 1);
    expect_one_state(&mut plant);
}

#[test]
fn votes_for_an_earlier_life_lose_no_saved_write() {
    let (mut plant, [a, b, c], election) = line_and_its_election();
    isolate(&mut plant, c);
    let saved = save(&mut plant, a, 0);
    haunt(&mut plant, a, &election);
    isolate(&mut plant, b);
    plant.run_for(ms(500));
    plant.write(c, [1]);
    plant.run_for(ms(500));
    plant.mend_links();
    expect_one_state(&mut plant);
    assert_eq!(value(&plant, c, 0), saved);
}

#[test]
fn a_whole_earlier_exchange_that_comes_again_changes_nothing() {
    let (mut plant, [a, b, c], mut past) = line_and_its_election();
    past.extend(plant.record(|plant| {
        for copy in [c, b, a] {
            save(plant, copy, 0);
            plant.kill(copy, true);
            plant.start(copy);
            plant.run_for(ms(2_000));
        }
    }));
    let saved = save(&mut plant, b, 0);
    for it in past.iter().chain(past.iter().rev()) {
        plant.replay(it);
    }
    expect_one_state(&mut plant);
    assert_eq!(value(&plant, a, 0), saved);
    save(&mut plant, c, 0);
}
