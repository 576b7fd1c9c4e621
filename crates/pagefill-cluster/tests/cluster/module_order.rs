//! Keeps the crate's top-level modules free of import cycles.

use std::{fs, path::Path};

/// A module imports only those before it, by their own paths. The crate's README has the same order.
const MODULES: &str =
    "transport version error placement options message extensions process membership
    peers keys routing replication registration request_log execution maintenance balancing failover
    standby admin node";

/// Returns the first segment of each path in `text`, which follows `crate::`.
fn list_first_segments(text: &str) -> Vec<&str> {
    let mut starts = Vec::new();
    match text.strip_prefix('{') {
        None => starts.push(text),
        Some(group) => {
            starts.push(group);
            let mut depth = 0;
            for (index, character) in group.char_indices() {
                match character {
                    '{' => depth += 1,
                    '}' if depth == 0 => break,
                    '}' => depth -= 1,
                    ',' if depth == 0 => starts.push(&group[index + 1..]),
                    _ => {}
                }
            }
        }
    }
    let is_separator = |character: char| !character.is_alphanumeric() && character != '_';
    let segments = starts
        .into_iter()
        .filter_map(|start| start.trim_start().split(is_separator).next());
    segments.filter(|segment| !segment.is_empty()).collect()
}

fn check_imports(path: &Path, allowed: &[&str]) {
    if path.is_dir() {
        for entry in fs::read_dir(path).unwrap() {
            check_imports(&entry.unwrap().path(), allowed);
        }
        return;
    }
    let source = fs::read_to_string(path).unwrap();
    for module in source
        .split("crate::")
        .skip(1)
        .flat_map(list_first_segments)
    {
        assert!(
            allowed.contains(&module),
            "{} imports crate::{module}",
            path.display()
        );
    }
}

#[test]
fn modules_import_only_lower_layers() {
    let modules = Vec::from_iter(MODULES.split_whitespace());
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src")).unwrap() {
        let path = entry.unwrap().path();
        let name = path.file_stem().unwrap();
        if name != "lib" {
            let index = modules.iter().position(|module| name == *module);
            check_imports(&path, &modules[..=index.expect("MODULES has every module")]);
        }
    }
}
