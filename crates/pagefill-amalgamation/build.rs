//! Compiles the source that `libsqlite3-sys` bundles. That crate takes options only from the
//! environment, which a package cannot set.

use std::{env, path::PathBuf};

/// Those of `libsqlite3-sys`, so that its bindings and `rusqlite` find what they expect.
const BUNDLED_OPTIONS: &str = "CORE DEFAULT_FOREIGN_KEYS ENABLE_API_ARMOR ENABLE_COLUMN_METADATA \
    ENABLE_DBSTAT_VTAB ENABLE_FTS3 ENABLE_FTS3_PARENTHESIS ENABLE_FTS5 ENABLE_LOAD_EXTENSION \
    ENABLE_RTREE ENABLE_STAT4 SOUNDEX THREADSAFE USE_URI";
const ADDED_OPTIONS: &str = "ALLOW_ROWID_IN_VIEW ENABLE_MATH_FUNCTIONS";

fn main() {
    println!("cargo::rerun-if-changed=include");
    let source_directory = PathBuf::from(env::var_os("DEP_SQLITE3_INCLUDE").unwrap());
    let mut build = cc::Build::new();
    for option in BUNDLED_OPTIONS.split(' ').chain(ADDED_OPTIONS.split(' ')) {
        build.define(&format!("SQLITE_{option}"), None);
    }
    for option in ["HAVE_ISNAN", "HAVE_LOCALTIME_R", "HAVE_USLEEP"] {
        build.define(option, None);
    }
    build
        .define("SQLITE_CUSTOM_INCLUDE", "pagefill.h")
        .include("include")
        .file(source_directory.join("sqlite3.c"))
        .warnings(false)
        // The linker meets this crate before its dependency, and then needs nothing from the bundled
        // library. If it took that too, the link would fail with duplicate symbols.
        .link_lib_modifier("+whole-archive")
        .compile("pagefill_amalgamation");
}
