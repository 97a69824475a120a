use baton_model::{Append, BatchUnit, BookLine};

use super::*;

fn append(book: &str, lines: &[(u64, &[u8])], keep_from: Option<u64>) -> Operation {
    let lines =
        lines.iter().map(|&(number, body)| BookLine { number, unix_ms: 0, body: body.into() });
    Operation::Append(Append { book: book.into(), lines: lines.collect(), keep_from })
}

fn numbers(log: &Log, book: &str) -> Vec<u64> {
    log.state().book(book).unwrap().lines().map(|it| it.number).collect()
}

#[test]
fn a_numbered_line_lands_once_and_another_in_its_place_adds_nothing() {
    let mut log = Log::new();
    log.apply(append("b", &[(1, b"a"), (2, b"b")], None));
    assert_eq!(log.apply(append("b", &[(2, b"b")], None)).1.book, None);
    assert_eq!(log.apply(append("b", &[(2, b"b"), (3, b"c")], None)).1.book, Some("b".into()));
    let rival = log.apply(append("b", &[(3, b"x"), (4, b"y")], None)).0;
    assert_eq!((rival.refusal, numbers(&log, "b")), (Some(Refusal::Contradicted), vec![1, 2, 3]));
    log.apply(append("b", &[(6, b"f"), (0, b"g")], None));
    assert_eq!(numbers(&log, "b"), [1, 2, 3, 6, 7]);
}

#[test]
fn only_the_highest_bookmark_is_kept_and_none_that_comes_with_a_refused_line() {
    let (mut log, first, marks) = (Log::new(), BookLine::FIRST_BOOKMARK, Append::bookmark_of("b"));
    log.apply(append("b", &[(1, b"a"), (first, b"m")], Some(1)));
    assert_eq!(log.apply(append("b", &[(first + 2, b"o")], Some(1))).1.book, Some("b".into()));
    log.apply(append("b", &[(first + 1, b"n")], Some(1)));
    log.apply(append("b", &[(1, b"x"), (first + 3, b"p")], Some(1)));
    assert_eq!((numbers(&log, "b"), numbers(&log, &marks)), (vec![1], vec![first + 2]));
    assert_eq!(log.state().book(&marks).unwrap().in_use().count(), 1);
}

#[test]
fn a_full_book_loses_its_oldest_lines() {
    let (mut log, third) = (Log::new(), vec![0; BOOK_BYTES * 3 / 10]);
    for _ in 0..5 {
        log.apply(append("b", &[(0, &third)], None));
    }
    assert_eq!(numbers(&log, "b"), [3, 4, 5]);
}

#[test]
fn a_record_of_batches_loses_only_the_spare_lines_that_are_given_up() {
    let (mut log, third) = (Log::new(), vec![0; BOOK_BYTES * 3 / 10]);
    let books = Vec::from_iter((0..8).map(|unit| BatchUnit::book_of(&format!("K{unit}"))));
    log.apply(append("labels/K0", &[(0, b"lot"), (0, b"next")], Some(2)));
    for book in &books {
        log.apply(append(book, &[(0, &third[..]); 5], Some(4)));
    }
    assert!(books.iter().all(|book| numbers(&log, book) == [1, 2, 3, 4, 5]));
    assert_eq!(numbers(&log, "labels/K0"), [1, 2]);
    for (first, left) in [(2, 4), (1, 4), (9, 2)] {
        log.apply(Operation::Append(Append::giving_up(books[0].clone(), first)));
        assert_eq!(numbers(&log, &books[0]).len(), left);
    }
    let book = log.state().book(&books[0]).unwrap();
    assert_eq!((book.in_use().count(), book.spare_weight()), (2, 0));
}
