use baton_model::{Append, BookLine};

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
fn when_all_books_are_full_the_heaviest_loses_lines_that_are_not_in_use() {
    let (mut log, third) = (Log::new(), vec![0; BOOK_BYTES * 3 / 10]);
    log.apply(append("light", &[(0, b"a")], None));
    let whole = [(0, &third[..]); 3];
    for (name, keep_from) in [("a", 1), ("b", 3), ("c", 1), ("d", 1), ("e", 1)] {
        log.apply(append(name, &whole, Some(keep_from)));
    }
    assert_eq!(["light", "a", "b", "e"].map(|it| numbers(&log, it).len()), [1, 3, 1, 3]);
    assert!(log.state().annex.books.weight() <= ALL_BOOKS_BYTES);
}
