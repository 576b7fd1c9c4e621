// Knex's better-sqlite3 dialect, connected to a tenant in place of a file.

const { Connection } = require("./connection.js");
const { convertResultValue } = require("./values.js");

/**
 * @typedef {InstanceType<typeof Connection>} PoolConnection
 * @typedef {object} Query
 * @property {string} sql
 * @property {string} [method] Absent from the statements of Knex's own transactions.
 * @property {unknown[]} [bindings]
 * @property {{ safeIntegers?: boolean }} [options]
 * @property {unknown} [response]
 * @property {{ lastID: unknown, changes: number }} [context]
 */

/**
 * After a failed BEGIN or SAVEPOINT, Knex still hands out the transaction, whose queries then throw
 * an error without a code. With this, the caller gets the original error.
 * @param {any} transaction
 * @param {"begin" | "savepoint"} methodName
 * @returns {void}
 */
function stopAfterFailedStart(transaction, methodName) {
  const method = transaction[methodName].bind(transaction);
  transaction[methodName] = async (/** @type {unknown} */ connection) => {
    await method(connection);
    if (transaction.isCompleted()) {
      throw new Error(`the transaction has ended during ${methodName}()`);
    }
  };
}

/**
 * Knex's `commit()` resolves even if COMMIT fails, and only `executionPromise` rejects. A program
 * that awaits the former would take a lost transaction as committed.
 * @param {any} transaction
 * @param {"commit" | "release"} methodName
 * @returns {void}
 */
function rejectAfterFailedEnd(transaction, methodName) {
  const method = transaction[methodName].bind(transaction);
  transaction[methodName] = (/** @type {unknown[]} */ ...parameters) => {
    const result = method(...parameters).then(async (/** @type {unknown} */ response) => {
      await transaction.transactor.executionPromise;
      return response;
    });
    // MikroORM awaits only `executionPromise`.
    result.catch(() => {});
    return result;
  };
}

/**
 * @param {any} BetterSqliteDialect The class of the copy of Knex that will use the result.
 * @returns {any}
 */
function createDialect(BetterSqliteDialect) {
  return class PagefillClient extends BetterSqliteDialect {
    /** @param {any} config */
    constructor(config) {
      const { connection } = config;
      // The base class warns if `filename` is missing.
      const isObject = typeof connection === "object";
      super({ ...config, connection: isObject ? { filename: "", ...connection } : connection });
    }

    /** @returns {void} */
    _driver() {}

    /**
     * Knex puts bindings into an error's message. Its own method throws for a bigint, which would
     * replace that error and its code.
     * @param {unknown} value
     * @param {unknown} context
     * @returns {string}
     */
    _escapeBinding(value, context) {
      return typeof value === "bigint" ? String(value) : super._escapeBinding(value, context);
    }

    /** @returns {Promise<PoolConnection>} */
    async acquireRawConnection() {
      return new Connection(this.connectionSettings);
    }

    /**
     * @param {PoolConnection} connection
     * @returns {boolean} Whether the pool may reuse `connection`.
     */
    validateConnection(connection) {
      return !connection.hasLostSettings;
    }

    /**
     * @param {unknown[]} parameters
     * @returns {unknown}
     */
    transaction(...parameters) {
      const transaction = super.transaction(...parameters);
      stopAfterFailedStart(transaction, "begin");
      stopAfterFailedStart(transaction, "savepoint");
      rejectAfterFailedEnd(transaction, "commit");
      rejectAfterFailedEnd(transaction, "release");
      return transaction;
    }

    /**
     * @param {PoolConnection} connection
     * @param {Query} query
     * @returns {Promise<Query>}
     */
    async _query(connection, query) {
      let result;
      try {
        result = await connection.execute(query.sql, query.bindings);
      } catch (error) {
        // Knex would return the connection to its pool with the transaction open.
        if (query.sql === "COMMIT;" && query.method === undefined) {
          await connection.execute("ROLLBACK").catch(() => {});
        }
        throw error;
      }
      const safeIntegers = Boolean(
        query.options?.safeIntegers ?? this.connectionSettings.options?.safeIntegers,
      );
      const { columns = [], rows = [], rowsAffected: changes = 0 } = result ?? {};
      const lastID = convertResultValue(connection.lastInsertRowid, safeIntegers);
      query.context = { lastID, changes };
      query.response =
        columns.length === 0
          ? { changes, lastInsertRowid: lastID }
          : rows.map((row) =>
              Object.fromEntries(
                columns.map((name, index) => [name, convertResultValue(row[index], safeIntegers)]),
              ),
            );
      return query;
    }
  };
}

module.exports = { createDialect };
