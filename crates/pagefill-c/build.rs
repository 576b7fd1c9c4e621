//! Compiles SQLite with the prefix `local_` on its API, and lists the functions that this crate
//! exports without intercepting them.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::{env, fs};

const API_MARKER: &str = "PAGEFILL_API_MARKER";
/// The features of Debian's build, whose symbols its drivers need, its behavior on local files, and
/// locking for every connection.
const OPTIONS: &str = "ENABLE_COLUMN_METADATA ENABLE_DBSTAT_VTAB ENABLE_FTS3 ENABLE_FTS3_PARENTHESIS \
    ENABLE_FTS4 ENABLE_FTS5 ENABLE_MATH_FUNCTIONS ENABLE_PREUPDATE_HOOK ENABLE_RTREE ENABLE_SESSION \
    ENABLE_STMTVTAB ENABLE_UNLOCK_NOTIFY LIKE_DOESNT_MATCH_BLOBS SECURE_DELETE SOUNDEX THREADSAFE USE_URI";

/// Returns the name of the function if `text` starts with its definition.
fn find_defined_name(text: &str) -> Option<&str> {
    let (signature, rest) = text.split_at(text.find([';', '{', '='])?);
    let (prefix, _) = signature.split_once('(')?;
    let name = prefix.trim_end().rsplit([' ', '*', '\n']).next()?;
    rest.starts_with('{').then_some(name)
}

/// Makes the table of routines that extensions get point at the exported functions of `names`.
fn redirect_extension_routines(source: &str, names: &[&str]) -> String {
    let start = source.find("static const sqlite3_api_routines sqlite3Apis");
    let (prefix, rest) = source.split_at(start.unwrap());
    let (table, suffix) = rest.split_at(rest.find("};").unwrap());
    let (mut declarations, mut table) = (String::new(), table.to_owned());
    for name in names {
        declarations +=
            &format!("extern __typeof__({name}) exported_{name} __asm__(\"{name}\");\n");
        for end in [',', '\n'] {
            table = table.replace(&format!(" {name}{end}"), &format!(" exported_{name}{end}"));
        }
    }
    [prefix, &declarations, &table, suffix].concat()
}

fn main() {
    println!("cargo::rerun-if-changed=src/exports.rs");
    // Calls within the library must not reach another SQLite in the process.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-Bsymbolic");
    let source_directory = PathBuf::from(env::var_os("DEP_SQLITE3_INCLUDE").unwrap());
    let mut build = cc::Build::new();
    let source_path = source_directory.join("sqlite3.c");
    build.warnings(false).define("HAVE_FDATASYNC", "1");
    for option in OPTIONS.split(' ') {
        build.define(&format!("SQLITE_{option}"), "1");
    }
    build.define("SQLITE_MAX_VARIABLE_NUMBER", "250000");

    let source = (build.clone().file(&source_path))
        .define("SQLITE_API", API_MARKER)
        .expand();
    let source = String::from_utf8_lossy(&source);
    let declarations = source.split(API_MARKER).skip(1);
    let names: BTreeSet<_> = declarations.filter_map(find_defined_name).collect();
    for name in names.iter().chain(&["sqlite3_version"]) {
        build.define(name, format!("local_{name}").as_str());
    }
    let exports = fs::read_to_string("src/exports.rs").unwrap();
    let (intercepted_names, forwarded_names): (Vec<_>, Vec<_>) =
        (names.into_iter()).partition(|name| exports.contains(&format!("fn {name}(")));
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").unwrap());
    let source = fs::read_to_string(source_path).unwrap();
    let path = output_directory.join("sqlite3.c");
    fs::write(
        &path,
        redirect_extension_routines(&source, &intercepted_names),
    )
    .unwrap();
    build.file(path).compile("local_sqlite3");

    let path = output_directory.join("forwarded.rs");
    fs::write(path, format!("forward!({});", forwarded_names.join(" "))).unwrap();
}
