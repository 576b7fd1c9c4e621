//! `text REGEXP pattern`.
//!
//! A search can take the product of the two sizes, so this steps a lazy DFA itself, and checks for an
//! interrupt as it goes. The memory of a compiled pattern is charged to SQLite's heap.

use std::error::Error as _;
use std::ffi::c_void;
use std::ptr::NonNull;

use parking_lot::Mutex;
use regex_automata::Input;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::{NFA, WhichCaptures, pikevm::PikeVM};
use rusqlite::types::Value;
use rusqlite::{Result, ffi};

use crate::case_folding::{CODE_POINT_COUNT, count_folded_code_points};
use crate::{Call, Definition, MIN_CHECKED_BYTES, create_failure};

/// Compiling cannot be interrupted, so three limits bound its time.
const MAX_PATTERN_BYTES: usize = 4096;
const MAX_FOLDED_CODE_POINTS: usize = 16 * CODE_POINT_COUNT;
const MAX_NFA_BYTES: usize = 4 << 20;
const CACHE_BYTES: usize = 512 << 10;
/// Work is the number of bytes times the number of NFA states, which bounds a search's steps.
const WORK_PER_INTERRUPT_CHECK: usize = 1 << 20;
const MAX_UNINTERRUPTIBLE_WORK: usize = 1 << 29;

pub(crate) const FUNCTIONS: &[Definition] = &[("regexp", 2, match_pattern)];

/// An allocation that is never touched. It makes SQLite's heap limits cover memory of Rust's heap.
struct HeapCharge(NonNull<c_void>);

// SAFETY: the pointer is only freed, which any thread may do.
unsafe impl Send for HeapCharge {}
// SAFETY: a shared reference gives no access to the pointer.
unsafe impl Sync for HeapCharge {}

impl HeapCharge {
    fn new(byte_count: usize) -> Result<Self> {
        // SAFETY: the function takes no pointer.
        let pointer = NonNull::new(unsafe { ffi::sqlite3_malloc64(byte_count as u64) });
        (pointer.map(Self)).ok_or_else(|| create_failure(ffi::SQLITE_NOMEM))
    }
}

impl Drop for HeapCharge {
    fn drop(&mut self) {
        // SAFETY: the pointer is from `sqlite3_malloc64`, and is freed once.
        unsafe { ffi::sqlite3_free(self.0.as_ptr()) }
    }
}

struct Matcher {
    dfa: DFA,
    cache: Mutex<Cache>,
    _heap_charge: HeapCharge,
}

impl Matcher {
    fn compile(call: &Call<'_>, pattern: &str) -> Result<Self> {
        if pattern.len() > MAX_PATTERN_BYTES {
            return Err(call.create_error(format_args!(
                "the pattern has {} bytes, and the limit is {MAX_PATTERN_BYTES}",
                pattern.len()
            )));
        }
        // This also ends an inline run.
        call.admit_work(MAX_NFA_BYTES)?;
        let folded_count = count_folded_code_points(pattern);
        if folded_count > MAX_FOLDED_CODE_POINTS {
            return Err(call.create_error(format_args!(
                "the case-insensitive classes of the pattern have {folded_count} characters in all, \
                 and the limit is {MAX_FOLDED_CODE_POINTS}; use (?s:.) for any character"
            )));
        }
        let nfa_config = NFA::config()
            .nfa_size_limit(Some(MAX_NFA_BYTES))
            .which_captures(WhichCaptures::None)
            .utf8(false);
        let nfa = NFA::compiler().configure(nfa_config).build(pattern);
        let nfa = nfa.map_err(|error| call.create_error(error.source().unwrap_or(&error)))?;
        // The cache has sets whose size is proportional to the NFA's.
        let heap_charge = HeapCharge::new(CACHE_BYTES + 3 * nfa.memory_usage())?;
        let dfa_config = DFA::config()
            .cache_capacity(CACHE_BYTES)
            .skip_cache_capacity_check(true)
            .unicode_word_boundary(true);
        let dfa = DFA::builder().configure(dfa_config).build_from_nfa(nfa);
        let dfa = dfa.map_err(|error| call.create_error(error))?;
        Ok(Self {
            cache: dfa.create_cache().into(),
            dfa,
            _heap_charge: heap_charge,
        })
    }

    fn is_match(&self, call: &Call<'_>, text: &[u8]) -> Result<bool> {
        let (dfa, cache) = (&self.dfa, &mut *self.cache.lock());
        let chunk_bytes = WORK_PER_INTERRUPT_CHECK.div_ceil(dfa.get_nfa().states().len());
        let start_state = dfa.start_state_forward(cache, &Input::new(text));
        let mut state = start_state.map_err(|error| call.create_error(error))?;
        for chunk in text.chunks(chunk_bytes) {
            if chunk.len() == chunk_bytes {
                call.admit_work(MIN_CHECKED_BYTES)?;
            }
            for &byte in chunk {
                state = (dfa.next_state(cache, state, byte))
                    .map_err(|error| call.create_error(error))?;
                if state.is_quit() {
                    return self.simulate_nfa(call, text);
                }
                if state.is_match() || state.is_dead() {
                    return Ok(state.is_match());
                }
            }
        }
        let state = dfa.next_eoi_state(cache, state);
        Ok(state.map_err(|error| call.create_error(error))?.is_match())
    }

    /// A DFA cannot decide a Unicode word boundary in text that is not ASCII.
    fn simulate_nfa(&self, call: &Call<'_>, text: &[u8]) -> Result<bool> {
        let nfa = self.dfa.get_nfa();
        let work = text.len().saturating_mul(nfa.states().len());
        if work > MAX_UNINTERRUPTIBLE_WORK {
            return Err(call.create_error(format_args!(
                r"{} bytes of text are too many for this pattern's Unicode word boundary; use (?-u:\b)",
                text.len()
            )));
        }
        call.admit_work(work)?;
        let machine =
            PikeVM::new_from_nfa(nfa.clone()).map_err(|error| call.create_error(error))?;
        Ok(machine.is_match(&mut machine.create_cache(), text))
    }
}

fn match_pattern(call: &Call<'_>) -> Result<Value> {
    let Some((pattern, text)) = call.get_text(0).zip(call.get_bytes(1)) else {
        return Ok(Value::Null);
    };
    // SQLite keeps this for the statement's run if the pattern is a constant or a parameter.
    let matcher = match call.context.get_aux::<Matcher>(0)? {
        Some(matcher) => matcher,
        None => call.context.set_aux(0, Matcher::compile(call, &pattern)?)?,
    };
    Ok(matcher.is_match(call, &text)?.into())
}
