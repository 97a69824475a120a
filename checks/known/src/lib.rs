//! The one way to mark a test as expected to fail.
//!
//! Such a test asserts what ought to be true, and runs with all the others. Its bug has a row in
//! `docs/known-issues.md`, and `crates/baton/tests/documents.rs` holds the two lists to each other.

use std::any::Any;
use std::panic::{self, AssertUnwindSafe};

/// Runs a test of the known issue `name`, which must panic with a message that contains `symptom`.
///
/// # Panics
/// If the test passes, since the bug is then gone, or if it fails in any other way.
#[track_caller]
pub fn still_fails(name: &str, symptom: &str, test: impl FnOnce()) {
    assert!(!symptom.is_empty(), "`{name}` must say how it fails");
    let Err(failure) = panic::catch_unwind(AssertUnwindSafe(test)) else {
        panic!("`{name}` no longer fails: make it an ordinary test, and take it out of its page");
    };
    let message = message_of(&*failure);
    assert!(message.contains(symptom), "`{name}` must fail with {symptom:?}, but said: {message}");
}

fn message_of(failure: &dyn Any) -> &str {
    let formatted = failure.downcast_ref::<String>().map(String::as_str);
    formatted.or_else(|| failure.downcast_ref::<&str>().copied()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::still_fails;

    #[test]
    fn a_test_that_fails_as_it_says_passes() {
        still_fails("example", "valve 7", || panic!("valve {} is open", 3 + 4));
        still_fails("example", "valve 7", || panic!("valve 7 is open"));
    }

    #[test]
    #[should_panic(expected = "no longer fails")]
    fn a_test_whose_bug_is_gone_fails() {
        still_fails("example", "valve 7", || {});
    }

    #[test]
    #[should_panic(expected = "but said: no plant")]
    fn a_test_that_fails_in_another_way_fails() {
        still_fails("example", "valve 7", || panic!("no plant"));
    }
}
