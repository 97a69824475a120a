use baton_model::{Domain, Signed};

use super::*;

/// It gives `X` a span of 0 to 50, and may settle it.
fn revise(number: u64, settles: Option<Version>) -> Operation {
    let bounds = Domain { min: 0.0, max: 50.0, is_whole: false, choices: &[] }.into();
    let revise = Revise {
        number,
        signed: Signed(vec![1]).into(),
        names: vec!["z".into()],
        values: Vec::from_iter(settles.map(|_| (X, 50.0))),
        conditions: Vec::from_iter(settles.map(|it| (X, it))),
        bounds: vec![(bounds, Vec::from_iter(settles.is_none().then_some(X)))],
    };
    Operation::Revise(revise.into())
}

#[test]
fn of_two_revisions_with_one_number_the_first_counts() {
    let mut log = Log::new();
    let refusals = [2, 2, 3].map(|number| log.apply(revise(number, None)).0.refusal);
    assert_eq!(refusals, [None, Some(Refusal::Revised), None]);
}

#[test]
fn a_value_that_was_written_after_the_plan_and_does_not_fit_refuses_the_revision() {
    let mut log = Log::new();
    let [old, new] =
        [70.0, 80.0].map(|it| Version::of(log.apply(write(&[(X, it)], &[])).0.position));
    for planned in [None, Some(old)] {
        assert_eq!(log.apply(revise(2, planned)).0.refusal, Some(Refusal::Condition(X)));
    }
    assert_eq!((log.state().revision(), log.state().at(X).value), (None, 80.0));
    assert_eq!(log.apply(revise(2, Some(new))).0.refusal, None);
    assert_eq!(log.state().at(X).value, 50.0);
}

#[test]
fn a_force_that_its_copy_had_not_seen_refuses_a_revision_that_rests_on_the_forces() {
    let (mut log, Operation::Revise(revise)) = (Log::new(), revise(2, None)) else {
        unreachable!()
    };
    let lines = vec![BookLine { number: 1, unix_ms: 0, body: Default::default() }];
    let book = Ledger::Forces.name().into();
    log.apply(Operation::Append(baton_model::Append { book, lines, keep_from: None }));
    let refusal = |seen| log.apply(Operation::ReviseUnlessForced(revise.clone(), seen)).0.refusal;
    assert_eq!([0, 1].map(refusal), [Some(Refusal::Overtaken), None]);
}
