//! Assertions shared by the tests of all models.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::hash::Hash;

use pagefill_model::check_model;
use stateright::Model;

/// Asserts that all `models` are safe and that each reachability property holds in at least one.
pub fn assert_safe_and_reachable<M>(models: impl IntoIterator<Item = M>)
where
    M: Model + Copy + Debug + Send + Sync + 'static,
    M::State: Clone + PartialEq + Hash + Send + Sync,
    M::Action: Clone + PartialEq + Debug,
{
    let (mut reached, mut unreached) = (BTreeSet::new(), BTreeSet::new());
    for model in models {
        let report = check_model(model, 2);
        println!("{model:?}: {} states", report.state_count);
        assert!(
            report.violations.is_empty(),
            "{model:?} violates {:#?}",
            report.violations
        );
        reached.extend(report.reached);
        unreached.extend(report.unreached);
    }
    let unreached = &unreached - &reached;
    assert!(unreached.is_empty(), "no model reaches {unreached:?}");
}

/// Defines tests that each expect a counterexample to a property from a mutated model.
macro_rules! define_mutation_tests {
    ($model:ident; $($test_name:ident: $bounds:expr, $mutation:ident => $property:expr;)+) => {$(
        #[test]
        fn $test_name() {
            let model = $model { mutation: Some(Mutation::$mutation), ..$bounds };
            let actions = pagefill_model::find_counterexample(model, $property)
                .unwrap_or_else(|| panic!("{model:?} has no counterexample to {:?}", $property));
            println!("{:?}: {actions:?}", Mutation::$mutation);
        }
    )+};
}
pub(crate) use define_mutation_tests;
