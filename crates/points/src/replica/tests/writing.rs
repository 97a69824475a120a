//! Which writes are taken, and when they are answered.

use baton_model::PointKind;

use super::*;

impl Trio {
    /// A write that is sent now, and is then held up for a while.
    fn held_up(&mut self) -> Write {
        let sent = Some(self.now.local);
        self.run(99);
        Write { sent, ..vec![(POINT, 1.0)].into() }
    }
}

#[test]
fn a_write_must_name_written_points_and_stay_in_their_spans() {
    let mut trio = Trio::serving();
    let sensor = PointId(trio.line.catalog.range_of(PointKind::Written).end);
    assert_eq!(trio.begin(A, vec![(POINT, f64::NAN)]), Err(Error::OutOfRange(POINT)));
    assert_eq!(trio.begin(A, vec![(sensor, 1.0)]), Err(Error::NotWritable(sensor)));
    assert_eq!(trio.begin(A, Vec::new()), Err(Error::BatchSize));
    trio.write(A, vec![(POINT, 1.0), (POINT, 2.0)]).unwrap();
    assert_eq!(trio.read(A, POINT).value, Some(2.0));
}

#[test]
fn a_write_is_saved_by_any_two_disks_and_never_by_one() {
    for (hung, is_saved) in
        [(&[A][..], true), (&[B], true), (&[C], true), (&[B, C], false), (&[A, B], false)]
    {
        let mut trio = Trio::serving();
        for &at in hung.iter() {
            trio.copies[at].disk = Health::Hung;
        }
        assert_eq!(trio.write(A, vec![(POINT, 7.0)]).is_ok(), is_saved, "{hung:?}");
    }
}

#[test]
fn writes_are_refused_while_too_many_wait_and_each_that_was_taken_is_answered() {
    let mut trio = Trio::serving();
    trio.copies[A].is_cut_off = true;
    let taken = Vec::from_iter((0..100_000).map_while(|_| trio.begin(A, vec![(POINT, 7.0)]).ok()));
    assert_eq!(trio.begin(A, vec![(POINT, 7.0)]), Err(Error::Busy));
    trio.run(2_100);
    assert!(taken.into_iter().all(|it| matches!(trio.answer(A, it), Some(Err(_)))));
    trio.copies[A].is_cut_off = false;
    trio.run(2_000);
    trio.save(A, 8.0);
}

#[test]
fn a_write_with_a_nearer_deadline_fails_so_much_sooner_than_those_around_it() {
    for is_dated in [false, true] {
        let mut trio = Trio::serving();
        for it in trio.copies.iter_mut() {
            it.disk = Health::Hung;
        }
        let writes = [1_500, 300, 1_500].map(|millis| {
            let write = trio.held_up();
            let deadline = Some(trio.now.local + Duration::from_millis(millis));
            trio.begin(
                A,
                Write { deadline, sent: if is_dated { write.sent } else { None }, ..write },
            )
            .unwrap()
        });
        trio.run(210);
        assert_eq!(
            writes.map(|it| trio.answer(A, it).is_some()),
            [false, true, false],
            "{is_dated}"
        );
    }
}

#[test]
fn a_write_that_was_held_up_waits_for_no_absent_copy_and_no_write_of_other_points() {
    let mut trio = Trio::serving();
    let [leader, absent, at] = trio.roles();
    let write = trio.held_up();
    trio.copies[absent].is_cut_off = true;
    for at in [leader, absent, at] {
        trio.begin(at, vec![(OTHER, 1.0)]).unwrap();
    }
    assert!(trio.write(at, write).unwrap().saved);
}

#[test]
fn a_write_that_was_held_up_is_refused_for_a_newer_one_whose_copy_has_gone() {
    let mut trio = Trio::serving();
    let [_, gone, at] = trio.roles();
    let write = trio.held_up();
    trio.begin(gone, vec![(POINT, 2.0)]).unwrap();
    trio.step(gone);
    trio.copies[gone].is_cut_off = true;
    assert_eq!(trio.write(at, write), Err(Error::Overtaken));
}

#[test]
fn writes_of_one_point_that_are_held_up_at_every_copy_do_not_wait_for_each_other() {
    let mut trio = Trio::serving();
    let write = trio.held_up();
    let writes = [A, B, C, A, B, C].map(|at| (at, trio.begin(at, write.clone()).unwrap()));
    trio.run(450);
    let answers = writes.map(|(at, ticket)| trio.answer(at, ticket).unwrap());
    assert!(answers.iter().any(Result::is_ok), "{answers:?}");
}
