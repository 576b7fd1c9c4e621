//! The long forms of the model check.

use std::time::Instant;

use anyhow::{Result, bail};
use clap::{Parser, Subcommand};
use pagefill_model::{PlantedBug, list_scenarios, run_walks, search_states};

#[derive(Parser)]
#[command(about)]
struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[arg(long, global = true, default_value_t = 2)]
    threads: usize,
    /// A bug to plant, which the check should find
    #[arg(long, global = true)]
    bug: Option<PlantedBug>,
}

#[derive(Subcommand)]
enum Action {
    /// Visits every state of each scenario whose name contains FILTER
    Search {
        #[arg(default_value = "")]
        filter: String,
    },
    /// Takes a random walk for each of a range of seeds
    Walk {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 1_000_000)]
        count: u64,
    },
}

fn main() -> Result<()> {
    let Arguments {
        action,
        threads,
        bug,
    } = Arguments::parse();
    match action {
        Action::Search { filter } => {
            for (name, bounds) in list_scenarios()
                .iter()
                .filter(|(name, _)| name.contains(&filter))
            {
                let started_at = Instant::now();
                match search_states(bounds, bug, threads) {
                    Ok(count) => println!("{name}: {count} states in {:.1?}", started_at.elapsed()),
                    Err(counterexample) => {
                        println!("{counterexample:?}");
                        bail!("scenario {name} failed: {}", counterexample.violation);
                    }
                }
            }
        }
        Action::Walk { first_seed, count } => {
            rayon::ThreadPoolBuilder::new()
                .num_threads(threads)
                .build_global()?;
            if let Some((seed, counterexample)) = run_walks(first_seed..first_seed + count, bug) {
                println!("{counterexample:?}");
                bail!("seed {seed} failed: {}", counterexample.violation);
            }
            println!("{count} walks passed");
        }
    }
    Ok(())
}
