//! Visits every state within some bounds.

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::{Bounds, Counterexample, PlantedBug, Step, Violation, World};

const PROPERTY_NAME: &str = "no violation";

struct BoundedModel {
    bounds: Bounds,
    first_state: World,
}

impl Model for BoundedModel {
    type State = Result<World, Violation>;
    type Action = Step;

    fn init_states(&self) -> Vec<Self::State> {
        vec![Ok(self.first_state.clone())]
    }

    fn actions(&self, state: &Self::State, steps: &mut Vec<Step>) {
        (state.iter()).for_each(|world| world.list_steps(&self.bounds, steps));
    }

    fn next_state(&self, state: &Self::State, step: Step) -> Option<Self::State> {
        let mut world = state.as_ref().ok()?.clone();
        Some(world.take_step(step).map(|()| world))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::<Self>::always(PROPERTY_NAME, |_, state| {
            state.is_ok()
        })]
    }
}

/// Returns the number of distinct states, or the first counterexample.
pub fn search_states(
    bounds: &Bounds,
    planted_bug: Option<PlantedBug>,
    thread_count: usize,
) -> Result<usize, Counterexample> {
    let (first_state, bounds) = bounds.clone().create_world(planted_bug)?;
    let checker = BoundedModel {
        bounds,
        first_state,
    }
    .checker()
    .threads(thread_count)
    .finish_when(HasDiscoveries::AnyFailures)
    .spawn_dfs()
    .join();
    let Some(path) = checker.discovery(PROPERTY_NAME) else {
        return Ok(checker.unique_state_count());
    };
    let BoundedModel {
        bounds,
        first_state,
    } = checker.model();
    Err(Counterexample::minimize(
        first_state,
        bounds,
        path.into_actions(),
        &|_| Ok(()),
    ))
}
