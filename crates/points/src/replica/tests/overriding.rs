//! What a holder's sections use in place of the log's values.

use baton_model::{Override, OverrideKind};

use super::tables::with_unit;
use super::*;

impl Trio {
    /// A copy's control takes a value without the log.
    fn hold(&mut self, at: usize, point: PointId, value: f64, kind: OverrideKind) -> Override {
        self.last_id.count += 1;
        let base = self.copies[at].replica.cx.log.status().committed.into();
        let it = Override { id: self.last_id, value, base, kind };
        self.request(
            at,
            Request::Overrides(
                G1,
                crate::Held { overrides: vec![(point, it)], passed_over: Vec::new() },
            ),
        );
        it
    }

    fn shown(&self, at: usize, point: PointId) -> (Option<f64>, Option<f64>) {
        let reading = self.read(at, point);
        assert_eq!(reading.unsaved, None, "nothing says that its write is whole");
        (reading.value, reading.in_use)
    }
}

#[test]
fn a_dead_survivors_setting_is_shown_apart_at_every_copy_until_a_client_writes_its_point() {
    let mut trio = Trio::serving();
    trio.save(A, 1.0);
    let held = trio.hold(A, POINT, 2.0, OverrideKind::Setting);
    trio.run(300);
    trio.restart(B);
    trio.run(20_000);
    for at in [A, B, C] {
        assert_eq!(trio.shown(at, POINT), (Some(1.0), Some(2.0)));
        assert_eq!(trio.copies[at].replica.overrides(), [(POINT, held)]);
    }
    trio.save(C, 1.0);
    trio.run(600);
    for at in [A, B, C] {
        assert_eq!((trio.shown(at, POINT), trio.status(at).overrides), ((Some(1.0), None), 0));
    }
    let marks = trio.notices(A).filter_map(|notice| match notice {
        Notice::Settings(writes) => writes.marks.get(&POINT),
        _ => None,
    });
    assert!(!held.stands(marks.last().unwrap()));
}

#[test]
fn a_stop_is_saved_when_its_holder_is_back_unless_a_start_was_and_then_it_is_listed() {
    for is_opposed in [false, true] {
        let mut trio =
            with_unit("actuators = [{ name = 'M', safe = 0 }]\nmotors = [{ actuator = 'M' }]");
        let (command, [leader, _, holder]) =
            (trio.line.catalog.find("U-M.CMD").unwrap(), trio.roles());
        trio.write(holder, vec![(command, 1.0)]).unwrap();
        trio.copies[holder].is_cut_off = true;
        trio.hold(holder, command, 0.0, OverrideKind::Stop);
        trio.run(2_000);
        assert_eq!(trio.shown(holder, command), (Some(1.0), Some(0.0)));
        if is_opposed {
            trio.write(leader, vec![(command, 1.0)]).unwrap();
        }
        trio.copies[holder].is_cut_off = false;
        trio.run(2_000);
        let expected = if is_opposed { (Some(1.0), Some(0.0)) } else { (Some(0.0), None) };
        assert_eq!(trio.shown(leader, command), expected);
    }
}

#[test]
fn a_survivor_shows_no_part_of_a_write_that_only_one_section_has_taken() {
    let mut trio = Trio::serving();
    trio.survive(C);
    trio.write(C, vec![(POINT, 1.0), (OTHER, 1.0)]).unwrap();
    trio.copies[C].has_control = false;
    let ticket = trio.begin(C, vec![(POINT, 2.0), (OTHER, 2.0)]).unwrap();
    trio.run(30);
    let Some(Notice::Direct(sent)) =
        trio.notices(C).filter(|it| matches!(it, Notice::Direct(_))).last()
    else {
        panic!("control has not been asked")
    };
    let asked = sent[0].asked;
    let Override { id, base, .. } = trio.hold(C, POINT, 2.0, OverrideKind::Setting);
    trio.run(30);
    assert_eq!([POINT, OTHER].map(|it| trio.read(C, it).unsaved), [Some(1.0); 2]);
    assert_eq!(trio.answer(C, ticket), None);
    trio.request(C, Request::Taken { asked, id, base });
    trio.run(30);
    assert_eq!([POINT, OTHER].map(|it| trio.read(C, it).unsaved), [Some(2.0); 2]);
    assert!(trio.answer(C, ticket).unwrap().is_ok());
}

#[test]
fn the_repeat_of_an_unsaved_stop_undoes_no_later_start() {
    let mut trio =
        with_unit("actuators = [{ name = 'M', safe = 0 }]\nmotors = [{ actuator = 'M' }]");
    let command = trio.line.catalog.find("U-M.CMD").unwrap();
    let stop = Write { values: vec![(command, 0.0)], ..super::tables::keyed(0.0) };
    trio.request(A, Request::Spent(vec![(command, stop.key.as_ref().unwrap().id())]));
    trio.hold(A, command, 0.0, OverrideKind::Stop);
    trio.run(300);
    trio.write(B, vec![(command, 1.0)]).unwrap();
    assert!(trio.write(C, stop).unwrap().is_repeat);
    assert_eq!(trio.shown(C, command), (Some(1.0), None));
}
