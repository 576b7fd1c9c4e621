# Bug 397: a binary that is installed from a git URL refuses to start

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the installation.
- **Case:** none yet. Run `cargo install --locked --git file://$PWD pagefill`, and then `pagefill demo`.
- **Cause:** SQLite's options are only in `.cargo/config.toml`, which such a build does not read.
