//! Formats the rows of a statement.

use anyhow::Result;
use clap::ValueEnum;
use pagefill_client::{QueryResult, Value};
use serde_json::json;

use crate::output::create_table;

#[derive(Clone, Copy, ValueEnum)]
pub enum Mode {
    Table,
    Csv,
    /// One object with `columns` and `rows` on each line
    Json,
}

fn format_value(value: &Value, null_text: &str) -> String {
    match value {
        Value::Null => null_text.to_owned(),
        Value::Integer { value } => value.to_string(),
        Value::Float { value } => format!("{value:?}"),
        Value::Text { value } => value.clone(),
        Value::RawText { value } => String::from_utf8_lossy(value).into_owned(),
        Value::Blob { value } => {
            let digits = String::from_iter(value.iter().map(|byte| format!("{byte:02x}")));
            format!("x'{digits}'")
        }
    }
}

/// Stored text must not control the terminal.
fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character.is_control() && character != '\n' {
            true => escaped.extend(character.escape_default()),
            false => escaped.push(character),
        }
    }
    escaped
}

/// Values that JSON lacks keep the encoding of the HTTP API.
fn convert_to_json(value: &Value) -> serde_json::Value {
    match value {
        Value::Null => json!(null),
        Value::Integer { value } => json!(value),
        Value::Float { value } if value.is_finite() => json!(value),
        Value::Text { value } => json!(value),
        _ => json!(value),
    }
}

pub fn format_result(result: &QueryResult, mode: Mode) -> Result<String> {
    let names = result.columns.iter().map(|column| column.name.as_str());
    let rows = result.rows.iter().map(|row| row.values().iter());
    Ok(match mode {
        Mode::Table => {
            let mut table = create_table(names.map(escape_controls));
            for row in rows {
                table.add_row(row.map(|value| escape_controls(&format_value(value, "NULL"))));
            }
            table.trim_fmt()
        }
        Mode::Csv => {
            let mut writer = csv::Writer::from_writer(Vec::new());
            writer.write_record(names)?;
            for row in rows {
                writer.write_record(row.map(|value| format_value(value, "")))?;
            }
            let mut text = String::from_utf8(writer.into_inner()?)?;
            text.pop();
            text
        }
        Mode::Json => {
            let rows = rows.map(|row| Vec::from_iter(row.map(convert_to_json)));
            json!({"columns": Vec::from_iter(names), "rows": Vec::from_iter(rows)}).to_string()
        }
    })
}
