//! Compiles SQLite with the prefix `local_` on its API, and lists the functions that this crate
//! exports without intercepting them.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::{env, fs};

const API_MARKER: &str = "PAGEFILL_API_MARKER";
/// The features of Debian's build, whose symbols its drivers need, and locking for every connection.
const OPTIONS: &str = "ENABLE_COLUMN_METADATA ENABLE_DBSTAT_VTAB ENABLE_FTS3 ENABLE_FTS3_PARENTHESIS \
    ENABLE_FTS4 ENABLE_FTS5 ENABLE_MATH_FUNCTIONS ENABLE_PREUPDATE_HOOK ENABLE_RTREE ENABLE_SESSION \
    ENABLE_STMTVTAB ENABLE_UNLOCK_NOTIFY SOUNDEX THREADSAFE USE_URI";

/// Returns the name of the function if `text` starts with its definition.
fn find_defined_name(text: &str) -> Option<&str> {
    let (signature, rest) = text.split_at(text.find([';', '{', '='])?);
    let (prefix, _) = signature.split_once('(')?;
    let name = prefix.trim_end().rsplit([' ', '*', '\n']).next()?;
    rest.starts_with('{').then_some(name)
}

fn main() {
    println!("cargo::rerun-if-changed=src/exports.rs");
    // Calls within the library must not reach another SQLite in the process.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-Bsymbolic");
    let source_directory = PathBuf::from(env::var_os("DEP_SQLITE3_INCLUDE").unwrap());
    let mut build = cc::Build::new();
    build.file(source_directory.join("sqlite3.c"));
    build.warnings(false).define("HAVE_FDATASYNC", "1");
    for option in OPTIONS.split(' ') {
        build.define(&format!("SQLITE_{option}"), "1");
    }
    build.define("SQLITE_MAX_VARIABLE_NUMBER", "250000");

    let source = build.clone().define("SQLITE_API", API_MARKER).expand();
    let source = String::from_utf8_lossy(&source);
    let declarations = source.split(API_MARKER).skip(1);
    let names: BTreeSet<_> = declarations.filter_map(find_defined_name).collect();
    for name in names.iter().chain(&["sqlite3_version"]) {
        build.define(name, format!("local_{name}").as_str());
    }
    build.compile("local_sqlite3");

    let exports = fs::read_to_string("src/exports.rs").unwrap();
    let forwarded_names = (names.into_iter())
        .filter(|name| !exports.contains(&format!("fn {name}(")))
        .collect::<Vec<_>>();
    let path = PathBuf::from(env::var_os("OUT_DIR").unwrap()).join("forwarded.rs");
    fs::write(path, format!("forward!({});", forwarded_names.join(" "))).unwrap();
}
