//! The code that the program has given to a connection, which the tenant's server cannot call.

use std::collections::HashSet;
use std::ffi::c_int;

use pagefill_hrana::lexer::{is_any_keyword, split_tokens, unquote_name};

use crate::error::{Error, Result};

/// The keywords that call the function of their name.
const CALLING_KEYWORDS: [&str; 7] = [
    "GLOB",
    "LIKE",
    "MATCH",
    "REGEXP",
    "CURRENT_DATE",
    "CURRENT_TIME",
    "CURRENT_TIMESTAMP",
];

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum DefinitionKind {
    Function { argument_count: c_int },
    Collation,
    Module,
}

#[derive(Default)]
pub struct Definitions(HashSet<(String, DefinitionKind)>);

impl Definitions {
    pub fn set_defined(&mut self, name: &str, kind: DefinitionKind, is_defined: bool) {
        let key = (name.to_ascii_lowercase(), kind);
        match is_defined {
            true => self.0.insert(key),
            false => self.0.remove(&key),
        };
    }

    /// Fails if `sql` names a definition. The server may have another of that name.
    pub fn check_sql(&self, sql: &str) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let mut previous = ["", ""];
        for token in split_tokens(sql) {
            let is_table = is_any_keyword(previous[0], &["INTO", "TABLE", "EXISTS", "REFERENCES"]);
            let function_name = match (previous, token) {
                (_, "(") if !is_table => previous[1],
                ([_, "-"], ">") => "->",
                (["-", ">"], ">") => "->>",
                _ if is_any_keyword(token, &CALLING_KEYWORDS) => token,
                _ => "",
            };
            for (name, kind) in &self.0 {
                let (noun, used_name) = match kind {
                    DefinitionKind::Function { .. } => ("function", function_name),
                    DefinitionKind::Module => ("module", token),
                    DefinitionKind::Collation if is_any_keyword(previous[1], &["COLLATE"]) => {
                        ("collation", token)
                    }
                    DefinitionKind::Collation => continue,
                };
                if unquote_name(used_name).eq_ignore_ascii_case(name) && !name.is_empty() {
                    return Err(Error::unsupported(&format!(
                        "the client-defined {noun} {name}"
                    )));
                }
            }
            previous = [previous[1], token];
        }
        Ok(())
    }
}
