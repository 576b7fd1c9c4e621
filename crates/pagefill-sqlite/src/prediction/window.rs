//! The recent statements of all of a tenant's clients, and the links from them to a new one.
//!
//! Two statements are linked by a value that they share, so interleaved clients need no identity.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use super::{
    profile::{Bindings, Context, Prediction, Slots, StatementProfile},
    shape::{Arguments, ShapeId, hash_statement, list_hashes},
};

const MAX_RUN_COUNT: usize = 128;
const MAX_VALUE_COUNT: usize = 8192;
/// Bounds the memory of one run's successors.
const MAX_SUCCESSOR_COUNT: usize = 256;
/// A run is kept this long if there is room.
const MAX_RUN_AGE: Duration = Duration::from_secs(5);
/// A younger run is not displaced, so that a busy tenant's runs are a sample with their successors.
const MIN_RUN_AGE: Duration = Duration::from_millis(500);

/// A statement that has run.
struct Run {
    shape_id: ShapeId,
    statement_hash: u64,
    ended_at: Instant,
    /// Such a run leads to predictions, but teaches nothing unless a new statement follows it.
    is_repeat: bool,
    slots: Slots,
    /// The hash of each value and its slot, distinct and ascending.
    index: Vec<(u64, usize)>,
    /// The distinct values of each slot.
    value_counts: Vec<usize>,
    /// The hashes of the linked statements.
    successors: Vec<u64>,
    /// The rules that have led to it, and then those that have matched after it.
    contexts: Vec<Context>,
    /// How many of `contexts` have led to it.
    incoming_count: usize,
}

impl Run {
    fn iter_slots(&self, hash: u64) -> impl Iterator<Item = usize> {
        let entries = self.index[self.index.partition_point(|entry| entry.0 < hash)..].iter();
        entries.map_while(move |entry| (entry.0 == hash).then_some(entry.1))
    }

    /// Returns the share of a slot's values that are among `hashes`, if the slot explains most of those.
    fn measure_share(&self, slot: usize, hashes: &[u64]) -> Option<f32> {
        let is_in_slot = |hash: &&u64| self.index.binary_search(&(**hash, slot)).is_ok();
        let (count, value_count) = (
            hashes.iter().filter(is_in_slot).count(),
            *self.value_counts.get(slot)?,
        );
        (2 * count > hashes.len()).then_some(count as f32 / value_count as f32)
    }

    /// Returns the slot that explains `hashes` best. Arguments are known before results, and so win a tie.
    fn find_slot(&self, hashes: &[u64]) -> Option<usize> {
        let slots = hashes
            .iter()
            .take(2)
            .flat_map(|hash| self.iter_slots(*hash));
        let shares = slots.filter_map(|slot| Some((self.measure_share(slot, hashes)?, slot)));
        let best =
            shares.max_by(|left, right| left.0.total_cmp(&right.0).then(right.1.cmp(&left.1)));
        best.map(|(_, slot)| slot)
    }

    /// Returns whether `hashes` include all values of one slot, as those of a single row do.
    fn has_whole_slot(&self, hashes: &[u64]) -> bool {
        (self.find_slot(hashes)).is_some_and(|slot| self.measure_share(slot, hashes) == Some(1.0))
    }

    /// Returns the share of a rule's predictions that a statement with `hashes` confirms, if it matches.
    fn measure_match(&self, bindings: &Bindings, hashes: &[Vec<u64>]) -> Option<f32> {
        let mut slots =
            (bindings.iter().zip(hashes)).filter_map(|(slot, hashes)| Some(((*slot)?, hashes)));
        slots.try_fold(1.0, |share: f32, (slot, hashes)| {
            Some(share.min(self.measure_share(slot, hashes)?))
        })
    }
}

#[derive(Default)]
pub(super) struct Window {
    /// Oldest first.
    runs: VecDeque<Run>,
    value_count: usize,
}

impl Window {
    fn remove_runs(&mut self, is_removed: impl Fn(&Self, Duration) -> bool) {
        while (self.runs.front()).is_some_and(|run| is_removed(self, run.ended_at.elapsed())) {
            self.value_count -= self
                .runs
                .pop_front()
                .map_or(0, |run| run.slots.iter().map(Vec::len).sum());
        }
    }

    fn is_full(&self) -> bool {
        self.runs.len() >= MAX_RUN_COUNT || self.value_count >= MAX_VALUE_COUNT
    }

    /// Remembers a statement that has ended, if there is room.
    pub fn add_run(&mut self, profile: &mut StatementProfile, statement: &Statement, slots: Slots) {
        self.remove_runs(|window, age| window.is_full() && age >= MIN_RUN_AGE);
        if self.is_full() {
            return;
        }
        if !statement.is_repeat {
            profile.record_run(statement.shape_id);
        }
        let (mut index, mut value_counts) = (Vec::new(), Vec::new());
        for (slot, hashes) in slots.iter().map(|keys| list_hashes(keys)).enumerate() {
            value_counts.push(hashes.len());
            index.extend(hashes.into_iter().map(|hash| (hash, slot)));
        }
        index.sort_unstable();
        self.value_count += slots.iter().map(Vec::len).sum::<usize>();
        self.runs.push_back(Run {
            shape_id: statement.shape_id,
            statement_hash: statement.hash,
            ended_at: Instant::now(),
            is_repeat: statement.is_repeat,
            slots,
            index,
            value_counts,
            successors: Vec::new(),
            contexts: statement.contexts.clone(),
            incoming_count: statement.contexts.len(),
        });
    }

    /// Credits the rules from recent runs to `statement`, adds the missing ones, and sets its contexts.
    ///
    /// `predictions` gets the other successors of a run that the match has made likely.
    pub fn link_statement(
        &mut self,
        profile: &mut StatementProfile,
        statement: &mut Statement,
        mut predictions: Option<&mut Vec<Prediction>>,
    ) {
        self.remove_runs(|_, age| age > MAX_RUN_AGE);
        let Some(shape) = profile.shapes.get(&statement.shape_id) else {
            return;
        };
        let is_linkable =
            Vec::from_iter((0..statement.arguments.len()).map(|index| shape.is_linkable(index)));
        let hashes = Vec::from_iter(statement.arguments.iter().map(|keys| list_hashes(keys)));
        let has_whole_source = Vec::from_iter(hashes.iter().map(|hashes| {
            let mut runs = self.runs.iter();
            runs.any(|run| run.statement_hash != statement.hash && run.has_whole_slot(hashes))
        }));
        let mut linked_shapes = Vec::new();
        for run in self.runs.iter_mut().rev() {
            let iter_bindings = || {
                (hashes.iter().zip(&is_linkable))
                    .map(|(hashes, is_linkable)| is_linkable.then(|| run.find_slot(hashes))?)
            };
            if run.statement_hash == statement.hash
                || iter_bindings().all(|slot| slot.is_none())
                || linked_shapes.contains(&run.shape_id)
            {
                continue;
            }
            linked_shapes.push(run.shape_id);
            let bindings = iter_bindings().collect();
            if !statement.is_repeat && std::mem::take(&mut run.is_repeat) {
                profile.record_run(run.shape_id);
            }
            if !run.is_repeat {
                profile.add_rule(run.shape_id, statement.shape_id, bindings);
            }
            // A statement runs again after a miss.
            let is_new = run.successors.len() < MAX_SUCCESSOR_COUNT
                && !run.successors.contains(&statement.hash);
            run.successors.extend(is_new.then_some(statement.hash));
            let rules = (profile.shapes.get_mut(&run.shape_id).into_iter())
                .flat_map(|shape| &mut shape.rules);
            let context_count = run.contexts.len();
            for rule in rules.filter(|rule| rule.target == statement.shape_id) {
                let Some(share) = run.measure_match(&rule.bindings, &hashes) else {
                    continue;
                };
                let (rule_id, count) = (
                    rule.id,
                    rule.target_count - f32::from(!is_new && !run.is_repeat),
                );
                statement.contexts.push(Context { rule_id, count });
                if !is_new {
                    continue;
                }
                let outgoing = &run.contexts[run.incoming_count..];
                if outgoing.iter().all(|context| context.rule_id != rule_id) {
                    run.contexts.push(Context {
                        rule_id,
                        count: rule.match_count,
                    });
                    rule.match_count += f32::from(!run.is_repeat);
                }
                if !run.is_repeat {
                    // A list often contains a row that was read before. That row's successors are no loop over the list.
                    let mut parameters = rule.bindings.iter().zip(&has_whole_source);
                    let is_explained = share < 1.0
                        && parameters.all(|(slot, has_source)| slot.is_none() || *has_source);
                    rule.add_support(if is_explained { 0.0 } else { share }, &run.contexts);
                }
            }
            let (old_contexts, new_contexts) = run.contexts.split_at(context_count);
            let count_rules = |contexts| profile.iter_likely_rules(run.shape_id, contexts).count();
            if let Some(predictions) = &mut predictions
                && !new_contexts.is_empty()
                && count_rules(&run.contexts) > count_rules(old_contexts)
            {
                predictions.extend(profile.predict_successors(
                    run.shape_id,
                    &run.slots,
                    &run.contexts,
                ));
            }
        }
    }
}

/// A statement of a request that is running.
pub(super) struct Statement {
    pub shape_id: ShapeId,
    pub arguments: Arguments,
    pub hash: u64,
    /// Whether it has run before with the same arguments.
    pub is_repeat: bool,
    /// The rules that have led to it.
    pub contexts: Vec<Context>,
}

impl Statement {
    pub fn new(shape_id: ShapeId, arguments: Arguments) -> Self {
        Self {
            shape_id,
            hash: hash_statement(shape_id, &arguments),
            is_repeat: false,
            arguments,
            contexts: Vec::new(),
        }
    }
}
