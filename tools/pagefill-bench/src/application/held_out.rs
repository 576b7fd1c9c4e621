//! The application that is kept out of tuning.

use pagefill_testkit::Value;

use super::definition::Generator::{
    Body, Choice, Clustered, Custom, Integer, Json, Mutable, Scattered, Text, Token, UpdatedAt,
    Version,
};
use super::definition::KeyType::{Sequence, Snowflake, TimeOrderedText, Uuid};
use super::definition::Query::{Count, Find, Join, List, Load};
use super::definition::Step::{Children, Parent};
use super::definition::{Definition, Expression, Generator, Request};
use super::schemas::{declare_table, set_expressions, set_options};
use crate::dataset::build_text;

/// Returns a JSON object with a nested priority from 0 to 4, and a note.
fn generate_details(hash: u64) -> Value {
    let (priority, note) = (hash % 5, build_text(hash, 40 + (hash >> 16) % 500));
    format!(r#"{{"triage":{{"priority":{priority}}},"note":"{note}"}}"#).into()
}

fn parse_priority(value: &Value) -> i64 {
    let details: serde_json::Value =
        serde_json::from_str(value.as_text().expect("the column is text")).expect("it is JSON");
    details["triage"]["priority"].as_i64().expect("it is set")
}

const DETAILS: Generator = Custom(
    "TEXT NOT NULL CHECK (json_type(details) = 'object')",
    generate_details,
);
const ARCHIVED_FLAG: Generator = Custom("INTEGER CHECK (is_archived IN (0, 1))", |hash| {
    match hash % 8 {
        0 => 1.into(),
        1..4 => 0.into(),
        _ => Value::Null,
    }
});
const IS_NOT_ARCHIVED: Expression<bool> = Expression {
    column: "is_archived",
    sql: "NOT coalesce({}, 0)",
    evaluate: |value| *value != Value::Integer(1),
};
const PRIORITY: Expression<Value> = Expression {
    column: "details",
    sql: "CAST({} -> '$.triage.priority' AS INTEGER)",
    evaluate: |value| parse_priority(value).into(),
};

/// Appointments: nullable flags, nested JSON, `IN` and `LIKE` in filters, mixed key types, and a
/// join of three hops.
#[rustfmt::skip]
pub(super) static CLINIC: Definition = Definition {
    pragmas: "PRAGMA page_size = 4096; PRAGMA analysis_limit = 0;",
    tables: &[
        set_expressions(declare_table("visits", 1.0, Sequence, &[
            ("version", Version), ("code", Token("V", "")), ("patient_id", Scattered("patients")),
            ("doctor_id", Scattered("doctors")), ("details", DETAILS), ("updated_at", UpdatedAt),
            ("state", Mutable(&Choice(&["booked", "arrived", "done"]))),
            ("minutes", Mutable(&Custom("INTEGER NOT NULL CHECK (minutes BETWEEN 5 AND 124)", |hash| ((5 + hash % 120) as i64).into()))),
            ("notes", Mutable(&Body(100, 1800))), ("is_archived", ARCHIVED_FLAG),
        ]), &[
            IS_NOT_ARCHIVED,
            Expression { column: "details", sql: "json_extract({}, '$.triage.priority') BETWEEN 1 AND 4", evaluate: |value| parse_priority(value) >= 1 },
        ], &[PRIORITY]),
        set_expressions(declare_table("prescriptions", 1.5, TimeOrderedText, &[
            ("visit_id", Clustered("visits", 200)), ("drug_id", Scattered("drugs")),
            ("form", Choice(&["tablet", "syrup", "cream", "injection"])), ("instructions", Text(20, 300)),
        ]), &[
            Expression { column: "form", sql: "{} IN ('tablet', 'syrup', 'cream')", evaluate: |value| value.as_text() != Some("injection") },
        ], &[]),
        set_expressions(declare_table("invoices", 0.7, Snowflake, &[
            ("visit_id", Clustered("visits", 5000)), ("cents", Integer(50_000)),
            ("method", Choice(&["card", "cash", "insurer"])), ("items", Json(100, 700)),
        ]), &[
            Expression { column: "method", sql: "{} NOT LIKE 'cash%'", evaluate: |value| value.as_text() != Some("cash") },
        ], &[]),
        set_expressions(declare_table("patients", 0.04, Uuid, &[
            ("email", Token("", "@example.org")), ("insurer_id", Scattered("insurers")), ("name", Text(8, 40)),
            ("details", DETAILS), ("is_archived", ARCHIVED_FLAG),
        ]), &[IS_NOT_ARCHIVED], &[PRIORITY]),
        declare_table("doctors", 0.008, Sequence, &[("site_id", Scattered("sites")), ("name", Text(8, 30)), ("hours", Json(100, 500))]),
        set_options("WITHOUT ROWID", declare_table("drugs", 0.01, Uuid, &[("name", Text(8, 40)), ("warnings", Text(50, 300))])),
        declare_table("insurers", 0.002, Uuid, &[("name", Text(8, 40)), ("terms", Json(200, 900))]),
        declare_table("sites", 0.001, Sequence, &[("name", Text(8, 40))]),
    ],
    index_sql: "
        CREATE UNIQUE INDEX visits_code ON visits (code);
        CREATE INDEX visits_patient ON visits (patient_id);
        CREATE INDEX visits_doctor ON visits (doctor_id, created_at DESC);
        CREATE INDEX visits_open ON visits (updated_at) WHERE state <> 'done';
        CREATE INDEX prescriptions_visit ON prescriptions (visit_id);
        CREATE INDEX invoices_visit ON invoices (visit_id);
        CREATE UNIQUE INDEX patients_email ON patients (email COLLATE NOCASE);
        CREATE INDEX patients_insurer ON patients (insurer_id, created_at);
        CREATE INDEX doctors_site ON doctors (site_id);",
    small_table_count: 35,
    search_options: None,
    has_audit_trigger: false,
    read: Request { root: "visits", queries: &[Find("code")] },
    list: Request { root: "patients", queries: &[List(&[], "visits.patient_id")] },
    join: Request { root: "doctors", queries: &[
        Join("visits.doctor_id", &[Parent("visits.patient_id"), Parent("patients.insurer_id")]),
    ] },
    page: Request { root: "visits", queries: &[
        Find("code"),
        Load(&[Parent("visits.patient_id")]),
        Load(&[Parent("visits.patient_id"), Parent("patients.insurer_id")]),
        Load(&[Parent("visits.doctor_id")]),
        Load(&[Parent("visits.doctor_id"), Parent("doctors.site_id")]),
        List(&[], "prescriptions.visit_id"),
        Load(&[Children("prescriptions.visit_id"), Parent("prescriptions.drug_id")]),
        List(&[], "invoices.visit_id"),
        Count(&[Parent("visits.patient_id")], "visits.patient_id"),
        List(&[Parent("visits.patient_id")], "visits.patient_id"),
        Load(&[Parent("visits.patient_id"), Children("visits.patient_id"), Parent("visits.doctor_id")]),
        List(&[Parent("visits.patient_id"), Children("visits.patient_id")], "prescriptions.visit_id"),
        Count(&[Parent("visits.patient_id"), Children("visits.patient_id")], "invoices.visit_id"),
        List(&[Parent("visits.doctor_id")], "visits.doctor_id"),
        List(&[Parent("visits.doctor_id"), Parent("doctors.site_id")], "doctors.site_id"),
    ] },
};
