//! `pagefill shell`.

use std::fs::File;
use std::process::Command;

use crate::driver::{Service, TENANT};
use crate::fixture::{build_admin_command, expect_failure, expect_success};

fn build_shell(service: &Service, tenant: &str, arguments: &[&str]) -> Command {
    let mut command = build_admin_command(&service.cluster.servers[0], &["shell", tenant]);
    command.args(arguments);
    command
}

fn pipe_script(service: &Service, tenant: &str, script: &str) -> Command {
    let path = service.fixture.get_path("script.sql");
    std::fs::write(&path, script).unwrap();
    let mut command = build_shell(service, tenant, &[]);
    command.stdin(File::open(path).unwrap());
    command
}

#[tokio::test]
async fn script_whose_comment_ends_with_a_carriage_return_is_refused() {
    let service = Service::start(1, &[]).await;
    let script = "-- a comment\rSELECT 1;\r";
    expect_failure(pipe_script(&service, TENANT, script), "CR alone").await;
}

#[tokio::test]
async fn script_prints_rows_and_its_dump_loads_in_another_tenant() {
    let service = Service::start(1, &[]).await;
    let script = "\u{feff}CREATE TRIGGER copy AFTER INSERT ON t WHEN new.id = 1 BEGIN\r\n\
                  INSERT INTO t VALUES (2, x'ff');\r\nEND;\r\n-- a comment\r\n.tables\r\n\
                  INSERT INTO t VALUES (1, 'a;\r\n.b'), (3, NULL); SELECT 1.0 AS a, char(27) AS b;\r\n\
                  .mode csv\r\nSELECT * FROM t";
    assert_eq!(
        expect_success(pipe_script(&service, TENANT, script)).await,
        "t\na    b\n1.0  \\u{1b}\nid,value\n1,\"a;\n.b\"\n2,x'ff'\n3,\n"
    );

    let admin = service.cluster.servers[0].admin();
    admin.create_tenant("copy").await.unwrap();
    let dump = expect_success(build_shell(&service, TENANT, &[".dump"])).await;
    expect_success(pipe_script(&service, "copy", &dump)).await;
    let arguments = ["--json", ".schema t", "SELECT * FROM t"];
    let output = expect_success(build_shell(&service, "copy", &arguments)).await;
    assert!(output.contains("CREATE TRIGGER copy"), "{output}");
    assert!(output.contains(r#""rows":[[1,"a;\n.b"],"#), "{output}");
    assert_eq!(
        output,
        expect_success(build_shell(&service, TENANT, &arguments)).await
    );
}

#[tokio::test]
async fn script_with_the_header_of_a_dump_cannot_index_an_unknown_name() {
    let service = Service::start(1, &[]).await;
    let build_script = |preparation, table| {
        format!(
            "PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\n{preparation}\n\
             CREATE UNIQUE INDEX i ON {table}(id) WHERE \"deleted_at\" IS NULL;\nCOMMIT;\n"
        )
    };
    for preparation in [
        "CREATE TABLE u(id);",
        "CREATE TABLE u(id); DROP TABLE t; ALTER TABLE u RENAME TO t;",
        "ALTER TABLE t RENAME TO u; CREATE TABLE t(id);",
    ] {
        let script = build_script(preparation, "t");
        expect_failure(pipe_script(&service, TENANT, &script), "deleted_at").await;
    }
    let dump = build_script("CREATE TABLE IF NOT EXISTS \"U\"(id);", "u");
    expect_success(pipe_script(&service, TENANT, &dump)).await;
}

#[tokio::test]
async fn script_stops_at_a_failure_and_reports_a_transaction_left_open() {
    let service = Service::start(1, &[]).await;
    for (script, expected_message) in [
        (
            "BEGIN;\nINSERT INTO t VALUES (1, 1);\nbad;\nCOMMIT;",
            "line 3: SQLITE_ERROR",
        ),
        ("BEGIN; INSERT INTO t VALUES (1, 1);", "rolled back"),
        (".tabels\nINSERT INTO t VALUES (1, 1);", "invalid command"),
    ] {
        expect_failure(pipe_script(&service, TENANT, script), expected_message).await;
    }
    let command = build_shell(&service, TENANT, &["SELECT count(*) AS n FROM t"]);
    assert_eq!(expect_success(command).await, "n\n0\n");
}

#[tokio::test]
async fn unknown_quoted_name_is_an_error_and_csv_distinguishes_null() {
    let service = Service::start(1, &[]).await;
    for sql in [
        r#"DELETE FROM t WHERE "missing" != 1"#,
        r#"CREATE TABLE u AS SELECT "missing" FROM t"#,
    ] {
        let command = build_shell(&service, TENANT, &[sql]);
        expect_failure(command, "no such column: missing").await;
    }
    let sql = r#"SELECT max("id") FROM t UNION ALL VALUES (''), ('"')"#;
    let output = expect_success(build_shell(&service, TENANT, &["--mode", "csv", sql])).await;
    assert_eq!(output, "\"max(\"\"id\"\")\"\n\n\"\"\n\"\"\"\"\n");
}
