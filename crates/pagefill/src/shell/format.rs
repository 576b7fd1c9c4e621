//! Formats the rows of a statement.

use clap::ValueEnum;
use pagefill_client::{QueryResult, Value};
use pagefill_hrana::lexer::restore_column_name;
use serde_json::json;

use crate::output::create_table;

#[derive(Clone, Copy, ValueEnum)]
pub enum Mode {
    Table,
    Csv,
    /// One object with `columns` and `rows` on each line
    Json,
}

fn format_value(value: &Value) -> String {
    match value {
        Value::Null => "NULL".to_owned(),
        Value::Integer { value } => value.to_string(),
        Value::Float { value } => format!("{value:?}"),
        Value::Text { value } => value.clone(),
        Value::RawText { value } => (value.utf8_chunks())
            .map(|chunk| format!("{}{}", chunk.valid(), chunk.invalid().escape_ascii()))
            .collect(),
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

/// As in the `sqlite3` shell, only NULL is an empty field, and text keeps its bytes.
fn append_csv_line<'a>(output: &mut Vec<u8>, values: impl IntoIterator<Item = &'a Value>) {
    for (index, value) in values.into_iter().enumerate() {
        output.extend((index > 0).then_some(b','));
        let field = match value {
            Value::Null => continue,
            Value::RawText { value } => value.to_vec(),
            _ => format_value(value).into_bytes(),
        };
        let needs_quotes = field.is_empty() || field.iter().any(|byte| b",\"\r\n".contains(byte));
        let quote = needs_quotes.then_some(b'"');
        output.extend(quote);
        for byte in field {
            output.extend(std::iter::repeat_n(byte, 1 + usize::from(byte == b'"')));
        }
        output.extend(quote);
    }
    output.push(b'\n');
}

/// Returns whole lines.
pub fn format_result(result: &QueryResult, mode: Mode) -> Vec<u8> {
    let names = (result.columns.iter()).map(|column| restore_column_name(&column.name));
    let rows = result.rows.iter().map(|row| row.values().iter());
    match mode {
        Mode::Table => {
            let mut table = create_table(names.map(|name| escape_controls(&name)));
            for row in rows {
                table.add_row(row.map(|value| escape_controls(&format_value(value))));
            }
            (table.trim_fmt() + "\n").into_bytes()
        }
        Mode::Csv => {
            let mut output = Vec::new();
            let header = names.map(|name| Value::Text { value: name.into() });
            append_csv_line(&mut output, &Vec::from_iter(header));
            rows.for_each(|row| append_csv_line(&mut output, row));
            output
        }
        Mode::Json => {
            let rows = rows.map(|row| Vec::from_iter(row.map(convert_to_json)));
            let json = json!({"columns": Vec::from_iter(names), "rows": Vec::from_iter(rows)});
            format!("{json}\n").into_bytes()
        }
    }
}
