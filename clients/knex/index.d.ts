import type { Knex } from "knex";

/** The value of `connection` in Knex's configuration. */
export interface PagefillConnectionConfig {
  /** The tenant's URL, `http://SERVER/t/TENANT/`. */
  url: string;
  authToken?: string;
  /** The time to wait for a response. The default is 60,000. */
  timeoutMs?: number;
  options?: {
    /** Makes every write fail with `SQLITE_READONLY`. */
    readonly?: boolean;
    /** Makes every integer a bigint. Otherwise only those beyond 2^53 - 1 are. */
    safeIntegers?: boolean;
  };
}

/** The value of `client` in Knex's configuration. */
export declare const PagefillClient: typeof Knex.Client;

export declare class PagefillError extends Error {
  /**
   * SQLite's extended code, such as `SQLITE_CONSTRAINT_UNIQUE`, or the server's. Every code but
   * `OUTCOME_UNKNOWN` means that the statement committed nothing.
   */
  code: string;
}

// Knex's type of `connection` is a closed union, so this adds the fields to one of its members.
declare module "knex" {
  namespace Knex {
    interface MariaSqlConnectionConfig extends Partial<PagefillConnectionConfig> {}
  }
}
