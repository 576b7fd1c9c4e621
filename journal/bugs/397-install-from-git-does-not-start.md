# Bug 397: a binary that is installed from a git URL refuses to start

- **Status:** fixed.
- **Found by:** a model-run check of the installation.
- **Symptom:** after `cargo install --locked --git file://$PWD pagefill`, every command failed with "this binary's SQLite lacks the compile option".
- **Cause:** SQLite's options were only in `.cargo/config.toml`, which such a build does not read.
- **Fix:** the build script of `pagefill-amalgamation` compiles SQLite, and that file and the check at the start are gone. Cargo now also tracks the headers. The Dockerfile lacked a member of the workspace, and now copies it.
- **Rejected:** a `[patch]` of `libsqlite3-sys` would need a copy of SQLite's source in this repository.
- **Test:** `linked_sqlite_has_the_added_options` in that crate. Every build now has the conditions of that installation. That installation of `a41d19e7` ran the demo.
- **Cost:** a clean build compiles SQLite once more, since `libsqlite3-sys` still builds its own. The server does not contain that one.
