import { LibSqlDriver } from "@mikro-orm/libsql";

/** The value of `driver` in MikroORM's configuration, with the tenant's URL as `dbName`. */
export declare class PagefillDriver extends LibSqlDriver {}
