/*
 * `build.rs` makes this file the first that SQLite includes.
 *
 * Each macro of the headers below wraps some calls of one function, and leaves its definition. It tells them
 * apart by the first token of one argument.
 */

/* Gives the macro that `selector` names after a comma, or else `original`. */
#define PAGEFILL_SELECT(selector, original) PAGEFILL_SECOND(selector, original, )
#define PAGEFILL_SECOND(first, second, ...) second

#include "pagefill_interrupts.h"
#include "pagefill_run_ahead.h"
