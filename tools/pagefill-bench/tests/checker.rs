//! Stock SQLite must pass the answer checks on every schema, and wrong answers must fail them.

use clap::ValueEnum;
use pagefill_bench::catalog::{TemplateSource, describe_tenant};
use pagefill_bench::dataset::{Schema, TemplateSpec, bind_arguments};
use pagefill_bench::report::Summary;
use pagefill_bench::scan::{ScanKind, build_scan};
use pagefill_bench::tenant::{Request, RequestKind, Tenant};
use pagefill_bench::traffic::{Outcome, Sample};
use pagefill_testkit::{Statement, StatementResult, Value};
use rusqlite::Connection;
use rusqlite::types::Value as SqliteValue;

const READ_KINDS: [RequestKind; 7] = [
    RequestKind::CustomerRead,
    RequestKind::RowidRead,
    RequestKind::IndexedRead,
    RequestKind::List,
    RequestKind::Join,
    RequestKind::MultiStatement,
    RequestKind::ReadBatch,
];

struct Fixture {
    tenant: Tenant,
    connection: Connection,
    ordinal: u64,
    directory: tempfile::TempDir,
}

impl Fixture {
    fn new(schema: Schema) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let spec = TemplateSpec {
            schema,
            size_bytes: 2_000_000,
        };
        let template = spec.load_or_generate(directory.path()).unwrap();
        Self {
            tenant: Tenant::new("test".to_owned(), 0, template),
            connection: Connection::open(spec.get_database_path(directory.path())).unwrap(),
            ordinal: template.dataset.select_live_ordinal(12_345),
            directory,
        }
    }

    fn execute_statement(&self, statement: &Statement) -> StatementResult {
        let mut prepared = self.connection.prepare(&statement.sql).unwrap();
        let column_count = prepared.column_count();
        let convert = |value| match value {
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

    fn execute_request(&self, kind: RequestKind) -> (Request, Vec<StatementResult>) {
        let request = self.tenant.build_request(kind, self.ordinal);
        let results = request
            .statements
            .iter()
            .map(|s| self.execute_statement(s))
            .collect();
        (request, results)
    }

    fn check_request(&self, kind: RequestKind) -> anyhow::Result<()> {
        let (request, results) = self.execute_request(kind);
        self.tenant.check_results(&request, &results)
    }
}

#[test]
fn stock_sqlite_passes_all_checks_on_every_schema() {
    for &schema in Schema::value_variants() {
        let fixture = Fixture::new(schema);
        let integrity = fixture.execute_statement(&"PRAGMA integrity_check".into());
        assert_eq!(integrity.rows, [[Value::from("ok")]], "{schema:?}");
        for &kind in ScanKind::value_variants() {
            let scan = build_scan(
                &fixture.tenant.template,
                kind,
                100,
                &mut fastrand::Rng::with_seed(1),
            );
            let rows = fixture.execute_statement(&scan.statement).rows;
            assert_eq!(rows, [scan.expected_row], "{schema:?} {kind:?}");
        }
        for kind in READ_KINDS
            .into_iter()
            .chain([
                RequestKind::Write,
                RequestKind::ReadThenWrite,
                RequestKind::MultiWrite,
            ])
            .chain(READ_KINDS)
        {
            let result = fixture.check_request(kind);
            assert!(result.is_ok(), "{schema:?} {kind:?}: {result:?}");
        }
    }
}

#[test]
fn requests_use_indexes_on_every_schema() {
    for &schema in Schema::value_variants() {
        let fixture = Fixture::new(schema);
        let requests = READ_KINDS.map(|kind| fixture.tenant.build_request(kind, fixture.ordinal));
        for statement in requests.iter().flat_map(|request| &request.statements) {
            let sql = format!("EXPLAIN QUERY PLAN {}", statement.sql);
            for row in fixture
                .execute_statement(&Statement::new(sql, statement.args.clone()))
                .rows
            {
                let step = row[3].as_text().unwrap();
                assert!(
                    !step.starts_with("SCAN") || step.contains("VIRTUAL"),
                    "{schema:?}: {step}"
                );
            }
        }
    }
}

#[test]
fn altered_or_missing_row_is_wrong() {
    let fixture = Fixture::new(Schema::Orders);
    for kind in READ_KINDS {
        let (request, results) = fixture.execute_request(kind);
        for index in 0..results.len() {
            let mut altered = results.clone();
            *altered[index].rows[0].last_mut().unwrap() = "altered".into();
            assert!(
                fixture.tenant.check_results(&request, &altered).is_err(),
                "{kind:?}"
            );
            let mut truncated = results.clone();
            truncated[index].rows.pop();
            assert!(
                fixture.tenant.check_results(&request, &truncated).is_err(),
                "{kind:?}"
            );
        }
    }
}

#[test]
fn lost_acknowledged_write_is_wrong() {
    let fixture = Fixture::new(Schema::Orders);
    fixture.connection.execute_batch("BEGIN").unwrap();
    fixture.check_request(RequestKind::Write).unwrap();
    fixture.connection.execute_batch("ROLLBACK").unwrap();
    // These two kinds read other rows.
    for kind in READ_KINDS
        .into_iter()
        .filter(|&kind| !matches!(kind, RequestKind::ReadBatch | RequestKind::CustomerRead))
    {
        let error = fixture.check_request(kind).unwrap_err().to_string();
        assert!(error.contains("was acknowledged"), "{error}");
    }
}

#[test]
fn unacknowledged_write_may_be_present_or_absent() {
    let fixture = Fixture::new(Schema::Orders);
    let write = fixture
        .tenant
        .build_request(RequestKind::Write, fixture.ordinal);
    fixture.check_request(RequestKind::RowidRead).unwrap();
    fixture.execute_statement(&write.statements[0]);
    fixture.check_request(RequestKind::RowidRead).unwrap();
}

#[test]
fn version_that_was_never_written_is_wrong() {
    let fixture = Fixture::new(Schema::Orders);
    fixture.execute_statement(
        &fixture
            .tenant
            .template
            .dataset
            .build_update(fixture.ordinal, 5_000),
    );
    let error = fixture
        .check_request(RequestKind::RowidRead)
        .unwrap_err()
        .to_string();
    assert!(error.contains("never written"), "{error}");
}

#[test]
fn pages_compress_about_twofold() {
    let fixture = Fixture::new(Schema::Orders);
    let path = fixture
        .tenant
        .template
        .spec
        .get_database_path(fixture.directory.path());
    let bytes = std::fs::read(path).unwrap();
    let compress = |page| zstd::bulk::compress(page, 1).unwrap().len();
    let ratio = bytes.len() as f64 / bytes.chunks(4096).map(compress).sum::<usize>() as f64;
    assert!((1.7..2.5).contains(&ratio), "ratio {ratio}");
}

#[test]
fn tenant_sizes_have_a_median_of_one_gigabyte() {
    let template = Fixture::new(Schema::Orders).tenant.template;
    let templates = ["200MB", "500MB", "1GB", "2GB", "30GB"].map(|size| {
        let spec = size.parse().unwrap();
        pagefill_bench::dataset::Template { spec, ..template }
    });
    let get_size = |rank| describe_tenant(rank, &templates).template.spec.size_bytes;
    let mut sizes: Vec<_> = (0..1001).map(get_size).collect();
    assert_eq!(sizes[..2], [200_000_000, 30_000_000_000]);
    sizes.sort();
    assert_eq!(sizes[500], 1_000_000_000);
}

#[test]
fn failed_requests_count_as_infinite_latency() {
    let create_sample = |index| Sample {
        latency_ms: f64::from(index),
        outcome: if index <= 2 {
            Outcome::Error("timeout".to_owned())
        } else {
            Outcome::Correct
        },
    };
    let summary = Summary::from_samples(&(1..=100).map(create_sample).collect::<Vec<_>>());
    assert_eq!(
        (summary.p50_ms, summary.p99_ms, summary.error_count),
        (52.0, f64::INFINITY, 2)
    );
}
