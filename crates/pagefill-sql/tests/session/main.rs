mod alter_column;
mod close;
mod counters;
mod dialect;
mod drop_table;
mod dump;
mod dump_virtual_tables;
mod failures;
mod foreign_keys;
mod intent;
mod knex;
mod native;
mod protocol;
mod response;
mod row_counts;
mod sandbox;
mod schema_cache;
mod schema_change;
mod speculation;
mod transaction;

use pagefill_hrana::*;
use pagefill_sql::*;
use rusqlite::Connection;
use tempfile::TempDir;

struct Database {
    directory: TempDir,
}

impl Database {
    /// Creates a database whose table `t` has the rows (1, 'a') and (2, 'b').
    fn new() -> Self {
        let database = Self {
            directory: TempDir::new().unwrap(),
        };
        let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT CHECK (name != 'invalid'));
                      INSERT INTO t VALUES (1, 'a'), (2, 'b')";
        database.connect().execute_batch(schema).unwrap();
        database
    }

    fn connect(&self) -> Connection {
        let connection = Connection::open(self.directory.path().join("test.db")).unwrap();
        connection
            .execute_batch("PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF")
            .unwrap();
        connection
    }

    fn open_session(&self) -> Session {
        self.open_limited_session(Limits::default())
    }

    fn open_limited_session(&self, limits: Limits) -> Session {
        Session::new(self.connect(), limits, Box::new(|| None)).unwrap()
    }

    fn open_native_session(&self) -> Session {
        let mut session = self.open_session();
        session.set_profile(ClientProfile::Native);
        session
    }

    fn count_rows(&self) -> i64 {
        self.connect()
            .query_one("SELECT count(*) FROM t", [], |row| row.get(0))
            .unwrap()
    }
}

fn create_request(sql: &str) -> StreamRequest {
    StreamRequest::Execute {
        stmt: Stmt::new(sql, Vec::new()),
    }
}

fn create_batch(statements: &[&str]) -> Batch {
    let create_step = |sql: &&str| BatchStep {
        condition: None,
        stmt: Stmt::new(sql, Vec::new()),
    };
    Batch {
        steps: statements.iter().map(create_step).collect(),
    }
}

fn send_request(
    session: &mut Session,
    request: StreamRequest,
    access: Access,
) -> Result<StreamResponse, Error> {
    match session.execute(&[request], access).remove(0) {
        StreamResult::Ok { response } => Ok(response),
        StreamResult::Error { error } => Err(error),
    }
}

fn run_sql(session: &mut Session, sql: &str) -> Result<StmtResult, Error> {
    match send_request(session, create_request(sql), Access::ReadWrite)? {
        StreamResponse::Execute { result } => Ok(result),
        response => panic!("unexpected response {response:?}"),
    }
}

/// Returns the first value of the result as text.
fn query_text(session: &mut Session, sql: &str) -> String {
    match run_sql(session, sql).unwrap().rows.remove(0).remove(0) {
        Value::Integer { value } => value.to_string(),
        Value::Text { value } => value,
        value => panic!("unexpected value {value:?}"),
    }
}

fn get_error_code(session: &mut Session, sql: &str) -> String {
    run_sql(session, sql).expect_err(sql).code
}

const ENDLESS_QUERY: &str =
    "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n) SELECT i FROM n";

fn run_script(session: &mut Session, script: &str) {
    let request = StreamRequest::Sequence(script.into());
    send_request(session, request, Access::ReadWrite).expect(script);
}

/// Returns "OK" or the error's code for each request, and for a batch each step, that has run.
fn list_request_codes(session: &mut Session, requests: &[StreamRequest]) -> Vec<String> {
    let get_code = |error: Option<Error>| error.map_or("OK".to_owned(), |error| error.code);
    let list_result_codes = |result| match result {
        StreamResult::Ok {
            response: StreamResponse::Batch { result },
        } => (result.step_results.into_iter().zip(result.step_errors))
            .filter(|(result, error)| result.is_some() || error.is_some())
            .map(|(_, error)| get_code(error))
            .collect(),
        StreamResult::Ok { .. } => vec![get_code(None)],
        StreamResult::Error { error } => vec![error.code],
    };
    let results = session.execute(requests, Access::ReadWrite);
    results.into_iter().flat_map(list_result_codes).collect()
}

fn list_codes(session: &mut Session, statements: &[&str]) -> Vec<String> {
    let requests: Vec<_> = statements.iter().map(|sql| create_request(sql)).collect();
    list_request_codes(session, &requests)
}
