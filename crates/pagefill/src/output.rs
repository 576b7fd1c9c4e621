//! Results on standard output, and progress bars on standard error.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use comfy_table::{Cell, Table, presets};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const REDRAW_INTERVAL: Duration = Duration::from_millis(100);

/// Unlike `println!`, does not panic in `pagefill ... | head`.
pub fn print_line(line: impl Display) -> Result<()> {
    ignore_broken_pipe(writeln!(io::stdout(), "{line}"))
}

pub fn print_bytes(bytes: &[u8]) -> Result<()> {
    ignore_broken_pipe(io::stdout().write_all(bytes))
}

fn ignore_broken_pipe(result: io::Result<()>) -> Result<()> {
    match result {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

pub fn print_result(is_json: bool, json: serde_json::Value, text: impl Display) -> Result<()> {
    if is_json {
        print_line(json)
    } else {
        print_line(text)
    }
}

/// Returns a table without borders, which `grep` and `awk` can read.
pub fn create_table(header: impl IntoIterator<Item = impl Into<Cell>>) -> Table {
    let mut table = Table::new();
    table
        .load_style(presets::NOTHING)
        .set_header(Vec::from_iter(header));
    table
        .column_iter_mut()
        .for_each(|column| _ = column.set_padding((0, 2)));
    table
}

pub fn format_bytes(byte_count: u64) -> String {
    ByteSize(byte_count).display().si().to_string()
}

/// Returns a bar that counts bytes. It is drawn only on a terminal, and cleared when dropped.
pub fn create_progress_bar(label: &str) -> ProgressBar {
    let template = "{msg} [{wide_bar:.green}] {decimal_bytes}/{decimal_total_bytes}, {decimal_bytes_per_sec}, {eta} left";
    create_bar(label, template)
}

/// Like [`create_progress_bar`], for `count` items.
pub fn create_count_bar(label: &str, count: usize) -> ProgressBar {
    let bar = create_bar(label, "{msg} [{wide_bar:.green}] {pos}/{len}, {eta} left");
    bar.set_length(count as u64);
    bar
}

fn create_bar(label: &str, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let bar = ProgressBar::no_length()
        .with_style(style.progress_chars("=> "))
        .with_message(label.to_owned())
        .with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(REDRAW_INTERVAL);
    bar
}
