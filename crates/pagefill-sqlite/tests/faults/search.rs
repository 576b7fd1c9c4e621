//! Fails the Nth event of each statement of the corpus, for every N, and compares what follows with
//! connections that have met no failure.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use pagefill_sqlite::Connection;

use crate::corpus::{OTHER_STATEMENTS, PLAIN_STATEMENTS, PROBES};
use crate::injection::{Event, FailingPacer, Failure, inject_failure};
use crate::{Answer, Tenant, get_answer, run_on_tenant};

/// What the connection has done before the statement.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum History {
    /// It is opened for the statement.
    Unopened,
    /// It has used no table.
    Unused,
    /// It has connected every virtual table, has undone a write to them, and has cached only `users`.
    Used,
    /// Another connection has changed the schema since it was used.
    StaleSchema,
    /// Its stream has a temporary table, and a transaction with this write.
    Transaction(&'static str),
}

const POOLED_HISTORIES: [History; 4] = [
    History::Unopened,
    History::Unused,
    History::Used,
    History::StaleSchema,
];
const STREAM_HISTORIES: [History; 2] = [
    History::Transaction("UPDATE users SET balance = 7"),
    History::Transaction("INSERT INTO documents VALUES ('pending', 'term')"),
];

/// What a run has applied, according to its results.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Effect {
    is_applied: bool,
    keeps_transaction: bool,
    keeps_stream: bool,
    /// Whether another connection then changes the schema, and so takes the next schema version.
    is_schema_changed: bool,
}

/// The answers of later requests, and the pages after them.
type Sequel = (Vec<Answer>, Vec<u64>);

fn may_change_schema(sql: &str) -> bool {
    (["CREATE", "ALTER", "DROP", "VACUUM", "merge="].iter()).any(|keyword| sql.contains(keyword))
}

struct Search<'a> {
    tenant: &'a Tenant,
    history: History,
    sql: &'static str,
    expected_sequels: HashMap<Effect, Sequel>,
}

impl Search<'_> {
    /// Restores the initial state, and returns the statement's connection unless that is unopened.
    fn prepare_connection(&self) -> Option<Connection> {
        let tenant = self.tenant;
        tenant.restore_state();
        let mut connection = (self.history != History::Unopened).then(|| tenant.connect())?;
        let mut run = |statements: &[&str]| {
            let answers = tenant.list_answers(&mut connection, statements);
            assert!(answers.iter().all(Result::is_ok), "{answers:?}");
        };
        match self.history {
            History::Unopened | History::Unused => {}
            History::Used | History::StaleSchema => {
                run(&PROBES[2..5]);
                run(&["BEGIN; DELETE FROM documents WHERE rowid = 5; ROLLBACK"]);
                tenant.run_stream(&[match self.history {
                    History::Used => "DELETE FROM tags",
                    _ => "CREATE TABLE earlier (id)",
                }]);
                tenant.database.drop_idle_connections();
                if self.history == History::Used {
                    run(&PROBES[..1]);
                }
            }
            History::Transaction(write) => {
                run(&["CREATE TEMP TABLE notes AS SELECT 1", "BEGIN", write])
            }
        }
        Some(connection)
    }

    fn run_sequel(&self, mut connection: Option<Connection>, effect: Effect) -> Sequel {
        let (tenant, mut answers) = (self.tenant, Vec::new());
        if let Some(connection) = connection.as_mut().filter(|_| effect.keeps_stream) {
            let statements: &[&[&str]] = match effect.keeps_transaction {
                true => &[PROBES, &["COMMIT"]],
                false => &[&["ROLLBACK"], PROBES],
            };
            let statements = [&statements.concat()[..], &["SELECT * FROM notes"]].concat();
            answers = tenant.list_answers(connection, &statements);
        }
        if let Some(connection) = connection {
            tenant.database.release_connection(connection);
        }
        if effect.is_schema_changed {
            (tenant.create_pool()).run_stream(&["CREATE UNIQUE INDEX later ON tags (count, name)"]);
        }
        answers.extend(tenant.run_stream(PROBES));
        // A statement that is undone inside a transaction can still change the layout of pages.
        if matches!(self.history, History::Transaction(_)) {
            answers.extend(tenant.run_stream(&["PRAGMA integrity_check"]));
            return (answers, Vec::new());
        }
        (answers, tenant.hash_pages())
    }

    fn get_expected_sequel(&mut self, effect: Effect) -> &Sequel {
        if !self.expected_sequels.contains_key(&effect) {
            let mut connection = self.prepare_connection();
            if effect.is_applied {
                let connection = connection.get_or_insert_with(|| self.tenant.connect());
                self.tenant.execute(connection, &[self.sql]);
            }
            let sequel = self.run_sequel(connection.filter(|_| effect.keeps_stream), effect);
            self.expected_sequels.insert(effect, sequel);
        }
        &self.expected_sequels[&effect]
    }

    /// Returns how many events the statement has.
    fn fail_each_event(&mut self, failure: Failure) -> i64 {
        let (tenant, sql, history) = (self.tenant, self.sql, self.history);
        let mut connection = (self.prepare_connection()).unwrap_or_else(|| tenant.connect());
        let expected_answer = tenant.list_answers(&mut connection, &[sql]).remove(0);
        drop(connection);
        let is_stream = matches!(history, History::Transaction(_));
        assert!(
            expected_answer.is_ok() || is_stream,
            "{sql}: {expected_answer:?}"
        );
        let schema_changes: &[bool] = match is_stream || !may_change_schema(sql) {
            true => &[false],
            false => &[false, true],
        };
        for index in 0.. {
            for &is_schema_changed in schema_changes {
                let context = format!("{failure:?} {index}, {history:?}: {sql}");
                let mut connection = self.prepare_connection();
                let (execution, has_failed) = inject_failure(failure, index, || {
                    if connection.is_none() {
                        connection = tenant.database.acquire_connection().ok();
                    }
                    let connection = connection.as_mut()?;
                    connection.session.set_progress_interval(1).unwrap();
                    connection.set_pacer(Arc::new(FailingPacer));
                    if matches!(failure, Failure::InlineAbort(_)) {
                        connection.allow_inline_run(Duration::from_secs(3600));
                    }
                    Some(tenant.execute(connection, &[sql]))
                });
                if !has_failed {
                    return index;
                }
                let execution = execution.filter(|execution| !execution.is_discarded);
                let answer = execution.map(|execution| get_answer(&execution.results[0]));
                let is_applied = matches!(answer, Some(Ok(_)));
                if is_applied {
                    assert_eq!(answer.as_ref(), Some(&expected_answer), "{context}");
                }
                let stream = connection.as_mut().filter(|_| is_stream);
                let stream = stream.filter(|connection| !connection.session.is_damaged());
                let effect = Effect {
                    is_applied,
                    keeps_stream: stream.is_some(),
                    keeps_transaction: stream.is_some_and(|connection| {
                        tenant.list_answers(connection, &["SELECT 1"])[0].is_ok()
                    }),
                    is_schema_changed,
                };
                let is_file_failure = matches!(failure, Failure::Once(Event::Read | Event::Write));
                assert!(
                    effect.keeps_stream || !is_stream || is_file_failure,
                    "{context}"
                );
                if let Some(connection) = connection.take_if(|_| !is_stream) {
                    tenant.database.release_connection(connection);
                    // Under a full heap, even the rollback can fail.
                    let is_plain = PLAIN_STATEMENTS.contains(&sql)
                        && matches!(history, History::Unused | History::Used)
                        && failure != Failure::Persistent(Event::Allocation);
                    assert!(tenant.has_idle_connection() || !is_plain, "{context}");
                }
                let sequel = self.run_sequel(connection, effect);
                let expected_sequel = self.get_expected_sequel(effect);
                let context = format!("{context}: {answer:?}, {effect:?}");
                for (answer, expected) in sequel.0.iter().zip(&expected_sequel.0) {
                    assert_eq!(answer, expected, "{context}");
                }
                assert!(sequel == *expected_sequel, "pages differ after {context}");
            }
        }
        unreachable!()
    }
}

pub fn fail_each_event(
    tenant: &Tenant,
    failure: Failure,
    history: History,
    sql: &'static str,
) -> i64 {
    let mut search = Search {
        tenant,
        history,
        sql,
        expected_sequels: HashMap::new(),
    };
    search.fail_each_event(failure)
}

async fn search_corpus(failure: Failure, histories: &'static [History]) {
    let is_stream = matches!(histories[0], History::Transaction(_));
    let statements = [PLAIN_STATEMENTS, OTHER_STATEMENTS].concat().into_iter();
    let searches = statements
        .filter(|sql| !is_stream || !sql.contains("; "))
        .map(|sql| {
            run_on_tenant(move |tenant| {
                (histories.iter())
                    .map(|history| fail_each_event(&tenant, failure, *history, sql))
                    .sum::<i64>()
            })
        });
    let searches = futures::StreamExt::buffer_unordered(futures::stream::iter(searches), 4);
    let counts: Vec<i64> = futures::StreamExt::collect(searches).await;
    let count: i64 = counts.iter().sum();
    println!("{failure:?}: {count} failures");
    assert!(count > counts.len() as i64, "{counts:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn failed_read_leaves_nothing_in_the_pool() {
    search_corpus(Failure::Once(Event::Read), &POOLED_HISTORIES).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn failed_write_leaves_nothing_in_the_pool() {
    search_corpus(Failure::Once(Event::Write), &[History::Used]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn interrupt_leaves_nothing_in_the_pool() {
    search_corpus(Failure::Persistent(Event::Progress), &POOLED_HISTORIES[1..]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn failed_allocation_leaves_nothing_in_the_pool() {
    search_corpus(Failure::Once(Event::Allocation), &POOLED_HISTORIES[1..3]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn full_heap_leaves_nothing_in_the_pool() {
    search_corpus(
        Failure::Persistent(Event::Allocation),
        &POOLED_HISTORIES[1..2],
    )
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn inline_abort_leaves_nothing_in_the_pool() {
    for event in [Event::Read, Event::Allocation, Event::Progress] {
        search_corpus(Failure::InlineAbort(event), &POOLED_HISTORIES[1..]).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn stream_is_intact_or_ended_after_a_failed_read() {
    search_corpus(Failure::Once(Event::Read), &STREAM_HISTORIES).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn stream_is_intact_after_an_interrupt() {
    search_corpus(Failure::Persistent(Event::Progress), &STREAM_HISTORIES).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn stream_is_intact_after_a_failed_allocation() {
    search_corpus(Failure::Once(Event::Allocation), &STREAM_HISTORIES).await;
}
