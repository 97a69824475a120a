//! What readers and control get, and when a copy knows that to be all.

use baton_model::Epoch;

use super::*;

#[test]
fn the_late_answer_to_an_earlier_survey_does_not_end_a_later_one() {
    let mut trio = Trio::serving();
    let [leader, other, reader] = trio.roles();
    trio.copies[reader].replica.survey(trio.now);
    trio.step(reader);
    trio.copies[reader].is_cut_off = true;
    trio.run(3);
    let late = mem::take(&mut trio.copies[reader].missed);
    assert!(!late.is_empty());
    trio.save(other, 7.0);
    let asked = trio.now.local;
    trio.copies[reader].replica.survey(trio.now);
    for (from, message) in late {
        trio.copies[reader].replica.handle_message(trio.now, from, message);
    }
    trio.run(30);
    assert!(!trio.copies[reader].replica.is_level_since(asked));

    (trio.copies[leader].is_cut_off, trio.copies[reader].is_cut_off) = (true, false);
    assert!((0..300).any(|_| {
        trio.run(3);
        trio.copies[reader].replica.is_level_since(asked)
    }));
    assert_eq!(trio.read(reader, POINT).value, Some(7.0));
}

#[test]
fn a_copy_that_only_hears_a_majority_is_neither_in_touch_nor_refreshed() {
    let mut trio = Trio::serving();
    trio.copies[C].is_cut_off = true;
    trio.run(4_000);
    assert!(trio.status(C).cut_off);
    trio.request(C, Request::Refresh(Epoch(10)));
    for (from, message) in mem::take(&mut trio.copies[C].missed) {
        trio.copies[C].replica.handle_message(trio.now, from, message);
    }
    trio.run(30);
    let is_refreshed = |trio: &Trio| trio.notices(C).any(|it| *it == Notice::Refreshed(Epoch(10)));
    assert!(!trio.status(C).cut_off && !trio.copies[C].replica.is_in_touch(trio.now));
    assert!(!is_refreshed(&trio));
    trio.copies[C].is_cut_off = false;
    trio.run(1_000);
    assert!(is_refreshed(&trio) && trio.copies[C].replica.is_in_touch(trio.now));
}

#[test]
fn readers_get_a_value_only_once_their_disk_has_it_and_control_gets_each_at_once_in_order() {
    for health in [Health::Hung, Health::Full] {
        let mut trio = Trio::serving();
        let [leader, _, reader] = trio.roles();
        let shown = [(1.0, Health::Sound), (2.0, health), (3.0, health), (4.0, Health::Sound)];
        let shown = shown.map(|(value, health)| {
            trio.copies[reader].disk = health;
            trio.copies[reader].done.clear();
            trio.save(leader, value);
            trio.run(1_500);
            let told = trio.notices(reader).flat_map(|it| match it {
                Notice::Settings(writes) => &writes.settings[..],
                _ => &[],
            });
            assert_eq!(Vec::from_iter(told.map(|it| it.1.value)), [value]);
            trio.read(reader, POINT).value.unwrap()
        });
        assert_eq!(shown, [1.0, 1.0, 1.0, 4.0]);
    }
}

#[test]
fn a_copy_that_wakes_gives_no_good_read_without_a_failed_write_that_can_still_land() {
    let mut trio = Trio::serving();
    let [leader, other, woken] = trio.roles();
    trio.save(leader, 1.0);
    trio.run(300);
    trio.copies[woken].is_cut_off = true;
    for at in [other, woken] {
        trio.copies[at].disk = Health::Hung;
    }
    assert_eq!(trio.write(leader, vec![(POINT, 2.0)]), Err(Error::NoMajority));
    trio.copies[woken].is_cut_off = false;
    for _ in 0..200 {
        trio.run(3);
        assert_eq!(trio.read(woken, POINT).quality, Quality::Stale);
    }
    assert_eq!(trio.read(woken, OTHER).quality, Quality::Good);
    for at in [other, woken] {
        trio.copies[at].disk = Health::Sound;
    }
    trio.run(600);
    let Reading { value, quality, .. } = trio.read(woken, POINT);
    assert_eq!((value, quality), (Some(2.0), Quality::Good));
}
