//! The two things that a test can say of a model. `--nocapture` shows the counts and the stories.

use baton_modelcheck::{Guarantee, Specification, explore, refute};

/// No path breaks any guarantee, and every milestone lies on some path.
pub fn holds(model: impl Specification) {
    let coverage = explore(&model).unwrap_or_else(|story| panic!("{model:?}\n{story}"));
    assert!(coverage.missed.is_empty(), "never happens: {:?}", coverage.missed);
    println!("{} states: {model:?}", coverage.states);
}

/// Some path breaks this guarantee.
pub fn breaks(guarantee: Guarantee, model: impl Specification) {
    let story = refute(&model, guarantee).unwrap_or_else(|| panic!("{guarantee:?} still holds"));
    println!("{model:?}\n{story}");
}

/// One test for each rule: the model, with that rule left out, breaks that guarantee.
#[allow(unused_macros, reason = "not every test uses it")]
macro_rules! each_rule_is_needed {
    ($($test:ident: $rule:ident keeps $guarantee:ident in $model:expr;)*) => {$(
        #[test]
        fn $test() {
            let mut model = $model;
            model.without = Some(Rule::$rule);
            common::breaks(baton_modelcheck::Guarantee::$guarantee, model);
        }
    )*};
}
#[allow(unused_imports, reason = "not every test uses it")]
pub(crate) use each_rule_is_needed;
