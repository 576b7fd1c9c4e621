//! Stock SQLite must pass the main benchmark's checks on every schema, and wrong answers must fail them.

use std::time::Duration;

use anyhow::{Result, bail};
use clap::ValueEnum;
use pagefill_bench::application::{Schema, TemplateSpec};
use pagefill_bench::catalog::TemplateSource;
use pagefill_bench::dataset::bind_arguments;
use pagefill_bench::operations::Durability;
use pagefill_bench::rack_loss::{
    Class, Execute, Fault, FirstAnswer, StoreCost, Tenant, TracedRequest, summarize_first_answers,
};
use pagefill_bench::traffic::{Outcome, Sample};
use pagefill_testkit::{Statement, StatementResult, Value};
use rusqlite::Connection;
use rusqlite::types::Value as SqliteValue;
use tokio::time::Instant;

/// Executes statements on stock SQLite, and then applies `fault` to each one's result.
struct Database {
    connection: Connection,
    fault: fn(&mut StatementResult) -> Result<()>,
    statements: Vec<Statement>,
    _directory: tempfile::TempDir,
}

impl Database {
    fn execute_statement(&self, statement: &Statement) -> StatementResult {
        let mut prepared = self.connection.prepare(&statement.sql).unwrap();
        let column_count = prepared.column_count();
        let convert = |value| match value {
            SqliteValue::Null => Value::Null,
            SqliteValue::Integer(value) => Value::Integer(value),
            SqliteValue::Text(value) => Value::Text(value),
            SqliteValue::Blob(value) => Value::Blob(value),
            other => panic!("unexpected value {other:?}"),
        };
        let rows = prepared.query_map(bind_arguments(&statement.args), |row| {
            (0..column_count)
                .map(|index| row.get(index).map(convert))
                .collect()
        });
        StatementResult {
            rows: rows.unwrap().map(Result::unwrap).collect(),
            affected_row_count: self.connection.changes(),
        }
    }
}

impl Execute for Database {
    async fn execute_statements(
        &mut self,
        statements: &[Statement],
    ) -> Result<Vec<StatementResult>> {
        self.statements.extend_from_slice(statements);
        let mut results: Vec<_> = statements
            .iter()
            .map(|statement| self.execute_statement(statement))
            .collect();
        results.iter_mut().try_for_each(self.fault)?;
        Ok(results)
    }
}

fn create_tenant(schema: Schema, size_bytes: u64) -> (Tenant, Database) {
    let (directory, spec) = (
        tempfile::tempdir().unwrap(),
        TemplateSpec { schema, size_bytes },
    );
    let mut template = spec.load_or_generate(directory.path()).unwrap();
    let database = Database {
        connection: Connection::open(spec.get_database_path(directory.path())).unwrap(),
        fault: |_| Ok(()),
        statements: Vec::new(),
        _directory: directory,
    };
    database
        .connection
        .execute_batch("PRAGMA synchronous = OFF")
        .unwrap();
    for statements in TemplateSpec::plan_aging(&mut template, 50) {
        for statement in &statements {
            assert_eq!(database.execute_statement(statement).affected_row_count, 1);
        }
    }
    (
        Tenant::new("test".to_owned(), template, Durability::Bucket),
        database,
    )
}

#[track_caller]
fn assert_wrong(outcome: Outcome, expected: &str) {
    assert!(
        matches!(&outcome, Outcome::Wrong(message) if message.contains(expected)),
        "{outcome:?}"
    );
}

#[tokio::test]
async fn stock_sqlite_passes_all_checks_through_indexes() {
    for &schema in Schema::value_variants() {
        let (tenant, mut database) = create_tenant(schema, 40_000_000);
        for seed in 0..40 {
            for &class in Class::value_variants() {
                let outcome = tenant.send_request(&mut database, class, seed).await;
                assert_eq!(outcome, Outcome::Correct, "{schema:?} {class:?}");
            }
        }
        for ordinal in tenant.list_written_ordinals() {
            assert_eq!(
                tenant.read_row(&mut database, ordinal).await,
                Outcome::Correct
            );
        }
        assert_eq!(
            tenant.check_audit_log(&mut database).await,
            Outcome::Correct
        );
        // `IN ()` has a plan with a scan, which SQLite skips.
        for statement in database
            .statements
            .iter()
            .filter(|statement| !statement.args.is_empty())
        {
            let plan = Statement::new(
                format!("EXPLAIN QUERY PLAN {}", statement.sql),
                statement.args.clone(),
            );
            let steps = database.execute_statement(&plan).rows;
            let steps: Vec<_> = steps.iter().map(|row| row[3].as_text().unwrap()).collect();
            for table in steps.iter().filter_map(|step| step.strip_prefix("SCAN ")) {
                let is_subquery = steps
                    .iter()
                    .any(|step| step.ends_with(table) && !step.starts_with("SCAN"));
                let sql = format!("SELECT count(*) FROM {}", table.split(' ').next().unwrap());
                let is_small = || {
                    database.execute_statement(&sql.as_str().into()).rows[0][0].as_integer()
                        < Some(100)
                };
                assert!(
                    is_subquery || table.contains("VIRTUAL") || is_small(),
                    "{}: {steps:?}",
                    statement.sql
                );
            }
        }
        database.statements.clear();
        tenant.send_request(&mut database, Class::OrmPage, 0).await;
        assert_eq!(database.statements.len(), 15, "{schema:?}");
        assert!(
            database
                .execute_statement(&"PRAGMA foreign_key_check".into())
                .rows
                .is_empty()
        );
    }
}

#[tokio::test]
async fn altered_or_missing_row_is_wrong() {
    let (tenant, mut database) = create_tenant(Schema::Tracker, 5_000_000);
    for &class in Class::value_variants()
        .iter()
        .filter(|&&class| class != Class::Write)
    {
        database.fault = |result| {
            *result.rows.last_mut().unwrap().last_mut().unwrap() = "altered".into();
            Ok(())
        };
        assert_wrong(
            tenant.send_request(&mut database, class, 1).await,
            "wrong contents",
        );
        database.fault = |result| {
            result.rows.pop();
            Ok(())
        };
        assert_wrong(
            tenant.send_request(&mut database, class, 1).await,
            "rows, expected",
        );
    }
}

#[tokio::test]
async fn lost_write_is_wrong_even_after_a_later_one() {
    for schema in [Schema::Tracker, Schema::Chat] {
        let (tenant, mut database) = create_tenant(schema, 1_000_000);
        database.connection.execute_batch("BEGIN").unwrap();
        assert_eq!(
            tenant.send_request(&mut database, Class::Write, 1).await,
            Outcome::Correct
        );
        database.connection.execute_batch("ROLLBACK").unwrap();
        assert_wrong(
            tenant.send_request(&mut database, Class::Read, 1).await,
            "has version",
        );
        assert_eq!(
            tenant.send_request(&mut database, Class::Write, 1).await,
            Outcome::Correct
        );
        assert_eq!(
            tenant.send_request(&mut database, Class::Read, 1).await,
            Outcome::Correct
        );
        assert_wrong(
            tenant.check_audit_log(&mut database).await,
            "applied 0 times",
        );
    }
}

#[tokio::test]
async fn repeated_or_unsent_write_is_wrong() {
    let (tenant, mut database) = create_tenant(Schema::Shop, 1_000_000);
    for statement in tenant.template.dataset.build_write(3, 5000) {
        database.execute_statement(&statement);
    }
    assert_wrong(tenant.read_row(&mut database, 3).await, "has version 5000");
    assert_wrong(tenant.check_audit_log(&mut database).await, "never sent");
    tenant.send_request(&mut database, Class::Write, 1).await;
    database.execute_statement(database.statements.last().unwrap());
    assert_wrong(
        tenant.check_audit_log(&mut database).await,
        "applied 2 times",
    );
}

#[tokio::test]
async fn unacknowledged_write_may_be_present_or_absent() {
    let (tenant, mut database) = create_tenant(Schema::Mail, 1_000_000);
    for ending in ["ROLLBACK", "COMMIT"] {
        database.connection.execute_batch("BEGIN").unwrap();
        database.fault = |_| bail!("the response was lost");
        let outcome = tenant.send_request(&mut database, Class::Write, 1).await;
        assert!(matches!(outcome, Outcome::Error(_)), "{outcome:?}");
        database.fault = |_| Ok(());
        database.connection.execute_batch(ending).unwrap();
        assert_eq!(
            tenant.send_request(&mut database, Class::Read, 1).await,
            Outcome::Correct
        );
        assert_eq!(
            tenant.check_audit_log(&mut database).await,
            Outcome::Correct
        );
    }
}

#[test]
fn parallel_store_requests_count_as_one_round_trip() {
    let origin = Instant::now();
    let get_time = |ms| origin + Duration::from_millis(ms);
    let describe_request = |(start, end, is_layer_read): (u64, Option<u64>, bool)| TracedRequest {
        start: get_time(start),
        end: end.map(get_time),
        length: 1000,
        is_layer_read,
        description: String::new(),
    };
    let requests = [
        (0, Some(40), true),
        (10, Some(50), false),
        (11, Some(90), true),
        (12, None, true),
        (91, Some(150), false),
        (151, Some(210), true),
    ]
    .map(describe_request);
    let compute_cost = |end| {
        let cost = StoreCost::compute_cost(&requests, get_time(5)..get_time(end));
        (
            cost.round_trip_count,
            cost.request_count,
            cost.byte_count,
            cost.is_hit,
        )
    };
    assert_eq!(compute_cost(160), (2, 5, 5000, false));
    assert_eq!(compute_cost(60), (1, 3, 3000, true));
}

#[test]
fn table_keeps_errors_and_separates_the_held_out_schema() {
    let create_answer = |(schema, class, is_entry_lost, outcome)| FirstAnswer {
        tenant: "test".to_owned(),
        template: TemplateSpec {
            schema,
            size_bytes: 1,
        },
        durability: Durability::Bucket,
        class,
        fault: Fault::Crash,
        loss_number: 1,
        is_entry_lost,
        lacks_standby: false,
        sample: Sample {
            latency_ms: 10.0,
            outcome,
        },
        cost: None,
        fault_unix_us: 0,
        timeline: Vec::new(),
        send_ms: 0.0,
        statuses: Vec::new(),
    };
    let answers = [
        (Schema::Shop, Class::Read, false, Outcome::Correct),
        (
            Schema::Shop,
            Class::Write,
            true,
            Outcome::Error("timeout".to_owned()),
        ),
        (Schema::Shop, Class::OrmPage, false, Outcome::Correct),
        (Schema::Ledger, Class::Read, false, Outcome::Correct),
    ];
    let rows = serde_json::json!(summarize_first_answers(&answers.map(create_answer)));
    let get_figures = |section: &str| {
        let mut rows = rows.as_array().unwrap().iter();
        let row = rows
            .find(|row| row["section"] == section && row["name"] == "mix")
            .unwrap();
        ["count", "p99_ms", "within_200_ms_percent"].map(|field| row[field].as_f64())
    };
    assert_eq!(
        get_figures("every lost tenant"),
        [Some(2.0), None, Some(50.0)]
    );
    assert_eq!(
        get_figures("entry server survived"),
        [Some(1.0), Some(10.0), Some(100.0)]
    );
    assert_eq!(
        get_figures("held-out schema"),
        [Some(1.0), Some(10.0), Some(100.0)]
    );
}
