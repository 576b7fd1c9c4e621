// A connection of Knex's pool. @libsql/client opens a stream for each transaction and for each
// statement outside one, so no failure leaves state that the next statement depends on.

const { createClient } = require("@libsql/client/http");
const { PagefillError, convertError } = require("./error.js");
const { fetchPipeline } = require("./fetch.js");
const { fetchScript, listSettingNames } = require("./script.js");
const {
  classifyStatement,
  disablesQueryOnly,
  hasSchemaChange,
  isControlStatement,
  mayEndTransaction,
} = require("./statement.js");
const { convertBinding } = require("./values.js");

/**
 * @typedef {import("@libsql/client").InValue} InValue
 * @typedef {import("@libsql/client").ResultSet} ResultSet
 * @typedef {import("@libsql/client").Transaction} Transaction
 */

/** Longer than the server's default statement timeout and its wait for the write lock together. */
const DEFAULT_TIMEOUT_MS = 60_000;

/**
 * Runs statements in the order of the calls.
 *
 * Invariant: a statement of a transaction never runs outside it. Once a request or the COMMIT has
 * failed, `#transactionError` fails every statement until ROLLBACK. If SQLite ends a transaction
 * after an error, the server does the same.
 */
class Connection {
  #client;
  #isReadOnly;
  /** @type {Transaction | undefined} */
  #transaction;
  /** @type {InstanceType<typeof PagefillError> | undefined} */
  #transactionError;
  /** Whether a script that can change settings has had an unknown outcome. */
  hasLostSettings = false;
  /** @type {Promise<unknown>} */
  #lastOperation = Promise.resolve();
  /**
   * The last statement that has set each pragma. Every stream begins with these.
   * @type {Map<string, string>}
   */
  #settings = new Map();
  /**
   * The running script, and the state that it has left.
   * @type {import("./script.js").Script | undefined}
   */
  #script;
  /** Whether the running request can commit. */
  #mayCommit = false;
  /** Whether the running request or the open transaction has a schema change. */
  #hasSchemaChange = false;
  lastInsertRowid = 0n;

  /** @param {import("./index.js").PagefillConnectionConfig} config */
  constructor({ url, authToken, timeoutMs = DEFAULT_TIMEOUT_MS, options }) {
    if (!/^https?:\/\//.test(url)) {
      throw new TypeError(`connection.url must be an http:// or https:// URL, not ${url}`);
    }
    const fetchRequest = (/** @type {Request} */ request) =>
      fetchPipeline(request, [...this.#settings.values()], timeoutMs, {
        mayCommit: this.#mayCommit,
        hasSchemaChange: this.#hasSchemaChange,
      });
    this.#isReadOnly = Boolean(options?.readonly);
    if (this.#isReadOnly) {
      this.#settings.set("query_only", "PRAGMA query_only = ON");
    }
    this.#client = createClient({
      url: url.replace(/\/*$/, "/"),
      authToken,
      intMode: "bigint",
      fetch: (/** @type {Request} */ request) => {
        return this.#script
          ? fetchScript(request, this.#script, fetchRequest)
          : fetchRequest(request);
      },
    });
  }

  /**
   * @param {string} sql
   * @param {unknown[]} [bindings]
   * @returns {Promise<ResultSet | undefined>}
   */
  async execute(sql, bindings = []) {
    this.#checkReadOnly(sql);
    const args = bindings.map(convertBinding);
    return this.#enqueue(() => this.#runStatement(sql, args), sql);
  }

  /**
   * Runs a script, as the method of better-sqlite3 does. MikroORM's `loadFile()` calls this.
   * @param {string} sql
   * @returns {Promise<void>}
   */
  exec(sql) {
    return this.#enqueue(async () => {
      this.#checkReadOnly(sql);
      await (isControlStatement(sql) ? this.#runStatement(sql, []) : this.#runScript(sql));
    }, sql);
  }

  /**
   * Runs a statement, as the method of node-sqlite3 does. `afterCreate` hooks call this.
   * @param {string} sql
   * @param {(error: Error | null) => void} callback
   * @returns {void}
   */
  run(sql, callback) {
    this.execute(sql).then(() => callback(null), callback);
  }

  /** @returns {Promise<void>} */
  close() {
    return this.#enqueue(async () => this.#client.close());
  }

  /**
   * @param {string} sql
   * @returns {void}
   */
  #checkReadOnly(sql) {
    if (this.#isReadOnly && disablesQueryOnly(sql)) {
      throw new PagefillError(
        "SQLITE_READONLY",
        "options.readonly requires PRAGMA query_only = ON",
      );
    }
  }

  /**
   * @template T
   * @param {() => Promise<T>} operation
   * @param {string} sql What `operation` runs.
   * @returns {Promise<T>}
   */
  #enqueue(operation, sql = "") {
    const result = this.#lastOperation.then(() => {
      this.#hasSchemaChange =
        (this.#hasSchemaChange && Boolean(this.#transaction)) || hasSchemaChange(sql);
      return operation();
    });
    this.#lastOperation = result.catch(() => {});
    return result;
  }

  /**
   * @param {string} sql
   * @param {InValue[]} args
   * @returns {Promise<ResultSet | undefined>}
   */
  async #runStatement(sql, args) {
    const statement = classifyStatement(sql);
    const transaction = this.#transaction;
    if (statement.type === "begin") {
      if (transaction) {
        throw new PagefillError("SQLITE_ERROR", "cannot start a transaction within a transaction");
      }
      // On a read-only file, BEGIN IMMEDIATE takes no write lock.
      const skipsLock = this.#isReadOnly && statement.mode === "write";
      await this.#beginTransaction(skipsLock ? "deferred" : statement.mode);
    } else if (statement.type === "commit" && transaction) {
      await this.#sendRequest(() => transaction.commit(), true);
      this.#transaction = undefined;
    } else if (statement.type === "rollback" && transaction) {
      // This closes the stream whatever its result, so the transaction cannot commit.
      await transaction.rollback().catch(() => {});
      this.#transaction = this.#transactionError = undefined;
    } else if (statement.type === "savepointRollback" && transaction) {
      // In a lost transaction it succeeds without effect, or Knex would replace the program's error.
      return this.#sendRequest((target) => target.execute({ sql, args }), false).catch((error) =>
        this.#transactionError ? undefined : Promise.reject(error),
      );
    } else if (statement.type === "setting") {
      return this.#changeSetting(statement.name, sql);
    } else {
      const mayCommit = !transaction && statement.type === "other";
      const result = await this.#sendRequest((target) => target.execute({ sql, args }), mayCommit);
      this.lastInsertRowid = result.lastInsertRowid ?? this.lastInsertRowid;
      return result;
    }
  }

  /**
   * @param {import("@libsql/client").TransactionMode} mode
   * @returns {Promise<void>}
   */
  async #beginTransaction(mode) {
    const transaction = await this.#client.transaction(mode);
    this.#transaction = transaction;
    // The client sends BEGIN with the first statement, which would be too late for the write lock.
    if (mode === "write") {
      await this.#sendRequest(() => transaction.execute("SELECT 1"), false).catch((error) => {
        transaction.close();
        this.#transaction = this.#transactionError = undefined;
        throw error;
      });
    }
  }

  /**
   * @param {string} sql
   * @returns {Promise<void>}
   */
  async #runScript(sql) {
    const isDeferralPending = this.#settings.has("defer_foreign_keys");
    this.#script = { sql, settingNames: listSettingNames(sql, isDeferralPending) };
    // Only a request that cannot commit has no fixed deadline in a proxy's transaction.
    const mayCommit = !this.#transaction || !this.#hasSchemaChange || mayEndTransaction(sql);
    const [script, wasSent] = [this.#script, !this.#transactionError];
    try {
      await this.#sendRequest((target) => target.executeMultiple(sql), mayCommit);
    } catch (error) {
      const isUnknown = error instanceof PagefillError && error.code === "OUTCOME_UNKNOWN";
      this.hasLostSettings ||=
        isUnknown && wasSent && script.settingNames.some((name) => name !== "defer_foreign_keys");
      throw error;
    } finally {
      this.#script = undefined;
      // These are SQLite's values, so they hold even if the script has ended the transaction and begun another.
      script.state?.settings.forEach((pragma, name) => this.#settings.set(name, pragma));
      if (this.#transaction) {
        this.#settings.delete("defer_foreign_keys");
        this.#transactionError ??= script.state?.rollbackCause;
      }
    }
    const lostState = script.state?.lostState;
    if (lostState && (!this.#transaction || script.state?.lostSetting)) {
      const description = `the script has run, but it left ${lostState}, which ended with it`;
      throw new PagefillError("STREAM_STATE_DISCARDED", description);
    }
  }

  /**
   * @param {string} name
   * @param {string} sql
   * @returns {Promise<ResultSet>}
   */
  async #changeSetting(name, sql) {
    if (this.#transaction) {
      const result = await this.#sendRequest((target) => target.execute(sql), false);
      // Inside a transaction, SQLite ignores the first pragma, and resets the second at its end.
      if (!["foreign_keys", "defer_foreign_keys"].includes(name)) {
        this.#settings.set(name, sql);
      }
      return result;
    }
    // Knex does not repeat a `PRAGMA foreign_keys = ON` that fails. They are on by default.
    if (name === "foreign_keys") {
      this.#settings.delete(name);
    }
    // The server refuses a pragma that ends its stream, but checks one in a batch.
    const [result] = await this.#sendRequest(() => this.#client.batch([sql, "SELECT 1"]), false);
    this.#settings.set(name, sql);
    return result;
  }

  /**
   * @template T
   * @param {(target: Pick<Transaction, "execute" | "executeMultiple">) => Promise<T>} sendRequest
   * @param {boolean} mayCommit
   * @returns {Promise<T>}
   */
  async #sendRequest(sendRequest, mayCommit) {
    if (this.#transactionError) {
      const { code, description } = this.#transactionError;
      throw new PagefillError(
        // An error of SQLite belongs to its own statement.
        code.startsWith("SQLITE_") ? "TRANSACTION_ABORTED" : code,
        `the transaction has ended with the error "${description}"; roll it back`,
        this.#transactionError,
      );
    }
    if (this.hasLostSettings) {
      const description =
        "the connection's pragmas are unknown after a script's OUTCOME_UNKNOWN; acquire another connection";
      throw new PagefillError("STATE_LOST", description);
    }
    this.#mayCommit = mayCommit;
    try {
      return await sendRequest(this.#transaction ?? this.#client);
    } catch (cause) {
      const error = convertError(cause, mayCommit);
      this.#transactionError = this.#transaction?.closed ? error : undefined;
      throw error;
    } finally {
      this.#mayCommit = false;
      // It lasts for one transaction, whose stream now has it.
      if (this.#transaction || mayCommit) {
        this.#settings.delete("defer_foreign_keys");
      }
    }
  }
}

module.exports = { Connection };
