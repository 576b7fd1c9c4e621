/*
 * Keeps a fabricated value from ending a statement of run-ahead. Every macro changes only a
 * connection that has `PagefillHooks` as client data, which `src/filters.rs` gives to those of
 * run-ahead. They cannot commit, and their rows reach no client.
 */

/* `Hooks` in `src/filters.rs` has the same layout, and describes each function. */
typedef struct PagefillHooks {
  const void *state;
  int (*is_fabricated)(const void *state, unsigned page_number, int column_index, int usage);
  int (*decide_filter)(const void *state, const void *program, int id, int flags);
  int (*should_extend_limit)(const void *state, const void *program, int first_id, int id);
} PagefillHooks;

#define PAGEFILL_GET_HOOKS(db)                                                                     \
  ((db)->pDbData ? (PagefillHooks *)sqlite3_get_clientdata(db, "pagefill_run_ahead") : 0)

/* Whether `parse` compiles a statement of run-ahead, or one of its triggers. The statements of
 * SQLite itself and of virtual tables stay exact. */
#define PAGEFILL_IS_INEXACT(parse)                                                                 \
  (PAGEFILL_GET_HOOKS((parse)->db) && (parse)->db->nVdbeExec == 0 &&                               \
   !sqlite3ParseToplevel(parse)->nested && !sqlite3ParseToplevel(parse)->pOuterParse)

/* Calls `function` on two registers, with its result in the third. As it cannot fail, the statement
 * needs no journal for it. Opening one can run the statements of a virtual table. */
#define PAGEFILL_ADD_CALL(parse, function, first_register)                                         \
  ({                                                                                               \
    int may_abort = sqlite3ParseToplevel(parse)->mayAbort;                                         \
    sqlite3VdbeAddFunctionCall(parse, 0, first_register, first_register + 2, 2, &function, 0);     \
    sqlite3ParseToplevel(parse)->mayAbort = may_abort;                                             \
  })

/* The values of `usage`. */
#define PAGEFILL_USAGE_NULL_TEST 0
#define PAGEFILL_USAGE_COMPARISON 1
#define PAGEFILL_USAGE_ARGUMENT 2

/* The bits of `flags`. */
#define PAGEFILL_FLAG_TRUE 1
#define PAGEFILL_FLAG_FABRICATED 2
#define PAGEFILL_FLAG_FIRST_MATCH 4
#define PAGEFILL_FLAG_FULL_SCAN 8

/* Only the last instructions of a longer filter are searched for columns. */
#define PAGEFILL_MAX_FILTER_LENGTH 256

/* Returns whether the `OP_Column` at `op` has read a fabricated value. */
#define PAGEFILL_DEFINE_IS_FABRICATED                                                              \
  static int pagefillIsFabricated(PagefillHooks *hooks, Vdbe *vdbe, Op *op, int usage) {           \
    VdbeCursor *cursor = vdbe->apCsr[op->p1];                                                      \
    if (!cursor || cursor->eCurType != CURTYPE_BTREE || cursor->isEphemeral ||                     \
        cursor->iDb != 0 || cursor->deferredMoveto || cursor->uc.pCursor->eState != CURSOR_VALID)  \
      return 0;                                                                                    \
    /* Only PAGEFILL_LOOP leaves a valid cursor without a row. */                                  \
    if (cursor->nullRow)                                                                           \
      return 1;                                                                                    \
    if ((op->p5 & OPFLAG_BYTELENARG) == OPFLAG_TYPEOFARG ||                                        \
        (cursor->cacheStatus == vdbe->cacheCtr && op->p2 < cursor->nHdrParsed &&                   \
         cursor->aType[op->p2] == 0))                                                              \
      usage = PAGEFILL_USAGE_NULL_TEST;                                                            \
    return hooks->is_fabricated(hooks->state, cursor->uc.pCursor->pPage->pgno, op->p2, usage);     \
  }

/* The SQL function that follows a filter. Its arguments are `flags`, and the address of the
 * filter's first instruction. It returns whether the row passes. */
#define PAGEFILL_DEFINE_DECIDE_FILTER                                                              \
  static void pagefillDecideFilter(sqlite3_context *context, int count, sqlite3_value **values) {  \
    Vdbe *vdbe = context->pVdbe;                                                                   \
    PagefillHooks *hooks = PAGEFILL_GET_HOOKS(vdbe->db);                                           \
    int flags = sqlite3_value_int(values[0]), usage = PAGEFILL_USAGE_COMPARISON;                   \
    int start = MAX(sqlite3_value_int(values[1]), context->iOp - PAGEFILL_MAX_FILTER_LENGTH);      \
    for (Op *op = &vdbe->aOp[context->iOp - 1]; op >= &vdbe->aOp[start]; op--) {                   \
      if (op->opcode == OP_Function || op->opcode == OP_PureFunc)                                  \
        usage = PAGEFILL_USAGE_ARGUMENT;                                                           \
      if (op->opcode == OP_Column && pagefillIsFabricated(hooks, vdbe, op, usage))                 \
        flags |= PAGEFILL_FLAG_FABRICATED;                                                         \
    }                                                                                              \
    int id = vdbe->aOp[context->iOp].p3;                                                           \
    sqlite3_result_int(context, hooks->decide_filter(hooks->state, vdbe->aOp, id, flags));         \
  }

/* The SQL function that precedes a result row. Its arguments are the counter of a LIMIT, which is
 * negative if there is none, and `first_id`. It returns the counter's new value. */
#define PAGEFILL_DEFINE_EXTEND_LIMIT                                                               \
  static void pagefillExtendLimit(sqlite3_context *context, int count, sqlite3_value **values) {   \
    Vdbe *vdbe = context->pVdbe;                                                                   \
    PagefillHooks *hooks = PAGEFILL_GET_HOOKS(vdbe->db);                                           \
    int first_id = sqlite3_value_int(values[1]), id = vdbe->aOp[context->iOp].p3;                  \
    i64 limit = sqlite3_value_int64(values[0]);                                                    \
    if (limit >= 0 && limit < LARGEST_INT64)                                                       \
      limit += hooks->should_extend_limit(hooks->state, vdbe->aOp, first_id, id);                  \
    sqlite3_result_int64(context, limit);                                                          \
  }

#define PAGEFILL_DEFINE_HAS_OPCODE                                                                 \
  static int pagefillHasOpcode(Vdbe *vdbe, int opcode) {                                           \
    for (Op *op = vdbe->aOp; op < &vdbe->aOp[vdbe->nOp]; op++) {                                   \
      if (op->opcode == opcode)                                                                    \
        return 1;                                                                                  \
    }                                                                                              \
    return 0;                                                                                      \
  }

/* Replaces each instruction that reports a violated constraint with a jump to the next, which checks
 * for an interrupt. A program that copies whole cells keeps them all, as those cannot replace a row.
 * The second check after the triggers of a REPLACE keeps its own, or it would loop. That check is
 * a block that an OP_Goto skips. */
#define PAGEFILL_DEFINE_REMOVE_CONSTRAINTS                                                         \
  static void pagefillRemoveConstraints(Vdbe *vdbe) {                                              \
    if (pagefillHasOpcode(vdbe, OP_RowCell))                                                       \
      return;                                                                                      \
    for (int address = 0, skipped_end = 0; address < vdbe->nOp; address++) {                       \
      Op *op = &vdbe->aOp[address];                                                                \
      if (op->opcode == OP_Goto)                                                                   \
        skipped_end = op->p2;                                                                      \
      if ((op->opcode == OP_Halt || op->opcode == OP_HaltIfNull) && skipped_end != address + 1 &&  \
          (op->p1 & 0xff) == SQLITE_CONSTRAINT && op->p1 != SQLITE_CONSTRAINT_TRIGGER) {           \
        op->opcode = OP_Goto;                                                                      \
        op->p2 = address + 1;                                                                      \
        op->p5 = 0;                                                                                \
      }                                                                                            \
    }                                                                                              \
  }

/* Returns whether the statement goes on after `op` has failed with `code`. The result of a function
 * is then NULL, as in a query is a column of a row that an index has and its table lacks. A
 * virtual table has no rows, and a STRICT table accepts the value. A window would later remove the
 * row that its aggregate has rejected, so that error stays. */
#define PAGEFILL_DEFINE_IGNORE_ERROR                                                               \
  static int pagefillIgnoreError(Vdbe *vdbe, Op *op, int code) {                                   \
    /* After an interrupt, `op` may precede the program. */                                        \
    if (code != SQLITE_ERROR && code != SQLITE_CORRUPT && code != SQLITE_CONSTRAINT_DATATYPE)      \
      return 0;                                                                                    \
    switch (op->opcode) {                                                                          \
    case OP_Function: case OP_PureFunc: case OP_AggValue: case OP_AggFinal:                        \
      if (code != SQLITE_ERROR)                                                                    \
        return 0;                                                                                  \
      sqlite3VdbeMemSetNull(&vdbe->aMem[op->opcode == OP_AggFinal ? op->p1 : op->p3]);             \
      return 1;                                                                                    \
    case OP_Column:                                                                                \
      if (code != SQLITE_CORRUPT || !vdbe->readOnly || !vdbe->apCsr[op->p1]->deferredMoveto ||     \
          vdbe->apCsr[op->p1]->ub.aAltMap)                                                         \
        return 0;                                                                                  \
      sqlite3VdbeMemSetNull(&vdbe->aMem[op->p3]);                                                  \
      return 1;                                                                                    \
    case OP_AggStep1:                                                                              \
      return code == SQLITE_ERROR && !pagefillHasOpcode(vdbe, OP_AggValue);                        \
    case OP_VFilter:                                                                               \
      return code == SQLITE_ERROR;                                                                 \
    default:                                                                                       \
      return op->opcode == OP_TypeCheck && code == SQLITE_CONSTRAINT_DATATYPE;                     \
    }                                                                                              \
  }

/* The functions need SQLite's internal types, so they are defined after a declaration of
 * resolveP2Values(). Its calls finish the program of a statement or a trigger. */
#define resolveP2Values(vdbe, ...)                                                                 \
  PAGEFILL_SELECT(PAGEFILL_FINISH_##vdbe, PAGEFILL_FINISH)(vdbe, __VA_ARGS__)
#define PAGEFILL_FINISH_Vdbe , PAGEFILL_DEFINE_FUNCTIONS,
#define PAGEFILL_DEFINE_FUNCTIONS(...)                                                             \
  resolveP2Values(__VA_ARGS__);                                                                    \
  PAGEFILL_DEFINE_IS_FABRICATED                                                                    \
  PAGEFILL_DEFINE_DECIDE_FILTER                                                                    \
  PAGEFILL_DEFINE_EXTEND_LIMIT                                                                     \
  PAGEFILL_DEFINE_HAS_OPCODE                                                                       \
  PAGEFILL_DEFINE_REMOVE_CONSTRAINTS                                                               \
  PAGEFILL_DEFINE_IGNORE_ERROR                                                                     \
  static const FuncDef pagefillFilterFunction = {                                                  \
      .nArg = 2, .xSFunc = pagefillDecideFilter, .zName = "decide_filter"};                        \
  static const FuncDef pagefillLimitFunction = {                                                   \
      .nArg = 2, .xSFunc = pagefillExtendLimit, .zName = "extend_limit"};                          \
  static void resolveP2Values(__VA_ARGS__)
#define PAGEFILL_FINISH(vdbe, ...)                                                                 \
  ({                                                                                               \
    if (PAGEFILL_IS_INEXACT((vdbe)->pParse))                                                       \
      pagefillRemoveConstraints(vdbe);                                                             \
    resolveP2Values(vdbe, __VA_ARGS__);                                                            \
  })

/* Parses RAISE() as its message. Removing its instruction would leave a register without a value.
 * RAISE(IGNORE) has no message, and stays. */
#define sqlite3PExpr(parse, ...)                                                                   \
  PAGEFILL_SELECT(PAGEFILL_PARSE_##parse, sqlite3PExpr)(parse, __VA_ARGS__)
#define PAGEFILL_PARSE_pParse , PAGEFILL_PARSE
#define PAGEFILL_PARSE(parse, ...)                                                                 \
  ({                                                                                               \
    Expr *pagefill_node = sqlite3PExpr(parse, __VA_ARGS__);                                        \
    if (pagefill_node && pagefill_node->op == TK_RAISE && pagefill_node->pLeft &&                  \
        PAGEFILL_GET_HOOKS((parse)->db))                                                           \
      pagefill_node->op = TK_UPLUS;                                                                \
    pagefill_node;                                                                                 \
  })

/* One term of a WHERE or ON clause that no index search implies. */
#define sqlite3ExprIfFalse(parse, term, label, ...)                                                \
  PAGEFILL_SELECT(PAGEFILL_FILTER_##label, sqlite3ExprIfFalse)(parse, term, label, __VA_ARGS__)
#define PAGEFILL_FILTER_addrCont , PAGEFILL_FILTER
#define PAGEFILL_FILTER(parse, term, label, jumps_if_null)                                         \
  ({                                                                                               \
    if (PAGEFILL_IS_INEXACT(parse)) {                                                              \
      Vdbe *vdbe = (parse)->pVdbe;                                                                 \
      int first_register = (parse)->nMem + 1, false_label = sqlite3VdbeMakeLabel(parse);           \
      int flags = pLevel->pWLoop->nLTerm ? 0 : PAGEFILL_FLAG_FULL_SCAN;                            \
      if (pWInfo->pTabList->a[pLevel->iFrom].fg.fromExists ||                                      \
          (pWInfo->wctrlFlags & (WHERE_ORDERBY_MIN | WHERE_ORDERBY_MAX)))                          \
        flags |= PAGEFILL_FLAG_FIRST_MATCH;                                                        \
      (parse)->nMem += 3;                                                                          \
      int start = sqlite3VdbeAddOp2(vdbe, OP_Integer, flags, first_register);                      \
      sqlite3ExprIfFalse(parse, term, false_label, jumps_if_null);                                 \
      sqlite3VdbeAddOp2(vdbe, OP_Integer, flags | PAGEFILL_FLAG_TRUE, first_register);             \
      sqlite3VdbeResolveLabel(vdbe, false_label);                                                  \
      sqlite3VdbeAddOp2(vdbe, OP_Integer, start, first_register + 1);                              \
      PAGEFILL_ADD_CALL(parse, pagefillFilterFunction, first_register);                            \
      sqlite3VdbeAddOp2(vdbe, OP_IfNot, first_register + 2, label);                                \
    } else {                                                                                       \
      sqlite3ExprIfFalse(parse, term, label, jumps_if_null);                                       \
    }                                                                                              \
  })

/* One loop of a join. Its search of an index is followed by a lookup of the row in a table WITHOUT
 * ROWID. A placeholder lacks that row, which is read as NULLs instead of skipped, unless the loop
 * writes it in place. */
#define sqlite3WhereCodeOneLoopStart(parse, ...)                                                   \
  PAGEFILL_SELECT(PAGEFILL_LOOP_##parse, sqlite3WhereCodeOneLoopStart)(parse, __VA_ARGS__)
#define PAGEFILL_LOOP_pParse , PAGEFILL_LOOP
#define PAGEFILL_LOOP(parse, vdbe, where, index, level, ...)                                       \
  ({                                                                                               \
    int address = sqlite3VdbeCurrentAddr(vdbe);                                                    \
    Bitmask result = sqlite3WhereCodeOneLoopStart(parse, vdbe, where, index, level, __VA_ARGS__);  \
    if ((where)->eOnePass == ONEPASS_OFF && PAGEFILL_IS_INEXACT(parse)) {                          \
      for (; address < (vdbe)->nOp; address++) {                                                   \
        Op *op = &(vdbe)->aOp[address];                                                            \
        if (op->opcode == OP_NotFound && op->p1 == (level)->iTabCur && op->p2 == (level)->addrCont) \
          op->p2 = address + 1;                                                                    \
      }                                                                                            \
    }                                                                                              \
    result;                                                                                        \
  })

/* One result row of a SELECT. The LIMIT of sorted rows saves no reads. A scalar subquery
 * depends only on its own filters, whose registers follow that of its LIMIT. */
#define selectInnerLoop(parse, ...)                                                                \
  PAGEFILL_SELECT(PAGEFILL_ROW_##parse, selectInnerLoop)(parse, __VA_ARGS__)
#define PAGEFILL_ROW_pParse , PAGEFILL_ROW
#define PAGEFILL_ROW(parse, select, table, sort, distinct, destination, ...)                       \
  ({                                                                                               \
    SortCtx *sorter = sort;                                                                        \
    if ((select)->iLimit && !(sorter && sorter->pOrderBy) && PAGEFILL_IS_INEXACT(parse)) {         \
      Vdbe *vdbe = (parse)->pVdbe;                                                                 \
      int first_register = (parse)->nMem + 1;                                                      \
      int is_scalar = (destination)->eDest == SRT_Mem || (destination)->eDest == SRT_Exists;       \
      (parse)->nMem += 3;                                                                          \
      sqlite3VdbeAddOp2(vdbe, OP_IntCopy, (select)->iLimit, first_register);                       \
      sqlite3VdbeAddOp2(vdbe, OP_Integer, is_scalar ? (select)->iLimit : 0, first_register + 1);   \
      PAGEFILL_ADD_CALL(parse, pagefillLimitFunction, first_register);                             \
      sqlite3VdbeAddOp2(vdbe, OP_IntCopy, first_register + 2, (select)->iLimit);                   \
    }                                                                                              \
    selectInnerLoop(parse, select, table, sorter, distinct, destination, __VA_ARGS__);             \
  })

/* The end of a statement by an error, in sqlite3VdbeExec(). */
#define sqlite3VdbeLogAbort(vdbe, code, ...)                                                       \
  PAGEFILL_SELECT(PAGEFILL_ABORT_##code, sqlite3VdbeLogAbort)(vdbe, code, __VA_ARGS__)
#define PAGEFILL_ABORT_rc , PAGEFILL_ABORT
#define PAGEFILL_ABORT(vdbe, code, op, ops)                                                        \
  ({                                                                                               \
    if (PAGEFILL_GET_HOOKS(db) && db->nVdbeExec == 1 && pagefillIgnoreError(vdbe, op, code)) {     \
      sqlite3DbFree(db, vdbe->zErrMsg);                                                            \
      vdbe->zErrMsg = 0;                                                                           \
      vdbe->rc = code = SQLITE_OK;                                                                 \
      if (op->opcode == OP_VFilter)                                                                \
        goto jump_to_p2_and_check_for_interrupt;                                                   \
      goto check_for_interrupt;                                                                    \
    }                                                                                              \
    sqlite3VdbeLogAbort(vdbe, code, op, ops);                                                      \
  })
