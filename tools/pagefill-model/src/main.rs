//! Checks the protocol models at larger bounds than the tests do.

use std::fmt::Debug;
use std::hash::Hash;
use std::num::NonZeroUsize;
use std::time::Instant;

use clap::{Parser, ValueEnum};
use pagefill_model::lease::LeaseModel;
use pagefill_model::log::{LogModel, Reader};
use pagefill_model::retry::RetryModel;
use stateright::Model;

/// Checks pagefill's protocol models. Build with --release; a full run takes minutes.
#[derive(Parser)]
struct Arguments {
    /// The models to check.
    #[arg(default_values = ["retry", "log", "lease"])]
    models: Vec<ModelName>,
    /// The number of checker threads.
    #[arg(long, default_value = "4")]
    threads: NonZeroUsize,
}

#[derive(Clone, Copy, ValueEnum)]
enum ModelName {
    Log,
    Lease,
    Retry,
}

const LOG: LogModel = LogModel {
    epoch_count: 2,
    slot_count: 4,
    commit_count: 4,
    successor_count: 1,
    window_length: 1,
    has_compaction: true,
    reader: None,
    mutation: None,
};
const LOG_MODELS: [LogModel; 5] = [
    LogModel {
        slot_count: 5,
        commit_count: 5,
        reader: Some(Reader::Owner),
        ..LOG
    },
    LogModel {
        reader: Some(Reader::Follower),
        ..LOG
    },
    LogModel {
        successor_count: 2,
        ..LOG
    },
    LogModel {
        epoch_count: 3,
        slot_count: 2,
        commit_count: 3,
        successor_count: 2,
        reader: Some(Reader::Owner),
        ..LOG
    },
    LogModel {
        epoch_count: 3,
        slot_count: 3,
        commit_count: 3,
        successor_count: 2,
        window_length: 2,
        ..LOG
    },
];

const LEASE: LeaseModel = LeaseModel {
    node_count: 3,
    epoch_count: 3,
    commit_count: 2,
    standby_change_count: 1,
    restart_count: 0,
    mutation: None,
};
const LEASE_MODELS: [LeaseModel; 4] = [
    LEASE,
    LeaseModel {
        commit_count: 1,
        standby_change_count: 0,
        restart_count: 1,
        ..LEASE
    },
    LeaseModel {
        node_count: 4,
        epoch_count: 2,
        commit_count: 4,
        standby_change_count: 3,
        ..LEASE
    },
    LeaseModel {
        node_count: 2,
        epoch_count: 4,
        ..LEASE
    },
];

const RETRY_MODELS: [RetryModel; 1] = [RetryModel {
    epoch_count: 4,
    attempt_count: 3,
    other_commit_count: 2,
    mutation: None,
}];

fn run_checks<M>(models: &[M], thread_count: usize) -> anyhow::Result<()>
where
    M: Model + Copy + Debug + Send + Sync + 'static,
    M::State: Clone + PartialEq + Hash + Send + Sync,
    M::Action: Clone + PartialEq + Debug,
{
    for &model in models {
        println!("{model:?}");
        let start_time = Instant::now();
        let report = pagefill_model::check_model(model, thread_count);
        anyhow::ensure!(
            report.violations.is_empty(),
            "{model:?} violates {:#?}",
            report.violations
        );
        println!(
            "  safe: {} states, {} transitions, {:.1?}; outside these bounds: {:?}",
            report.state_count,
            report.transition_count,
            start_time.elapsed(),
            report.unreached
        );
    }
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let thread_count = arguments.threads.get();
    arguments.models.iter().try_for_each(|model| match model {
        ModelName::Log => run_checks(&LOG_MODELS, thread_count),
        ModelName::Lease => run_checks(&LEASE_MODELS, thread_count),
        ModelName::Retry => run_checks(&RETRY_MODELS, thread_count),
    })
}
