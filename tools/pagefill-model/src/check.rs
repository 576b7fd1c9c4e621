//! Runs the checker on a model.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// The result of a search that ends at the first safety violation or after the last state.
#[derive(Debug)]
pub struct Report {
    pub state_count: usize,
    pub transition_count: usize,
    /// Violated safety properties, each with the actions that lead to the violation.
    pub violations: Vec<String>,
    /// Reachability properties that some state satisfies.
    pub reached: BTreeSet<&'static str>,
    /// Reachability properties that no state satisfies.
    pub unreached: BTreeSet<&'static str>,
}

/// Visits every state of `model` depth-first on `thread_count` threads.
pub fn check_model<M>(model: M, thread_count: usize) -> Report
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + PartialEq + Hash + Send + Sync,
    M::Action: Clone + PartialEq + Debug,
{
    let checker = model
        .checker()
        .threads(thread_count)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    let mut report = Report {
        state_count: checker.unique_state_count(),
        transition_count: checker.state_count(),
        violations: Vec::new(),
        reached: BTreeSet::new(),
        unreached: BTreeSet::new(),
    };
    let mut discoveries = checker.discoveries();
    for property in checker.model().properties() {
        let name = property.name;
        match (property.expectation, discoveries.remove(name)) {
            (Expectation::Sometimes, Some(_)) => report.reached.extend([name]),
            (Expectation::Sometimes, None) => report.unreached.extend([name]),
            (_, Some(path)) => {
                let actions = path.into_actions();
                report.violations.push(format!("{name}: {actions:?}"));
            }
            (_, None) => {}
        }
    }
    report
}

/// Searches breadth-first for actions that violate the safety property `property_name`.
pub fn find_counterexample<M>(model: M, property_name: &'static str) -> Option<Vec<M::Action>>
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + PartialEq + Hash + Send + Sync,
    M::Action: Clone + PartialEq + Debug,
{
    let checker = model
        .checker()
        .finish_when(HasDiscoveries::AnyOf([property_name].into()))
        .spawn_bfs()
        .join();
    Some(checker.discovery(property_name)?.into_actions())
}
