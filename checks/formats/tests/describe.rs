//! The description notices what it must, and the record of a release cannot be changed.

#![allow(dead_code, reason = "only the shapes of these types are used")]

use baton_formats::{Recorded, describe_type};

/// The description of the type `Outer` among these items.
macro_rules! described {
    ($($item:item)*) => {{
        $(#[derive(serde::Deserialize)] $item)*
        describe_type::<Outer>()
    }};
}

#[test]
fn any_change_to_an_encoding_shows_however_deep_it_lies() {
    macro_rules! with_inner {
        ($($inner:item)*) => {
            [$(described! { enum Outer { Plain, Deep(u8, Option<Vec<Inner>>) } $inner }),*]
        };
    }
    let all = with_inner! {
        enum Inner { A, B { x: u32, y: u32 } }
        enum Inner { B { x: u32, y: u32 }, A }
        enum Inner { A, B { y: u32, x: u32 } }
        enum Inner { A, B { x: u32, y: i32 } }
        enum Inner { A, B { x: u32, y: u32, z: bool } }
        enum Inner { A, B { x: u32, #[serde(skip)] y: u32 } }
        enum Inner { A, B { x: u32, y: u32 }, C }
    };
    assert!(all.iter().enumerate().all(|(at, one)| !all[..at].contains(one)), "{all:#?}");
    assert!(all[0].iter().all(|line| all[6].contains(line)), "a last variant only adds to it");
}

#[test]
fn a_rename_that_serde_is_told_of_does_not_show() {
    let renamed = described! { struct Outer { #[serde(rename = "x")] better: u8 } };
    assert_eq!(described! { struct Outer { x: u8 } }, renamed);
}

#[test]
fn formats_can_be_recorded_again_until_they_are_released() {
    let (dir, protocol) = (tempfile::tempdir().unwrap(), 20);
    let recorded = |is_released, line: &str| Recorded { is_released, lines: vec![line.into()] };
    for (is_released, line) in
        [(false, "first"), (false, "second"), (true, "last"), (false, "last")]
    {
        recorded(is_released, line).save(dir.path(), protocol).unwrap();
    }
    for is_released in [false, true] {
        assert!(recorded(is_released, "too late").save(dir.path(), protocol).is_err());
    }
    assert_eq!(Recorded::load(dir.path(), protocol).unwrap(), Some(recorded(true, "last")));
}
