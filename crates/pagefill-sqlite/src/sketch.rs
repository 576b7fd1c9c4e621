//! Supplies the sketches of missing leaves to run-ahead, with their cut strings completed.
//!
//! A sketch has only a prefix of a long key. That equals the same key in other sketches, but not in
//! an argument or a true page. So each such string that the request has seen replaces its cut copies.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
    sync::Arc,
};

use pagefill_format::{
    PageNumber,
    btree::{BtreePage, TABLE_LEAF, iter_columns, read_u32},
    sketch::SketchDirectory,
};
use pagefill_hrana::Value;
use pagefill_volume::{FoundSketch, Volume};

use crate::run_ahead::Workload;

/// Bounds the memory and the time of a pass.
const MAX_SOURCE_BYTES: usize = 2 << 20;
const MAX_CACHED_SKETCH_BYTES: usize = 2 << 20;
const MAX_ARGUMENT_BYTES: usize = 1024;
const TEXT_ENCODING_OFFSET: usize = 56;

/// The state of the passes of one speculation.
#[derive(Default)]
pub(crate) struct SketchReader {
    /// `None` if the volume has no sketches.
    directory: Option<Arc<SketchDirectory>>,
    sketches: HashMap<PageNumber, Option<FoundSketch>>,
    /// The arguments and literals, until page 1 shows how the database encodes them.
    texts: Vec<String>,
    /// The arguments and true pages, one after another.
    sources: Vec<u8>,
    observed_pages: HashSet<PageNumber>,
    /// The pages in `sources` whose strings are not in `strings` yet. Most passes never need them.
    unparsed_pages: Vec<(PageNumber, Range<usize>)>,
    /// By `hash_prefix`, the offset in `sources` of a whole string.
    strings: HashMap<u64, usize>,
    /// The cut strings that this pass has read without a completion.
    incomplete_strings: HashSet<u64>,
    has_late_completion: bool,
}

impl SketchReader {
    pub fn new(volume: &Volume, workload: &Workload) -> Self {
        let mut reader = Self {
            directory: volume.find_sketch_directory(),
            ..Self::default()
        };
        if reader.directory.is_none() {
            return reader;
        }
        (workload.stored_sql).visit_statements(&workload.requests, |sql, stmt| {
            let named_values = stmt.named_args.iter().map(|argument| &argument.value);
            for value in stmt.args.iter().chain(named_values) {
                match value {
                    Value::Text { value } => reader.add_text(value),
                    Value::RawText { value } | Value::Blob { value } => reader.add_argument(value),
                    _ => {}
                }
            }
            let mut parts = sql.split('\'');
            while let (Some(prefix), Some(literal)) = (parts.next(), parts.next()) {
                let is_blob = prefix.ends_with(['x', 'X']);
                match parse_hex(literal).filter(|_| is_blob) {
                    Some(bytes) => reader.add_argument(&bytes),
                    None => reader.add_text(literal),
                }
            }
        });
        reader
    }

    pub fn is_enabled(&self) -> bool {
        self.directory.is_some()
    }

    fn add_text(&mut self, text: &str) {
        if text.len() <= MAX_ARGUMENT_BYTES
            && self.texts.len() < MAX_SOURCE_BYTES / MAX_ARGUMENT_BYTES
        {
            self.texts.push(text.to_owned());
        }
    }

    fn add_argument(&mut self, bytes: &[u8]) {
        if bytes.len() <= MAX_ARGUMENT_BYTES
            && let Some(range) = self.add_source(bytes)
        {
            self.add_string(range);
        }
    }

    fn add_source(&mut self, bytes: &[u8]) -> Option<Range<usize>> {
        let range = self.sources.len()..self.sources.len() + bytes.len();
        (range.end <= MAX_SOURCE_BYTES).then(|| {
            self.sources.extend(bytes);
            range
        })
    }

    /// Returns a hash of the length and the prefix of `string`, and the prefix's length, unless a
    /// sketch keeps all of it. The hash ignores ASCII case, as an index may.
    fn hash_prefix(&self, string: &[u8]) -> Option<(u64, usize)> {
        let prefix_length =
            (self.directory.as_ref()?.prefix_lengths).get_prefix_length(string.len());
        let add_byte = |hash: u64, byte: &u8| {
            (hash ^ u64::from(byte.to_ascii_lowercase())).wrapping_mul(0x100_0000_01b3)
        };
        (prefix_length < string.len()).then(|| {
            (
                string[..prefix_length]
                    .iter()
                    .fold((string.len() as u64) << 8, add_byte),
                prefix_length,
            )
        })
    }

    fn add_string(&mut self, range: Range<usize>) {
        if let Some((hash, _)) = self.hash_prefix(&self.sources[range.clone()]) {
            self.has_late_completion |= self.incomplete_strings.contains(&hash);
            self.strings.entry(hash).or_insert(range.start);
        }
    }

    /// `page` is the usable part of a true page.
    pub fn observe_page(&mut self, page_number: PageNumber, page: &[u8]) {
        if page_number == 1 {
            for text in std::mem::take(&mut self.texts) {
                self.add_argument(&match read_u32(page, TEXT_ENCODING_OFFSET) {
                    Some(2) => text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
                    Some(3) => text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
                    _ => text.into_bytes(),
                });
            }
        } else if self.directory.is_some()
            && BtreePage::parse(page_number, page, page.len())
                .is_some_and(|page| !(page.is_table() && page.is_interior()))
            && self.observed_pages.insert(page_number)
            && let Some(range) = self.add_source(page)
        {
            self.unparsed_pages.push((page_number, range));
        }
    }

    fn parse_pages(&mut self) {
        for (page_number, range) in std::mem::take(&mut self.unparsed_pages) {
            let page = BtreePage::parse(page_number, &self.sources[range.clone()], range.len());
            let cells = page.into_iter().flat_map(BtreePage::iter_cells);
            let strings = cells
                .flat_map(|cell| iter_columns(cell.local_payload))
                .filter(|column| column.bytes.len() > size_of::<i64>());
            let ranges = Vec::from_iter(strings.map(|column| {
                let start = column.bytes.as_ptr().addr() - self.sources.as_ptr().addr();
                start..start + column.bytes.len()
            }));
            ranges.into_iter().for_each(|range| self.add_string(range));
        }
    }

    /// Writes the sketch of a missing leaf into `page`, the usable part of a page, if it has one of that kind of tree.
    pub fn write_sketch(
        &mut self,
        volume: &Volume,
        leaf: PageNumber,
        is_table: bool,
        page: &mut [u8],
    ) -> Option<&FoundSketch> {
        self.directory.as_ref()?;
        if self.sketches.len() * page.len() > MAX_CACHED_SKETCH_BYTES {
            self.sketches.clear();
        }
        let found =
            (self.sketches.entry(leaf)).or_insert_with(|| volume.read_sketch(leaf, page.len()));
        let FoundSketch { sketch, .. } = found
            .as_ref()
            .filter(|found| (found.sketch.page[0] == TABLE_LEAF) == is_table)?;
        page.copy_from_slice(&sketch.page);
        let cut_strings = sketch.cut_strings.clone();
        if !cut_strings.is_empty() {
            self.parse_pages();
        }
        for range in cut_strings {
            let string = &mut page[range];
            let Some((hash, prefix_length)) = self.hash_prefix(string) else {
                continue;
            };
            let find_whole = |start: &usize| self.sources.get(*start..start + string.len());
            let Some(whole) = self.strings.get(&hash).and_then(find_whole) else {
                self.incomplete_strings.insert(hash);
                continue;
            };
            let (prefix, suffix) = string.split_at_mut(prefix_length);
            suffix.copy_from_slice(&whole[prefix_length..]);
            // The index is on `lower()` of the argument, or ignores case.
            if !whole.starts_with(prefix) {
                suffix.make_ascii_lowercase();
            }
        }
        self.sketches.get(&leaf)?.as_ref()
    }

    /// Ends a pass. Returns whether it saw a whole string only after a cut copy, and so may have
    /// missed a match that another pass will find.
    pub fn finish_pass(&mut self) -> bool {
        if !self.incomplete_strings.is_empty() {
            self.parse_pages();
            self.incomplete_strings.clear();
        }
        std::mem::take(&mut self.has_late_completion)
    }
}

fn parse_hex(text: &str) -> Option<Vec<u8>> {
    let starts = (0..text.len().min(2 * MAX_ARGUMENT_BYTES)).step_by(2);
    starts
        .map(|start| u8::from_str_radix(text.get(start..start + 2)?, 16).ok())
        .collect()
}
