//! Binds a statement's positional and named arguments.

use std::collections::HashMap;

use pagefill_hrana::{Error, Stmt};
use rusqlite::Statement;

pub(crate) fn bind_arguments(statement: &mut Statement<'_>, stmt: &Stmt) -> Result<(), Error> {
    let create_error = |message: String| Err(Error::new("ARGS_INVALID", message));
    let (parameter_count, argument_count) = (statement.parameter_count(), stmt.args.len());
    if argument_count > parameter_count
        || (argument_count < parameter_count && stmt.named_args.is_empty())
    {
        return create_error(format!(
            "expected {parameter_count} arguments, got {argument_count}"
        ));
    }
    for (index, value) in stmt.args.iter().enumerate() {
        statement.raw_bind_parameter(index + 1, value.as_sqlite_value())?;
    }
    if stmt.named_args.is_empty() {
        return Ok(());
    }
    let mut is_bound: Vec<bool> = (0..=parameter_count)
        .map(|index| index <= argument_count)
        .collect();
    // SQLite finds a name by comparing it with every other, and a statement can have 32,766.
    let indexes: HashMap<_, _> = (1..=parameter_count)
        .filter_map(|index| Some((statement.parameter_name(index)?.to_owned(), index)))
        .collect();
    for argument in &stmt.named_args {
        let mut is_used = false;
        for prefix in ["", ":", "@", "$", "?"] {
            if let Some(&index) = indexes.get(&format!("{prefix}{}", argument.name)) {
                statement.raw_bind_parameter(index, argument.value.as_sqlite_value())?;
                (is_bound[index], is_used) = (true, true);
            }
        }
        if !is_used {
            return create_error(format!(
                "the statement has no parameter named {:?}",
                argument.name
            ));
        }
    }
    match is_bound.iter().position(|is_bound| !is_bound) {
        Some(index) => {
            let name = statement.parameter_name(index).unwrap_or("?");
            create_error(format!("parameter {index} ({name}) has no argument"))
        }
        None => Ok(()),
    }
}
