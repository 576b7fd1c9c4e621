//! Run-ahead across requests: fetches the pages of the statements that clients are about to send.
//!
//! An ORM's next statements take their values from the arguments and results of its last ones. The
//! owner learns those rules from a sample of its requests. While a volume misses pages, each statement
//! starts its likely successors on the connections of run-ahead, which cannot commit. Their rows lead
//! only to further predictions, so no client sees more than a change of speed.
//! See `journal/statement-prediction.md`.

mod budget;
mod history;
mod profile;
mod results;
mod sampling;
mod shape;
mod window;

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use pagefill_format::PageNumber;
use pagefill_hrana::{StreamRequest, Value, lexer::StatementKind};
use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::Semaphore};

use self::{
    budget::PredictionBudget,
    history::StatementHistory,
    profile::{Prediction, StatementProfile},
    results::{Rows, append_columns, decode_rows},
    sampling::{Sample, Sampler},
    shape::{MAX_LIST_LENGTH, ShapeId, Template},
    window::{Statement, Window},
};
use crate::{Workload, run_ahead::RunAhead};

/// Prediction stops after this many requests in a row have needed no page from the store.
const MAX_HIT_COUNT: u32 = 32;
const MAX_STATEMENTS_PER_REQUEST: usize = 16;
const MAX_PENDING_PREDICTION_COUNT: usize = 96;
/// Leaves a connection of run-ahead to real requests.
const MAX_CONCURRENT_PASS_COUNT: usize = 2;
/// How many predictions may lie between a real statement and a predicted one.
const MAX_DEPTH: usize = 4;
const MAX_ROUND_COUNT: usize = 4;
/// What a missing interior page is charged, as it is read together with its leaves.
const SUBTREE_BYTES: u64 = 256 << 10;
/// Smaller leaves share a frame of this size, which is read whole.
const MIN_FRAME_BYTES: u64 = 4 << 10;
/// The profile is stale after this many new runs, or after a quarter of all earlier ones if that is more.
const MIN_RUNS_PER_UPDATE: u32 = 16;

#[derive(Default)]
struct State {
    profile: StatementProfile,
    window: Window,
    history: StatementHistory,
    budget: PredictionBudget,
    /// What has changed since the profile was last encoded.
    new_run_count: u32,
    has_new_shape: bool,
}

/// Learns a tenant's sequences of statements, and runs ahead of them.
pub struct Predictor {
    run_ahead: Arc<RunAhead>,
    /// Absent outside a runtime, where nothing is predicted.
    runtime: Option<Handle>,
    sampler: Sampler,
    /// The requests since the last miss, up to `MAX_HIT_COUNT`.
    hit_count: AtomicU32,
    state: Mutex<State>,
    pending_permits: Arc<Semaphore>,
    pass_permits: Semaphore,
}

/// The statements of a running request, each with the indexes of its stream request and its step.
/// It is empty if the request is not observed.
#[derive(Default)]
pub struct Observation(Vec<(usize, usize, Statement)>);

impl Predictor {
    pub(crate) fn new(run_ahead: Arc<RunAhead>) -> Arc<Self> {
        Arc::new(Self {
            runtime: Handle::try_current()
                .ok()
                .filter(|_| run_ahead.is_enabled()),
            run_ahead,
            sampler: Sampler::default(),
            hit_count: 0.into(),
            state: Mutex::default(),
            pending_permits: Semaphore::new(MAX_PENDING_PREDICTION_COUNT).into(),
            pass_permits: Semaphore::new(MAX_CONCURRENT_PASS_COUNT),
        })
    }

    fn is_predicting(&self) -> bool {
        self.hit_count.load(Relaxed) < MAX_HIT_COUNT
    }

    /// Must precede a run of `workload`. It starts the predictions that need no result.
    pub fn observe_request(self: &Arc<Self>, workload: &Workload) -> Observation {
        if self.is_predicting() && self.run_ahead.volume.count_missing_pages() == 0 {
            self.hit_count.store(MAX_HIT_COUNT, Relaxed);
        }
        match (self.sampler.sample_request(), self.is_predicting()) {
            (Sample::Observed, _) | (_, true) => self.link_statements(workload),
            (Sample::Skipped, _) => Observation::default(),
            (Sample::PeriodEnded, _) => {
                self.forget_recent_statements();
                Observation::default()
            }
        }
    }

    /// Follows a run of `workload` that has ended at a miss.
    pub fn observe_abort(self: &Arc<Self>, workload: &Workload) {
        if self.hit_count.swap(0, Relaxed) >= MAX_HIT_COUNT {
            self.link_statements(workload);
        }
    }

    /// Follows a run that has produced `response`, the JSON of a `PipelineResponse`.
    pub fn observe_response(
        self: &Arc<Self>,
        observation: Observation,
        response: &[u8],
        has_missed: bool,
    ) {
        if has_missed {
            self.hit_count.store(0, Relaxed);
        }
        if observation.0.is_empty() {
            return;
        }
        let is_predicting = self.is_predicting();
        self.hit_count.fetch_add(is_predicting.into(), Relaxed);
        let (mut results, mut predictions) = (decode_rows(response), Vec::new());
        let state = &mut *self.state.lock();
        let shape_ids = list_batched_shapes(observation.0.iter().map(|(.., statement)| statement));
        for (request_index, step, mut statement) in observation.0 {
            let rows = (results.get_mut(request_index)).and_then(|steps| steps.get_mut(step));
            let mut slots = std::mem::take(&mut statement.arguments);
            append_columns(&mut slots, rows.map(std::mem::take).unwrap_or_default());
            if is_predicting {
                let (shape_id, contexts) = (statement.shape_id, &statement.contexts);
                predictions.extend(state.profile.predict_successors(shape_id, &slots, contexts));
            }
            state.history.insert(statement.hash);
            state.window.add_run(&mut state.profile, &statement, slots);
            state.new_run_count = state
                .new_run_count
                .saturating_add((!statement.is_repeat).into());
        }
        predictions.retain(|prediction| !shape_ids.contains(&prediction.shape_id));
        self.start_predictions(state, predictions, 1);
    }

    fn link_statements(self: &Arc<Self>, workload: &Workload) -> Observation {
        let statements = parse_statements(workload);
        let (mut observation, mut predictions) = (Observation::default(), Vec::new());
        let (state, is_predicting) = (&mut *self.state.lock(), self.is_predicting());
        let shape_ids = list_batched_shapes(statements.iter().map(|(.., statement)| statement));
        for (request_index, step, template, mut statement) in statements {
            if (state.profile).record_shape(statement.shape_id, template, &statement.arguments) {
                state.has_new_shape = true;
                self.sampler.record_new_shape();
            }
            statement.is_repeat = state.history.contains(statement.hash);
            let output = is_predicting.then_some(&mut predictions);
            (state.window).link_statement(&mut state.profile, &mut statement, output);
            if is_predicting {
                let (shape_id, contexts) = (statement.shape_id, &statement.contexts);
                // Its sketches show its rows, and so its successors, a round trip before its result does.
                if (state.profile.iter_likely_rules(shape_id, contexts)).any(|rule| {
                    rule.uses_result(&statement.arguments) && !shape_ids.contains(&rule.target)
                }) {
                    let arguments = statement.arguments.clone();
                    self.start_predictions(
                        state,
                        vec![Prediction {
                            shape_id,
                            arguments,
                            contexts: contexts.clone(),
                        }],
                        0,
                    );
                }
                state.budget.confirm_statement(statement.hash);
                predictions.extend((state.profile).predict_successors(
                    shape_id,
                    &statement.arguments,
                    contexts,
                ));
            }
            observation.0.push((request_index, step, statement));
        }
        predictions.retain(|prediction| !shape_ids.contains(&prediction.shape_id));
        self.start_predictions(state, predictions, 1);
        observation
    }

    fn start_predictions(
        self: &Arc<Self>,
        state: &mut State,
        predictions: Vec<Prediction>,
        depth: usize,
    ) {
        for prediction in predictions {
            let permit = self.pending_permits.clone().try_acquire_owned();
            let (Some(runtime), Ok(permit)) = (&self.runtime, permit) else {
                return;
            };
            if state.budget.add_statement(prediction.compute_hash()) {
                let predictor = self.clone();
                runtime.spawn(async move {
                    (predictor.run_prediction(prediction, depth).await, permit).0
                });
            }
        }
    }

    fn create_workload(&self, prediction: &Prediction) -> Option<Workload> {
        let profile = &self.state.lock().profile;
        let template = &profile.shapes.get(&prediction.shape_id)?.template;
        let stmt = template.build_statement(&prediction.arguments);
        let mut rules = profile.iter_likely_rules(prediction.shape_id, &prediction.contexts);
        Some(Workload {
            predicted_row_count: rules.next().map_or(0, |_| MAX_LIST_LENGTH),
            is_predicted: true,
            is_urgent: false.into(),
            ..Workload::new(
                vec![StreamRequest::Execute { stmt }],
                Default::default(),
                Default::default(),
            )
        })
    }

    fn start_successors(self: &Arc<Self>, prediction: &Prediction, rows: Rows, depth: usize) {
        if depth < MAX_DEPTH {
            let mut slots = prediction.arguments.clone();
            append_columns(&mut slots, rows);
            let state = &mut *self.state.lock();
            let successors = (state.profile).predict_successors(
                prediction.shape_id,
                &slots,
                &prediction.contexts,
            );
            self.start_predictions(state, successors, depth + 1);
        }
    }

    /// Fetches the pages of a predicted statement within the budget, and predicts from its rows.
    async fn run_prediction(self: &Arc<Self>, prediction: Prediction, depth: usize) -> Option<()> {
        let (workload, volume) = (
            Arc::new(self.create_workload(&prediction)?),
            &self.run_ahead.volume,
        );
        self.start_successors(&prediction, Rows::new(), depth);
        for _ in 0..MAX_ROUND_COUNT {
            let permit = self.pass_permits.acquire().await;
            self.run_ahead
                .admits_optional_pass(&workload)
                .then_some(())?;
            let mut misses = self.run_ahead.run_pass(&workload).await;
            drop(permit);
            misses.is_complete().then_some(())?;
            let mut pages = misses.list_missed_pages();
            if pages.is_empty() {
                self.start_successors(&prediction, std::mem::take(&mut misses.rows), depth);
                break;
            }
            // Another pass would find no page, so it serves only to read the true rows.
            let is_last_round = !misses.may_have_dependents() && workload.predicted_row_count == 0;
            if !misses.may_have_dependents() {
                // A sketch has the true integer keys of its rows, but only a part of a long string.
                let values = misses.rows.iter_mut().flatten();
                (values.filter(|value| !matches!(value, Value::Integer { .. })))
                    .for_each(|value| *value = Value::Null);
                self.start_successors(&prediction, std::mem::take(&mut misses.rows), depth);
            }
            pages.extend(misses.siblings.values().flatten());
            pages.retain(|page| !volume.is_being_read(*page));
            let estimate_bytes = |page: &PageNumber| match volume.is_subtree_root(*page) {
                true => SUBTREE_BYTES,
                false => MIN_FRAME_BYTES.max(volume.page_size.get() as u64),
            };
            let (hash, byte_count) = (
                prediction.compute_hash(),
                pages.iter().map(estimate_bytes).sum(),
            );
            (self.state.lock().budget.charge_statement(hash, byte_count)).then_some(())?;
            tracing::trace!(tenant = %volume.get_tenant(), shape_id = prediction.shape_id, depth, byte_count, "predicted statement");
            self.hit_count.store(0, Relaxed);
            if !self.run_ahead.fetch_round(None, misses).await || is_last_round {
                break;
            }
        }
        Some(())
    }

    pub fn count_pending_predictions(&self) -> usize {
        MAX_PENDING_PREDICTION_COUNT - self.pending_permits.available_permits()
    }

    /// Frees the values of recent statements.
    pub(crate) fn forget_recent_statements(&self) {
        let state = &mut *self.state.lock();
        (state.window, state.budget) = Default::default();
    }

    /// Returns whether the profile has changed much since it was last encoded.
    pub fn is_profile_stale(&self) -> bool {
        let state = self.state.lock();
        state.has_new_shape
            || state.new_run_count >= MIN_RUNS_PER_UPDATE.max(state.profile.run_count / 4)
    }

    pub fn encode_profile(&self) -> Vec<u8> {
        let mut state = self.state.lock();
        (state.new_run_count, state.has_new_shape) = (0, false);
        serde_json::to_vec(&state.profile).expect("a profile is valid JSON")
    }

    /// Replaces the profile with a result of `encode_profile`, unless that is malformed.
    pub fn adopt_profile(&self, contents: &[u8]) {
        if let Ok(profile) = serde_json::from_slice(contents) {
            self.state.lock().profile = profile;
        }
    }
}

/// Returns the shapes of a request's statements after the first. Its own run-ahead finds their pages.
fn list_batched_shapes<'a>(statements: impl Iterator<Item = &'a Statement>) -> Vec<ShapeId> {
    Vec::from_iter(statements.skip(1).map(|statement| statement.shape_id))
}

/// Returns the queries and row writes of `workload`, each with the indexes of its request and its step.
fn parse_statements(workload: &Workload) -> Vec<(usize, usize, Template, Statement)> {
    let (mut statements, mut stored_sql) = (Vec::new(), workload.stored_sql.clone());
    for (request_index, request) in workload.requests.iter().enumerate() {
        let mut step = 0;
        stored_sql.visit_statements(std::slice::from_ref(request), |sql, stmt| {
            if statements.len() < MAX_STATEMENTS_PER_REQUEST
                && let first = sql.get_first_statement()
                && matches!(first.kind, StatementKind::Read | StatementKind::RowWrite)
                && let Some((template, arguments)) = Template::parse(first.sql, stmt)
            {
                let statement = Statement::new(template.compute_id(), arguments);
                statements.push((request_index, step, template, statement));
            }
            step += 1;
        });
        stored_sql.apply_request(request);
    }
    statements
}
