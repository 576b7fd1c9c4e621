const { createDialect } = require("./dialect.js");
const { PagefillError } = require("./error.js");

// @ts-expect-error Knex declares no types for its dialects.
const PagefillClient = createDialect(require("knex/lib/dialects/better-sqlite3"));

module.exports = { PagefillClient, PagefillError };
