//! A tenant's statement shapes, and the rules by which one statement's values lead to another.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::shape::{Arguments, Key, Parameter, ShapeId, Template, hash_statement, list_hashes};

const MAX_SHAPE_COUNT: usize = 256;
const MAX_SHAPE_BYTES: usize = 256 << 10;
const MAX_RULES_PER_SHAPE: usize = 48;
const MAX_RULE_COUNT: usize = 1024;
/// All counts are halved after this many statements.
const STATEMENTS_PER_AGING: u32 = 8192;
/// Aging removes a rule with less support.
const MIN_SUPPORT: f32 = 0.05;
/// A rule is followed if this share of its predictions is expected to be right.
const MIN_CONFIDENCE: f32 = 0.3;
/// A context that has occurred in this share of a shape's runs decides without the overall support.
const MIN_CONTEXT_SHARE: f32 = 0.2;
const MAX_CONTEXTS_PER_RULE: usize = 16;
/// The most statements that one rule predicts, one for each row.
const MAX_FAN_OUT: usize = 32;

/// The values of a statement that has run: those of each parameter, and then those of each result column.
pub(super) type Slots = Vec<Vec<Key>>;

/// For each parameter of a statement, the slot of an earlier one that has its value, if any.
pub(super) type Bindings = Vec<Option<usize>>;

/// A rule that has matched in a run's sequence, which makes other rules more or less likely.
///
/// A shape may begin a long sequence in only a few of its runs. The second statement then shows which.
#[derive(Clone, Copy)]
pub(super) struct Context {
    pub rule_id: u32,
    /// How often that rule had been such a context before.
    pub count: f32,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Rule {
    pub id: u32,
    pub target: ShapeId,
    pub bindings: Bindings,
    /// After how many runs of the source the target has followed.
    pub match_count: f32,
    /// How many runs of the target have followed. A loop over rows has several for each match.
    pub target_count: f32,
    /// Like `match_count`, but each run counts by the share of its rows that the targets used.
    support: f32,
    /// The part of `support` that was earned in each context, by the identifier of its rule.
    context_supports: Vec<(u32, f32)>,
}

impl Rule {
    /// Credits a statement that has used `share` of the rows of a run with `contexts`.
    pub fn add_support(&mut self, share: f32, contexts: &[Context]) {
        self.support += share;
        self.target_count += 1.0;
        let supports = &mut self.context_supports;
        for context in contexts {
            match supports.iter_mut().find(|(id, _)| *id == context.rule_id) {
                Some((_, support)) => *support += share,
                None => supports.push((context.rule_id, share)),
            }
        }
        supports.sort_by(|(_, left), (_, right)| right.total_cmp(left));
        supports.truncate(MAX_CONTEXTS_PER_RULE);
    }

    /// Returns whether it takes a value from the rows of a statement with `arguments`.
    pub fn uses_result(&self, arguments: &Arguments) -> bool {
        (self.bindings.iter().flatten()).any(|slot| *slot >= arguments.len())
    }

    fn is_likely(&self, run_count: f32, contexts: &[Context]) -> bool {
        let is_likely_in = |context: &Context| {
            let mut supports = self.context_supports.iter();
            context.count > 0.0
                && supports.any(|(id, support)| {
                    *id == context.rule_id && *support >= MIN_CONFIDENCE * context.count
                })
        };
        // A shape can serve several purposes, and a frequent context tells which one this run has.
        let is_frequent = |context: &Context| context.count >= MIN_CONTEXT_SHARE * run_count;
        (!contexts.iter().any(is_frequent) && self.support >= MIN_CONFIDENCE * run_count)
            || contexts.iter().any(is_likely_in)
    }

    fn halve_counts(&mut self) {
        let supports = self.context_supports.iter_mut().map(|(_, support)| support);
        for count in supports.chain([
            &mut self.match_count,
            &mut self.target_count,
            &mut self.support,
        ]) {
            *count /= 2.0;
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Shape {
    pub template: Template,
    /// The first value of each parameter in the last run, for parameters that a rule does not bind.
    last_keys: Vec<Key>,
    /// Whether each parameter has had different values.
    pub is_varying: Vec<bool>,
    /// The runs whose successors were observed.
    pub run_count: f32,
    pub rules: Vec<Rule>,
}

pub(super) struct Prediction {
    pub shape_id: ShapeId,
    pub arguments: Arguments,
    pub contexts: Vec<Context>,
}

impl Prediction {
    pub fn compute_hash(&self) -> u64 {
        hash_statement(self.shape_id, &self.arguments)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct StatementProfile {
    pub shapes: BTreeMap<ShapeId, Shape>,
    /// The runs since the last aging.
    pub run_count: u32,
    /// Set once shapes have been evicted. A new shape is then no news.
    is_full: bool,
    next_rule_id: u32,
}

impl StatementProfile {
    /// Adds or updates a shape. Returns whether that shows a change of the workload.
    pub fn record_shape(
        &mut self,
        shape_id: ShapeId,
        template: Template,
        arguments: &Arguments,
    ) -> bool {
        let keys = arguments.iter().map(|keys| keys[0].clone());
        if let Some(shape) = self.shapes.get_mut(&shape_id) {
            for ((last_key, is_varying), key) in (shape.last_keys.iter_mut())
                .zip(&mut shape.is_varying)
                .zip(keys)
            {
                *is_varying |= last_key.hash != key.hash;
                *last_key = key;
            }
            return false;
        }
        self.evict_shapes();
        let shape = Shape {
            template,
            last_keys: keys.collect(),
            is_varying: vec![false; arguments.len()],
            run_count: 0.0,
            rules: Vec::new(),
        };
        self.shapes.insert(shape_id, shape);
        !self.is_full
    }

    /// Removes the least frequent quarter of the shapes, if there is no room for another.
    fn evict_shapes(&mut self) {
        let byte_count: usize = (self.shapes.values())
            .map(|shape| shape.template.count_bytes())
            .sum();
        if self.shapes.len() < MAX_SHAPE_COUNT && byte_count < MAX_SHAPE_BYTES {
            return;
        }
        let mut counts =
            Vec::from_iter(self.shapes.iter().map(|(id, shape)| (*id, shape.run_count)));
        counts.sort_by(|(_, left), (_, right)| left.total_cmp(right));
        counts.truncate(counts.len().div_ceil(4));
        self.shapes
            .retain(|id, _| counts.iter().all(|(evicted, _)| evicted != id));
        self.retain_rules(|rule| counts.iter().all(|(evicted, _)| *evicted != rule.target));
        self.is_full = true;
    }

    fn retain_rules(&mut self, test: impl Fn(&Rule) -> bool) {
        (self.shapes.values_mut()).for_each(|shape| shape.rules.retain(&test));
    }

    /// Counts a run whose successors are going to be observed.
    pub fn record_run(&mut self, shape_id: ShapeId) {
        (self.shapes.entry(shape_id)).and_modify(|shape| shape.run_count += 1.0);
        self.run_count += 1;
        if self.run_count >= STATEMENTS_PER_AGING {
            self.run_count /= 2;
            for shape in self.shapes.values_mut() {
                shape.run_count /= 2.0;
                shape.rules.iter_mut().for_each(Rule::halve_counts);
            }
            self.retain_rules(|rule| rule.support >= MIN_SUPPORT);
        }
    }

    /// Adds a rule that has not matched yet, unless `source` has it.
    pub fn add_rule(&mut self, source: ShapeId, target: ShapeId, bindings: Bindings) {
        let is_same = |rule: &Rule| rule.target == target && rule.bindings == bindings;
        if (self.shapes.get(&source)).is_none_or(|shape| shape.rules.iter().any(is_same)) {
            return;
        }
        let rules = self.shapes.values().flat_map(|shape| &shape.rules);
        if rules.clone().count() >= MAX_RULE_COUNT {
            let mut supports = Vec::from_iter(rules.map(|rule| rule.support));
            let limit = *supports
                .select_nth_unstable_by(MAX_RULE_COUNT / 4, f32::total_cmp)
                .1;
            self.retain_rules(|rule| rule.support > limit);
        }
        self.shapes.entry(source).and_modify(|shape| {
            // The order is that in which the statements first ran, and so that of their prediction.
            let supports = shape.rules.iter().map(|rule| rule.support).enumerate();
            let weakest = supports.min_by(|(_, left), (_, right)| left.total_cmp(right));
            if let Some((index, _)) = weakest.filter(|_| shape.rules.len() >= MAX_RULES_PER_SHAPE) {
                shape.rules.remove(index);
            }
            shape.rules.push(Rule {
                id: self.next_rule_id,
                target,
                bindings,
                match_count: 0.0,
                target_count: 0.0,
                support: 0.0,
                context_supports: Vec::new(),
            });
            self.next_rule_id = self.next_rule_id.wrapping_add(1);
        });
    }

    /// Iterates over the rules of a shape that are likely to apply to a run with `contexts`.
    pub fn iter_likely_rules(
        &self,
        shape_id: ShapeId,
        contexts: &[Context],
    ) -> impl Iterator<Item = &Rule> {
        let shape = self.shapes.get(&shape_id).into_iter();
        shape.flat_map(|shape| {
            (shape.rules.iter()).filter(|rule| rule.is_likely(shape.run_count, contexts))
        })
    }

    /// Returns the statements that are likely to follow one with `slots`, which may lack the columns.
    pub fn predict_successors(
        &self,
        shape_id: ShapeId,
        slots: &Slots,
        contexts: &[Context],
    ) -> Vec<Prediction> {
        let mut predictions = Vec::new();
        for rule in self.iter_likely_rules(shape_id, contexts) {
            let Some(target) = self
                .shapes
                .get(&rule.target)
                .filter(|target| target.is_determined_by(rule))
            else {
                continue;
            };
            let scalar_slots = (target.template.parameters.iter().zip(&rule.bindings))
                .filter_map(|(parameter, slot)| slots.get(slot.filter(|_| !parameter.is_list)?));
            let row_count = scalar_slots.map(Vec::len).max().unwrap_or(1);
            let rows = (0..row_count.min(MAX_FAN_OUT))
                .filter_map(|row| target.bind_arguments(rule, slots, row));
            predictions.extend(rows.map(|arguments| Prediction {
                shape_id: rule.target,
                arguments,
                contexts: vec![Context {
                    rule_id: rule.id,
                    count: rule.target_count,
                }],
            }));
        }
        predictions
    }
}

impl Shape {
    /// Returns whether a parameter can link this shape to another. Before any has varied, all can.
    pub fn is_linkable(&self, parameter_index: usize) -> bool {
        let is_key = |index: usize| {
            (self.template.parameters.get(index)).is_some_and(|parameter| !parameter.is_count)
        };
        let mut varying_keys =
            (0..self.is_varying.len()).filter(|index| self.is_varying[*index] && is_key(*index));
        is_key(parameter_index)
            && (self.is_varying.get(parameter_index) == Some(&true)
                || varying_keys.next().is_none())
    }

    /// Returns false if `rule` binds only constants, and so predicts a statement that has run already.
    fn is_determined_by(&self, rule: &Rule) -> bool {
        let mut bindings = rule.bindings.iter().enumerate();
        bindings.any(|(index, slot)| slot.is_some() && self.is_linkable(index))
    }

    /// Returns `None` if `slots` lack a value that `rule` needs.
    fn bind_arguments(&self, rule: &Rule, slots: &Slots, row_index: usize) -> Option<Arguments> {
        let parameters = self.template.parameters.iter().zip(&self.last_keys);
        let bind_argument = |(index, (parameter, last_key)): (usize, (&Parameter, &Key))| {
            let Some(slot) = rule
                .bindings
                .get(index)?
                .filter(|_| self.is_linkable(index))
            else {
                return Some(vec![last_key.clone()]);
            };
            let keys = match &slots.get(slot)?[..] {
                keys if parameter.is_list || keys.len() == 1 => keys,
                keys => keys.get(row_index..=row_index)?,
            };
            let find_key = |hash| keys.iter().find(|key| key.hash == Some(hash)).cloned();
            let keys = Vec::from_iter(list_hashes(keys).into_iter().filter_map(find_key));
            (!keys.is_empty()).then_some(keys)
        };
        parameters.enumerate().map(bind_argument).collect()
    }
}
