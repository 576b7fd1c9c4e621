//! One tenant's requests, and the check of each answer against the writes sent so far.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use pagefill_testkit::{Statement, StatementResult};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand_distr::{Distribution, Zipf};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::application::{Permutation, PlannedQuery, Query, Request, Template};
use crate::operations::Durability;
use crate::report::format_value;
use crate::tenant::get_unix_microseconds;
use crate::traffic::Outcome;

pub const ZIPF_EXPONENT: f64 = 0.99;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Class {
    /// One row through a secondary index
    Read,
    /// The newest 20 children of a row
    List,
    /// Such a list, joined with two more tables
    Join,
    /// An update of one row and its indexes, and an insert into the audit log
    Write,
    /// The newest 20 matches of a word; a list in a schema without a full-text index
    Search,
    /// Two reads and a list of unrelated rows, as one atomic request
    ReadTransaction,
    /// 15 sequential statements about one row and its relations
    OrmPage,
}

impl Class {
    const MIX: [Self; 5] = [Self::Read, Self::Read, Self::List, Self::Join, Self::Write];
    const OTHERS: [Self; 3] = [Self::Search, Self::ReadTransaction, Self::OrmPage];

    pub fn is_in_mix(self) -> bool {
        Self::MIX.contains(&self)
    }

    /// Draws from the mix, or with the probability `other_share` from the other classes.
    pub fn draw_class(random: &mut fastrand::Rng, other_share: f64) -> Self {
        let classes: &[_] = if random.f64() < other_share {
            &Self::OTHERS
        } else {
            &Self::MIX
        };
        classes[random.usize(..classes.len())]
    }
}

/// A connection to one tenant.
pub trait Execute {
    /// Executes `statements` atomically, in one request.
    fn execute_statements(
        &mut self,
        statements: &[Statement],
    ) -> impl Future<Output = Result<Vec<StatementResult>>> + Send;
}

struct Write {
    version: u64,
    acknowledged_at: Option<Instant>,
    /// Whether its acknowledgement promises a row in the audit log.
    is_logged: bool,
}

pub struct Tenant {
    pub name: String,
    pub template: Template,
    pub durability: Durability,
    /// By the row's ordinal, in ascending order of version.
    writes: Mutex<BTreeMap<u64, Vec<Write>>>,
}

impl Tenant {
    pub fn new(name: String, template: Template, durability: Durability) -> Self {
        Self {
            name,
            template,
            durability,
            writes: Mutex::default(),
        }
    }

    /// Returns the class that is sent for `class` in this tenant's schema.
    pub fn resolve_class(&self, class: Class) -> Class {
        match self.template.dataset.get_definition().search_options {
            None if class == Class::Search => Class::List,
            _ => class,
        }
    }

    /// Draws a root from all of `request`'s by Zipf's law. Popular roots are scattered over the table.
    fn draw_root(&self, request: &Request, random: &mut SmallRng) -> u64 {
        let length = self.template.dataset.count_roots(request);
        let zipf = Zipf::new(length as f64, ZIPF_EXPONENT).expect("every table has a row");
        let seed = xxh3_64(self.name.as_bytes());
        Permutation { length, seed }.map_index(zipf.sample(random) as u64 - 1)
    }

    /// Sends the request of `class` whose keys `seed` determines, and checks the answer.
    pub async fn send_request(
        &self,
        connection: &mut impl Execute,
        class: Class,
        seed: u64,
    ) -> Outcome {
        let dataset = &self.template.dataset;
        let (definition, mut random) = (dataset.get_definition(), SmallRng::seed_from_u64(seed));
        let mut plan =
            |request: &Request| dataset.plan_queries(request, self.draw_root(request, &mut random));
        let class = self.resolve_class(class);
        let batches = match class {
            Class::Read => vec![plan(&definition.read)],
            Class::List => vec![plan(&definition.list)],
            Class::Join => vec![plan(&definition.join)],
            Class::Search => vec![plan(&Request {
                queries: &[Query::Search],
                ..definition.read
            })],
            Class::ReadTransaction => {
                let requests = [&definition.read, &definition.list, &definition.read];
                vec![requests.into_iter().flat_map(plan).collect()]
            }
            Class::OrmPage => plan(&definition.page)
                .into_iter()
                .map(|query| vec![query])
                .collect(),
            Class::Write => {
                let ordinal = self.draw_root(&definition.read, &mut random);
                return self.classify_result("write", self.send_write(connection, ordinal).await);
            }
        };
        for queries in batches {
            match self.send_queries(connection, queries).await {
                Ok(Ok(())) => {}
                failure => return self.classify_result(&format_value(&class), failure),
            }
        }
        Outcome::Correct
    }

    /// Reads the main row `ordinal`, modulo their number, by primary key.
    pub async fn read_row(&self, connection: &mut impl Execute, ordinal: u64) -> Outcome {
        let dataset = &self.template.dataset;
        let request = Request {
            queries: &[Query::Load(&[])],
            ..dataset.get_definition().read
        };
        let queries = dataset.plan_queries(&request, ordinal % dataset.main_row_count);
        self.classify_result("read by key", self.send_queries(connection, queries).await)
    }

    /// The outer error is that of the request, and the inner one that of its check.
    fn classify_result(&self, description: &str, result: Result<Result<()>>) -> Outcome {
        match result {
            Ok(Ok(())) => Outcome::Correct,
            Ok(Err(error)) => Outcome::Wrong(format!("{} {description}: {error:#}", self.name)),
            Err(error) => Outcome::Error(format!("{}: {error:#}", self.name)),
        }
    }

    async fn send_queries(
        &self,
        connection: &mut impl Execute,
        queries: Vec<PlannedQuery>,
    ) -> Result<Result<()>> {
        let (statements, expected): (Vec<_>, Vec<_>) = queries
            .into_iter()
            .map(|query| (query.statement, query.expected))
            .unzip();
        let sent_at = Instant::now();
        let results = connection.execute_statements(&statements).await?;
        Ok(expected
            .iter()
            .enumerate()
            .try_for_each(|(index, expected)| {
                let rows = &results
                    .get(index)
                    .context("a statement has no result")?
                    .rows;
                let check_version =
                    |ordinal, version| self.check_version(ordinal, version, sent_at);
                self.template
                    .dataset
                    .check_rows(expected, rows, check_version)
            }))
    }

    /// A version must have been written, and be at least the newest one acknowledged before `sent_at`.
    fn check_version(&self, ordinal: u64, version: u64, sent_at: Instant) -> Result<()> {
        let writes = self.writes.lock();
        let mut writes = writes.get(&ordinal).into_iter().flatten().rev();
        let is_acknowledged =
            |write: &Write| write.acknowledged_at.is_some_and(|time| time <= sent_at);
        let expected = match writes.find(|write| write.version == version || is_acknowledged(write))
        {
            Some(write) => write.version,
            None => self.template.dataset.get_initial_version(ordinal),
        };
        ensure!(
            version == expected,
            "row {ordinal} has version {version}, expected {expected} or that of a later write"
        );
        Ok(())
    }

    async fn send_write(&self, connection: &mut impl Execute, ordinal: u64) -> Result<Result<()>> {
        let (index, version) = {
            let mut writes = self.writes.lock();
            let writes = writes.entry(ordinal).or_default();
            let version =
                get_unix_microseconds().max(writes.last().map_or(0, |write| write.version + 1));
            writes.push(Write {
                version,
                acknowledged_at: None,
                is_logged: false,
            });
            (writes.len() - 1, version)
        };
        let statements = self.template.dataset.build_write(ordinal, version);
        let results = connection.execute_statements(&statements).await?;
        let row_count = results.first().map(|result| result.affected_row_count);
        let mut writes = self.writes.lock();
        let writes = writes.entry(ordinal).or_default();
        let is_superseded = index + 1 < writes.len();
        if !(row_count == Some(1) || row_count == Some(0) && is_superseded) {
            return Ok(Err(anyhow::anyhow!(
                "update of row {ordinal} affected {row_count:?} rows"
            )));
        }
        writes[index].acknowledged_at = Some(Instant::now());
        writes[index].is_logged = row_count == Some(1) || statements.len() > 1;
        Ok(Ok(()))
    }

    pub fn list_written_ordinals(&self) -> Vec<u64> {
        self.writes.lock().keys().copied().collect()
    }

    pub fn count_acknowledged_writes(&self) -> usize {
        let writes = self.writes.lock();
        writes
            .values()
            .flatten()
            .filter(|write| write.acknowledged_at.is_some())
            .count()
    }

    /// Checks that each acknowledged write was applied once, and any other at most once. No write
    /// may be in flight.
    pub async fn check_audit_log(&self, connection: &mut impl Execute) -> Outcome {
        let dataset = &self.template.dataset;
        let results = connection
            .execute_statements(&[dataset.build_audit_query()])
            .await;
        let check = |results: Vec<StatementResult>| {
            let mut counts = HashMap::<_, usize>::new();
            for row in results.iter().flat_map(|result| &result.rows) {
                *counts.entry(format!("{row:?}")).or_default() += 1;
            }
            for (&ordinal, writes) in self.writes.lock().iter() {
                for write in writes {
                    let row = [dataset.get_main_key(ordinal), (write.version as i64).into()];
                    let count = counts.remove(&format!("{row:?}")).unwrap_or(0);
                    ensure!(
                        (usize::from(write.is_logged)..=1).contains(&count),
                        "the write of {row:?} was applied {count} times"
                    );
                }
            }
            ensure!(
                counts.is_empty(),
                "writes {:?} were never sent",
                counts.keys()
            );
            Ok(())
        };
        self.classify_result("audit log", results.map(check))
    }
}
