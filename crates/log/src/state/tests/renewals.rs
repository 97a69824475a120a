use baton_model::Renewal;

use super::*;

fn renew(edit: u32, void: &[i32]) -> Operation {
    Operation::Renew([X, Y].map(|it| (it, Renewal { edit, void: void.into() })).into())
}

#[test]
fn a_renewal_fails_earlier_conditions_once_whether_or_not_the_register_was_written() {
    let mut log = Log::new();
    log.apply(write(&[(X, 1.0)], &[]));
    let read = |log: &Log| [X, Y].map(|it| (it, log.state().as_read(it).version));
    for edit in [1, 2] {
        let before = read(&log);
        log.apply(renew(edit, &[]));
        let after = read(&log);
        log.apply(renew(edit, &[]));
        assert_eq!(read(&log), after);
        for (before, after) in before.into_iter().zip(after) {
            assert!(before < after);
            let refusals = [before, after].map(|it| log.apply(write(&[], &[it])).0.refusal);
            assert_eq!(refusals, [Some(Refusal::Condition(before.0)), None]);
        }
    }
    assert_eq!(log.state().setting(Y), None);
}

#[test]
fn a_survivors_write_outlasts_a_renewal_under_a_new_version() {
    let mut log = Log::new();
    let replaced = Version::of(log.apply(write(&[(Y, 1.0)], &[])).0.position);
    let renewed = Version::of(log.apply(renew(1, &[])).0.position);
    assert_eq!(log.merge((1, 1), 40.0, replaced), 40.0);
    assert!(log.state().as_read(X).version > renewed);
}

#[test]
fn a_survivors_choice_gives_way_only_if_its_number_has_gone_to_another_since() {
    let mut log = Log::new();
    let replaced = Version::of(log.apply(write(&[(X, 5.0)], &[])).0.position);
    let renewed = Version::of(log.apply(renew(1, &[1, 2])).0.position);
    assert_eq!(log.merge((1, 1), 2.0, replaced), 5.0);
    assert_eq!(log.merge((1, 2), 0.0, replaced), 0.0);
    assert_eq!(log.merge((2, 1), 2.0, renewed), 2.0);
}
