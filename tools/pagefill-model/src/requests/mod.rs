//! Exhaustive checks of the machines that decide whether a client's request takes effect.
//!
//! They assume the promises of the replica group, which the rest of this crate checks.

pub mod keys;
pub mod replay;
pub mod settlement;

use std::{fmt::Debug, hash::Hash};

use stateright::{Checker, HasDiscoveries, Model, Property};

const PROPERTY_NAME: &str = "no violation";

/// A state of a model with finitely many.
pub trait Scenario: Clone + Debug + Eq + Hash + Send + Sync + 'static {
    type Step: Clone + Debug + PartialEq + Send + Sync;

    fn list_steps(&self) -> Vec<Self::Step>;

    /// Fails with the promise that `step` has broken.
    fn take_step(&mut self, step: Self::Step) -> Result<(), &'static str>;
}

struct ScenarioModel<S>(Vec<S>);

impl<S: Scenario> Model for ScenarioModel<S> {
    type State = Result<S, &'static str>;
    type Action = S::Step;

    fn init_states(&self) -> Vec<Self::State> {
        self.0.iter().cloned().map(Ok).collect()
    }

    fn actions(&self, state: &Self::State, steps: &mut Vec<S::Step>) {
        steps.extend(state.iter().flat_map(S::list_steps));
    }

    fn next_state(&self, state: &Self::State, step: S::Step) -> Option<Self::State> {
        let mut state = state.as_ref().ok()?.clone();
        Some(state.take_step(step).map(|()| state))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::<Self>::always(PROPERTY_NAME, |_, state| {
            state.is_ok()
        })]
    }
}

/// Returns the number of states that `first_states` reach, or a violation and the steps to it.
pub fn search_scenarios<S: Scenario>(first_states: Vec<S>) -> Result<usize, String> {
    let checker = (ScenarioModel(first_states).checker())
        .threads(2)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    let Some(path) = checker.discovery(PROPERTY_NAME) else {
        return Ok(checker.unique_state_count());
    };
    let violation = path
        .last_state()
        .clone()
        .expect_err("the property has failed");
    Err(format!("{violation}: {:?}", path.into_actions()))
}
