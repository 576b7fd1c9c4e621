//! Decides the filters of a pass that read a fabricated value, and what their rows count toward a `LIMIT`.
//!
//! Such a row may pass, so the next table of a join must see it. It may also fail, so the rows after
//! it must be read too. `pagefill_run_ahead.h` compiles the calls of this module into the
//! statements of run-ahead, and keeps their functions and constraints from failing.

use std::{
    collections::HashMap,
    ffi::{c_int, c_void},
    sync::Arc,
};

use pagefill_format::{
    PageNumber,
    sketch::{ColumnMask, LeafSketch},
};
use parking_lot::Mutex;
use rusqlite::{Connection, ffi};

use crate::run_ahead::SpeculativeFile;

/// How a filter uses a value. Any other usage is a comparison, for which a cut string suffices.
const USAGE_NULL_TEST: c_int = 0;
const USAGE_ARGUMENT: c_int = 2;

/// The filter's own result.
const FLAG_TRUE: c_int = 1;
const FLAG_FABRICATED: c_int = 2;
/// Its loop ends at the first row that passes, as for `EXISTS` or `min()`.
const FLAG_FIRST_MATCH: c_int = 4;
/// Its loop has no key range.
const FLAG_FULL_SCAN: c_int = 8;

/// Further filters keep their own results.
const MAX_FILTER_COUNT: usize = 64;
/// A filter lets this many rows pass against its own result. Each of them can cause useless reads.
const MAX_FORCED_ROW_COUNT: u32 = 128;
/// It does not if a row's weight is below this.
const MIN_FORCED_WEIGHT: f64 = 1.0 / 32.0;
/// A row's weight is this share of the filter's pass rate, so that a pass seldom reads too few rows.
const WEIGHT_FACTOR: f64 = 0.5;
/// The weight that precedes the first counted row. With it, each round of `LIMIT 1` reads six times as far.
const INITIAL_WEIGHT_MARGIN: f64 = 1.5;

#[derive(Clone, Copy)]
pub(crate) struct FabricatedColumns {
    omitted: ColumnMask,
    cut: ColumnMask,
    has_true_nulls: bool,
}

impl FabricatedColumns {
    pub const PLACEHOLDER: Self = Self {
        omitted: ColumnMask::ALL,
        cut: ColumnMask::ALL,
        has_true_nulls: false,
    };
}

impl From<&LeafSketch> for FabricatedColumns {
    fn from(sketch: &LeafSketch) -> Self {
        Self {
            omitted: sketch.omitted_columns,
            cut: sketch.cut_columns,
            has_true_nulls: true,
        }
    }
}

/// Identifies a filter or a `LIMIT` by its program's address and a register. Those are allocated in
/// the order of the code.
type SiteId = (usize, c_int);

/// One term of a `WHERE` or `ON` clause.
#[derive(Default)]
struct Filter {
    id: SiteId,
    /// The rows whose values were true, and those of them that passed.
    true_row_count: u32,
    passed_row_count: u32,
    forced_row_count: u32,
    /// What its latest row counts toward a `LIMIT`, if that passed with a fabricated value.
    row_weight: Option<f64>,
}

/// The state of one pass.
#[derive(Default)]
pub(crate) struct FilterTracker {
    pages: HashMap<PageNumber, FabricatedColumns>,
    filters: Vec<Filter>,
    /// For each `LIMIT`, the weight of the result rows that have not counted toward it.
    uncounted_weights: HashMap<SiteId, f64>,
}

impl FilterTracker {
    pub fn observe_page(&mut self, page_number: PageNumber, columns: FabricatedColumns) {
        self.pages.insert(page_number, columns);
    }

    fn is_fabricated(&self, page_number: PageNumber, column_index: usize, usage: c_int) -> bool {
        self.pages.get(&page_number).is_some_and(|columns| {
            let is_cut = usage == USAGE_ARGUMENT && columns.cut.contains(column_index);
            match usage {
                USAGE_NULL_TEST => !columns.has_true_nulls,
                _ => is_cut || columns.omitted.contains(column_index),
            }
        })
    }

    /// Returns whether the row passes. `has_limit` says whether the request has a `LIMIT`.
    fn decide_filter(&mut self, id: SiteId, flags: c_int, has_limit: bool) -> bool {
        let has_flag = |flag| flags & flag != 0;
        let index = self.filters.iter().position(|filter| filter.id == id);
        let index = index.unwrap_or(self.filters.len());
        if index == self.filters.len() && index < MAX_FILTER_COUNT {
            self.filters.push(Filter {
                id,
                ..Filter::default()
            });
        }
        let Some(filter) = self.filters.get_mut(index) else {
            return has_flag(FLAG_TRUE);
        };
        filter.row_weight = None;
        if !has_flag(FLAG_FABRICATED) {
            filter.true_row_count += 1;
            filter.passed_row_count += u32::from(has_flag(FLAG_TRUE));
            return has_flag(FLAG_TRUE);
        }
        if has_flag(FLAG_FIRST_MATCH) {
            return false;
        }
        let weight = WEIGHT_FACTOR * f64::from(filter.passed_row_count + 1)
            / f64::from(filter.true_row_count + 1);
        // The reads of forced rows would use up the budget before the pass recognizes a scan.
        let is_forced = !has_flag(FLAG_TRUE)
            && (has_limit || !has_flag(FLAG_FULL_SCAN))
            && filter.forced_row_count < MAX_FORCED_ROW_COUNT
            && weight >= MIN_FORCED_WEIGHT;
        filter.forced_row_count += u32::from(is_forced);
        filter.row_weight = (is_forced || has_flag(FLAG_TRUE)).then_some(weight);
        filter.row_weight.is_some()
    }

    /// Returns whether the next result row is not to count toward the `LIMIT` with `id`. That row has
    /// passed the filters from `first_id` on.
    fn should_extend_limit(&mut self, first_id: SiteId, id: SiteId) -> bool {
        let filters = (self.filters.iter()).filter(|filter| (first_id..id).contains(&filter.id));
        let Some(weight) = filters
            .filter_map(|filter| filter.row_weight)
            .reduce(f64::min)
        else {
            return false;
        };
        let total = (self.uncounted_weights.entry(id)).or_insert(-INITIAL_WEIGHT_MARGIN);
        *total += weight;
        let is_counted = *total >= 1.0;
        *total -= f64::from(is_counted);
        !is_counted
    }
}

type SharedFile = Mutex<SpeculativeFile>;

/// The header's `PagefillHooks`. SQLite calls them between two calls of the file.
#[repr(C)]
struct Hooks {
    /// From `Arc::into_raw`.
    file: *const SharedFile,
    is_fabricated: extern "C" fn(&SharedFile, PageNumber, c_int, c_int) -> c_int,
    decide_filter: extern "C" fn(&SharedFile, *const c_void, c_int, c_int) -> c_int,
    should_extend_limit: extern "C" fn(&SharedFile, *const c_void, c_int, c_int) -> c_int,
}

extern "C" fn call_is_fabricated(
    file: &SharedFile,
    page_number: PageNumber,
    column_index: c_int,
    usage: c_int,
) -> c_int {
    let filters = &file.lock().trace.filters;
    (filters.is_fabricated(page_number, column_index as usize, usage)).into()
}

extern "C" fn call_decide_filter(
    file: &SharedFile,
    program: *const c_void,
    id: c_int,
    flags: c_int,
) -> c_int {
    let trace = &mut file.lock().trace;
    let (id, has_limit) = ((program.addr(), id), trace.has_limit);
    trace.filters.decide_filter(id, flags, has_limit).into()
}

extern "C" fn call_should_extend_limit(
    file: &SharedFile,
    program: *const c_void,
    first_id: c_int,
    id: c_int,
) -> c_int {
    let [first_id, id] = [first_id, id].map(|id| (program.addr(), id));
    let filters = &mut file.lock().trace.filters;
    filters.should_extend_limit(first_id, id).into()
}

unsafe extern "C" fn drop_hooks(hooks: *mut c_void) {
    // SAFETY: SQLite passes the pointer of `install_hooks` once, and uses it no more.
    drop(unsafe { Arc::from_raw(Box::from_raw(hooks.cast::<Hooks>()).file) });
}

/// Makes every statement of `connection` inexact. Its only file is `file`, which refuses each commit.
/// This must precede the parsing of the schema.
pub(crate) fn install_hooks(
    connection: &Connection,
    file: Arc<SharedFile>,
) -> rusqlite::Result<()> {
    let hooks = Box::into_raw(Box::new(Hooks {
        file: Arc::into_raw(file),
        is_fabricated: call_is_fabricated,
        decide_filter: call_decide_filter,
        should_extend_limit: call_should_extend_limit,
    }));
    let name = c"pagefill_run_ahead".as_ptr();
    // SAFETY: the handle is valid. SQLite calls `drop_hooks` if this fails, or else at the close.
    let code = unsafe {
        ffi::sqlite3_set_clientdata(connection.handle(), name, hooks.cast(), Some(drop_hooks))
    };
    match code {
        ffi::SQLITE_OK => Ok(()),
        _ => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
    }
}
