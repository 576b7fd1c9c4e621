// MikroORM's libSQL driver, with this package's dialect in place of the `libsql` package.

const {
  AbstractSqlDriver,
  BetterSqliteKnexDialect,
  LibSqlConnection,
  LibSqlPlatform,
  Utils,
} = require("@mikro-orm/libsql");
const { createDialect } = require("./dialect.js");

// MikroORM has a copy of Knex of its own, which it patches.
const Dialect = createDialect(BetterSqliteKnexDialect);

class PagefillConnection extends LibSqlConnection {
  /**
   * The base class would create a directory for `dbName`. Foreign keys are on by default.
   * @returns {Promise<void>}
   */
  async connect() {
    this.createKnex();
  }

  /** @returns {void} */
  createKnex() {
    this.client = this.createKnexClient(Dialect);
    this.connected = true;
  }

  /**
   * @param {string} type
   * @returns {any}
   */
  getKnexOptions(type) {
    const connection = { url: this.config.get("dbName") };
    return Utils.mergeConfig({ connection }, super.getKnexOptions(type));
  }
}

/** @extends {AbstractSqlDriver<PagefillConnection>} */
class PagefillDriver extends AbstractSqlDriver {
  /** @param {import("@mikro-orm/libsql").Configuration} config */
  constructor(config) {
    super(config, new LibSqlPlatform(), PagefillConnection, ["knex"]);
  }
}

module.exports = { PagefillDriver };
