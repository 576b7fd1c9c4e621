use clap::ValueEnum;
use pagefill_model::{PlantedBug, Violation, list_scenarios, run_walks, search_states};

#[test]
fn short_scenarios_have_no_violation() {
    let mut scenarios = list_scenarios();
    scenarios.retain(|(name, _)| name.starts_with("short"));
    assert!(!scenarios.is_empty());
    for (name, bounds) in scenarios {
        let state_count = search_states(&bounds, None, 2).unwrap();
        assert!(state_count > 1000, "{name} has {state_count} states");
    }
}

#[test]
fn search_finds_a_planted_bug() {
    let scenarios = list_scenarios();
    let is_selected = |(name, _): &&(String, _)| name == "short-bucket-peer-read";
    let (_, bounds) = scenarios.iter().find(is_selected).unwrap();
    let counterexample =
        search_states(bounds, Some(PlantedBug::ReadWithoutAnnounced), 1).unwrap_err();
    assert!(
        matches!(counterexample.violation, Violation::StaleRead { .. }),
        "{counterexample:?}"
    );
}

#[test]
fn search_finds_an_entry_without_pages_that_a_seal_drops() {
    let scenarios = list_scenarios();
    let is_selected = |(name, _): &&(String, _)| name == "bucket-change-of-group-pageless";
    let (_, bounds) = scenarios.iter().find(is_selected).unwrap();
    let counterexample =
        search_states(bounds, Some(PlantedBug::DroppedPagelessEntry), 1).unwrap_err();
    assert!(
        matches!(counterexample.violation, Violation::NotDurable { .. }),
        "{counterexample:?}"
    );
}

#[test]
fn random_walks_have_no_violation() {
    if let Some((seed, counterexample)) = run_walks(0..5000, None) {
        panic!("seed {seed} failed:\n{counterexample:?}");
    }
}

#[test]
fn random_walks_find_every_planted_bug() {
    for &bug in PlantedBug::value_variants() {
        let (seed, counterexample) =
            run_walks(0..100_000, Some(bug)).unwrap_or_else(|| panic!("{bug:?} was not found"));
        println!("{bug:?}: seed {seed}: {}", counterexample.violation);
        assert!(
            !matches!(counterexample.violation, Violation::Contract(_)),
            "{bug:?} broke the model and no promise:\n{counterexample:?}"
        );
    }
}
