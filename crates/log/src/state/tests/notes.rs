use baton_model::{Append, BookLine};

use super::*;

pub(super) fn noted(request: impl Into<Request>) -> Request {
    let note = Note { ledger: Ledger::Changes, unix_ms: 5, body: vec![], signatures: vec![] };
    Request { note: Some(note.into()), ..request.into() }
}

fn lines(log: &Log) -> Vec<&BookLine> {
    log.state().book(Ledger::Changes.name()).iter().flat_map(|it| it.lines()).collect()
}

pub(super) fn replacements(log: &Log) -> Vec<(Register, Option<f64>, f64)> {
    let values = |line: &BookLine| postcard::from_bytes::<Replacement>(&line.body).unwrap().values;
    lines(log).into_iter().flat_map(values).collect()
}

#[test]
fn a_write_is_recorded_with_the_values_that_it_replaced_and_not_if_it_is_refused_or_repeated() {
    let mut log = Log::new();
    let refused = write(&[(X, 3.0)], &[(X, Version::INITIAL)]).into();
    for request in [keyed("k", 1.0), keyed("l", 2.0), keyed("k", 1.0), refused] {
        log.apply(noted(request));
    }
    assert_eq!(replacements(&log), [(X, None, 1.0), (X, Some(1.0), 2.0)]);
}

#[test]
fn an_edit_of_a_table_of_forces_that_the_book_has_long_dropped_is_refused() {
    let (mut log, book) = (Log::new(), Ledger::Forces.name());
    let table = |number| {
        let lines = vec![BookLine { number, unix_ms: 0, body: vec![0; 5_000].into() }];
        Operation::Append(Append { book: book.into(), lines, keep_from: Some(number) })
    };
    for number in 1..=2 {
        log.apply(table(number));
    }
    assert_eq!(log.state().book(book).unwrap().lines().count(), 1);
    assert_eq!(log.apply(noted(table(1))).0.refusal, Some(Refusal::Contradicted));
    assert!(lines(&log).is_empty());
}

#[test]
fn lines_wait_for_an_archive_once_marks_have_begun_and_go_when_it_has_them() {
    let mut log = Log::new();
    let enter = |log: &mut Log| {
        let note =
            Note { ledger: Ledger::Changes, unix_ms: 5, body: vec![0; 30_000], signatures: vec![] };
        log.apply(Request { note: Some(note.into()), ..Operation::Confirm(vec![]).into() });
        lines(log).len()
    };
    let mark = |number| {
        let lines = vec![BookLine { number, unix_ms: 0, body: [0].into() }];
        Operation::Append(Append { book: Ledger::Changes.mark().into(), lines, keep_from: None })
    };
    assert_eq!([enter(&mut log), enter(&mut log)], [1, 1]);
    log.apply(mark(1));
    assert_eq!([enter(&mut log), enter(&mut log)], [2, 3]);
    log.apply(mark(5));
    assert_eq!(enter(&mut log), 1);
    assert_eq!((0..40).map(|_| enter(&mut log)).max(), Some(17));
}

#[test]
fn a_request_with_a_note_is_stored_as_it_always_was() {
    let (request, stored) = (noted(Operation::Confirm(vec![])), [2, 0, 0, 5, 0, 0, 0, 0, 1, 0]);
    assert_eq!(postcard::to_stdvec(&request).unwrap(), stored);
    assert_eq!(postcard::from_bytes(&stored), Ok(request));
}
