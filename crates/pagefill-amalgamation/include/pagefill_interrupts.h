/*
 * Calls the progress handler in the loops of SQLite's JSON and FTS3 functions, which can otherwise
 * run for minutes.
 */

/* A unit of work takes about a nanosecond. */
#define PAGEFILL_WORK_PER_CHECK (1 << 20)

static __thread long long pagefill_unchecked_work;

/* Adds `work`, and returns whether the statement of `db` must stop. After that, the next call asks
 * the handler again, because some callers overwrite an error. */
#define PAGEFILL_SHOULD_STOP(db, work)                                         \
  ((pagefill_unchecked_work += (work)) >= PAGEFILL_WORK_PER_CHECK &&           \
   (((db) && (db)->xProgress && (db)->xProgress((db)->pProgressArg)) ||        \
    (pagefill_unchecked_work = 0)))

#define PAGEFILL_FTS3_SHOULD_STOP(cursor, work)                                \
  PAGEFILL_SHOULD_STOP(((Fts3Table *)(cursor)->base.pVtab)->db, work)

/* The search for one path. */
#define jsonLookupStep(parse, root, path, label)                               \
  PAGEFILL_SELECT(PAGEFILL_LOOKUP_##root, jsonLookupStep)(parse, root, path, label)
#define PAGEFILL_LOOKUP_0 , PAGEFILL_LOOKUP
#define PAGEFILL_LOOKUP(parse, ...)                                            \
  (PAGEFILL_SHOULD_STOP((parse)->db, (parse)->nBlob)                           \
       ? JSON_LOOKUP_ERROR                                                     \
       : jsonLookupStep(parse, __VA_ARGS__))

/* A path's label with escapes is decoded again for each key of an object. */
#define jsonLabelCompare(left, length, ...)                                    \
  PAGEFILL_SELECT(PAGEFILL_COMPARE_##length, jsonLabelCompare)(left, length, __VA_ARGS__)
#define PAGEFILL_COMPARE_nKey , PAGEFILL_COMPARE
#define PAGEFILL_COMPARE(...)                                                  \
  ({                                                                           \
    if (!rawKey && PAGEFILL_SHOULD_STOP(pParse->db, nKey))                     \
      return JSON_LOOKUP_ERROR;                                                \
    jsonLabelCompare(__VA_ARGS__);                                             \
  })

/* The report of a failed search, by a function or by json_each(). */
#define jsonBadPathError(context, ...)                                         \
  PAGEFILL_SELECT(PAGEFILL_REPORT_##context, jsonBadPathError)(context, __VA_ARGS__)
#define PAGEFILL_REPORT_ctx , PAGEFILL_REPORT
#define PAGEFILL_REPORT(...)                                                   \
  (PAGEFILL_SHOULD_STOP(sqlite3_context_db_handle(ctx), 0)                     \
       ? sqlite3_result_error_code(ctx, SQLITE_INTERRUPT)                      \
       : (void)jsonBadPathError(__VA_ARGS__))
#define PAGEFILL_REPORT_0 , PAGEFILL_REPORT_ROOT
#define PAGEFILL_REPORT_ROOT(...)                                              \
  ({                                                                           \
    cur->pVtab->zErrMsg = 0;                                                   \
    if (PAGEFILL_SHOULD_STOP(p->db, 0))                                        \
      return SQLITE_INTERRUPT;                                                 \
    jsonBadPathError(__VA_ARGS__);                                             \
  })

/* One candidate of snippet(), which has up to 64 tokens. */
#define fts3SnippetDetails(iterator, covered, ...)                             \
  PAGEFILL_SELECT(PAGEFILL_SNIPPET_##covered, fts3SnippetDetails)(iterator, covered, __VA_ARGS__)
#define PAGEFILL_SNIPPET_mCovered , PAGEFILL_SNIPPET
#define PAGEFILL_SNIPPET(...)                                                  \
  if (PAGEFILL_FTS3_SHOULD_STOP(pCsr, 64LL * nList)) {                         \
    rc = SQLITE_INTERRUPT;                                                     \
    break;                                                                     \
  }                                                                            \
  fts3SnippetDetails(__VA_ARGS__)

/* One position of matchinfo()'s format `s`. */
#define fts3LcsIteratorAdvance(iterator)                                       \
  PAGEFILL_SELECT(PAGEFILL_ADVANCE_##iterator, fts3LcsIteratorAdvance)(iterator)
#define PAGEFILL_ADVANCE_pAdv , PAGEFILL_ADVANCE
#define PAGEFILL_ADVANCE(iterator)                                             \
  ({                                                                           \
    if (PAGEFILL_FTS3_SHOULD_STOP(pCsr, pInfo->nPhrase)) {                     \
      rc = SQLITE_INTERRUPT;                                                   \
      goto matchinfo_lcs_out;                                                  \
    }                                                                          \
    fts3LcsIteratorAdvance(iterator);                                          \
  })

/* One character of matchinfo()'s format, which may have read every position of the row. */
#define fts3MatchinfoSize(info, format)                                        \
  PAGEFILL_SELECT(PAGEFILL_FORMAT_##format, fts3MatchinfoSize)(info, format)
#define PAGEFILL_FORMAT_zArg , PAGEFILL_FORMAT,
#define PAGEFILL_FORMAT(...)                                                   \
  ({                                                                           \
    if (PAGEFILL_FTS3_SHOULD_STOP(pCsr, PAGEFILL_WORK_PER_CHECK / 16))         \
      rc = SQLITE_INTERRUPT;                                                   \
    fts3MatchinfoSize(__VA_ARGS__);                                            \
  })

/* One row of one part of a query. matchinfo()'s format `x` visits all rows for each phrase. */
#define fts3EvalNextRow(cursor, ...)                                           \
  PAGEFILL_SELECT(PAGEFILL_NEXT_ROW_##cursor, fts3EvalNextRow)(cursor, __VA_ARGS__)
#define PAGEFILL_NEXT_ROW_pCsr , PAGEFILL_NEXT_ROW
#define PAGEFILL_NEXT_ROW(cursor, expression, code)                            \
  ({                                                                           \
    if (*(code) == SQLITE_OK && PAGEFILL_FTS3_SHOULD_STOP(cursor, 1024))       \
      *(code) = SQLITE_INTERRUPT;                                              \
    fts3EvalNextRow(cursor, expression, code);                                 \
  })
